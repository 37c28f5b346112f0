package cluster

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/watch"
)

// setChecking applies the options that are about the checker and the copies.
func (f *Folder) setChecking(ctx context.Context, o Options) error {
	noCheck := f.NoCheck
	noCopy := f.NoCopy
	err := f.edit(func(c *deploy.Cluster) error {
		if o.Check != nil {
			c.NoCheck = !*o.Check
		}
		if o.Copy != nil {
			c.NoCopy = !*o.Copy
		}
		return nil
	})
	if err == nil && (f.NoCheck != noCheck || f.NoCopy != noCopy) {
		// The checker reads these settings when it starts.
		err = f.Stop(ctx, machine.Halt, machine.CheckerLock(""))
	}
	if err != nil {
		return err
	}
	if o.Tool == "" || !f.needsTool() {
		return nil
	}
	return f.installTool(o.Tool)
}

// needsTool reports whether the folder runs instep itself: as its checker, or for a machine's upkeep.
func (f *Folder) needsTool() bool { return f.HasChecker() || !f.Local() }

// installTool puts a program into the folder as its checker.
func (f *Folder) installTool(program string) error {
	tool, err := deploy.ReadOperatorsFile(program)
	if err != nil {
		return err
	} else if old, _ := os.ReadFile(f.Tool()); bytes.Equal(old, tool) {
		return nil
	} else if err := os.MkdirAll(filepath.Dir(f.Tool()), 0o700); err != nil {
		return err
	}
	return deploy.WriteFile(f.Tool(), tool, 0o700)
}

// startChecker starts the checker of a cluster on one machine, and returns once Down would find it.
func (f *Folder) startChecker(ctx context.Context) error {
	if err := f.StopOutdatedChecker(ctx, ""); err != nil {
		return err
	}
	p, err := f.StartChecker("")
	for p != nil {
		if _, running := machine.Holder(f.Dir, machine.CheckerLock("")); running {
			break
		}
		select {
		case <-p.Exited:
			return nil // the cluster serves without it, and its status says so
		case <-time.After(2 * time.Millisecond):
		}
	}
	return err
}

// WithVerdict adds the checkers' verdict so far to a status.
func (f *Folder) WithVerdict(ctx context.Context, s *Status) *Status {
	s.Verdict = &verdict.Summary{Result: verdict.None, BehindSeconds: -1, Problem: "checking is switched off"}
	if !f.NoCheck {
		*s.Verdict = verdict.Summarise(watch.Verdicts(ctx, f.admin, f.Cluster))
	}
	return s
}

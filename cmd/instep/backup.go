package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/front/diag"
	"instep/internal/ops/backup"
	"instep/internal/ops/cluster"
)

// transferFlags are what backup and restore share.
type transferFlags struct {
	folderFlag
	Timeout time.Duration `default:"30s" help:"How long a group may go without answering."`
}

type backupCmd struct {
	transferFlags
	Output string `path:"" short:"o" required:"" placeholder:"FILE" help:"The file to write. One that exists is replaced once the backup is complete."`
	Audit  bool   `help:"Also list the store's half-made transfers, its payers that are locked for good, and its negative counters."`
}

func (*backupCmd) Help() string {
	return `Clients are served meanwhile. The keys are those of one moment of the whole cluster, for which writers wait up to 100 ms, or up to 1.3 s if shorter tries have failed. A design that declares no hold is backed up group by group. See docs/backups.md.

	instep backup --dir D -o accounts.backup`
}

func (c *backupCmd) Run(ctx context.Context, out *Output) error {
	options, restores, err := c.options(ctx, out, false)
	if err != nil {
		return out.transferError(err, "No file was written.")
	}
	options.Audits = c.Audit
	result, err := deploy.AsOperator(c.Output, func() (backup.Result, error) { return backup.Save(ctx, c.Output, options) })
	if errors.Is(err, backup.ErrUnflushed) {
		return out.transferError(err, "It may not outlast a failure of this machine.")
	} else if err != nil {
		return out.transferError(err, "No file was written.")
	}
	if result.Unfit != "" {
		text := fmt.Sprintf("Wrote %s to %s, and replaced no earlier backup, since a restore would refuse it: %s",
			diag.Count(int(result.Keys), "key"), result.File, result.Unfit)
		return errors.Join(out.Result(backedUp{transferred{notice{"fail", text}, result}, options.Holds}), Violation)
	}
	moment := "They are those of one moment of the whole cluster."
	if !options.Holds {
		moment = "The design declares no hold, so each group's are of one moment, and groups differ in that moment."
	}
	text := fmt.Sprintf("Backed up %s to %s. %s", diag.Count(int(result.Keys), "key"), c.Output, moment)
	if c.Audit {
		text += fmt.Sprintf("\nThe audit found %s.", diag.Count(len(result.Flaws), "flaw"))
	}
	for _, flaw := range result.Flaws {
		text += "\n    " + flaw.String()
	}
	if result.Strays > 0 && restores {
		text += fmt.Sprintf("\nBut groups hold %s whose slot they do not own, such as %.100q. "+
			"A restore moves such a key to its owner.",
			diag.Count(int(result.Strays), "key"), result.Stray)
	} else if len(result.Flaws) == 0 {
		return out.Result(backedUp{transferred{notice{"ok", text}, result}, options.Holds})
	}
	return errors.Join(out.Result(backedUp{transferred{notice{"fail", text}, result}, options.Holds}), Violation)
}

// backedUp is the result of a backup.
type backedUp struct {
	transferred
	OneMoment bool `json:"one_moment"`
}

type restoreCmd struct {
	File string `path:"" arg:"" help:"A backup, or a file in its format."`
	transferFlags
	Migrations []string `placeholder:"NAME" help:"The migrations with forward or drop that the file's data has been through, in order, if the file does not say."`
	From       []string `path:"" sep:"none" placeholder:"DESIGN" help:"The design that the file was taken from, if the file does not describe its tables."`
}

func (*restoreCmd) Help() string {
	return `The cluster must be running and empty, and may have any number of groups. It serves nothing until the restore is complete. If that is interrupted, run it again. See docs/backups.md.

	instep restore accounts.backup --dir D`
}

func (c *restoreCmd) Run(ctx context.Context, out *Output) error {
	const advice = "Run the same command to go on."
	options, restores, err := c.options(ctx, out, true)
	if err != nil {
		return out.transferError(err, advice)
	} else if !restores {
		return errors.New("the cluster's design declares a backup, but no restore; see docs/backups.md")
	}
	options.Stated = c.Migrations
	if options.StatedTables, options.StatedDeclared, err = cluster.TablesOf(c.From); err != nil {
		return err
	}
	result, err := deploy.AsOperator(c.File, func() (backup.Result, error) { return backup.Restore(ctx, c.File, options) })
	if err != nil {
		return out.transferError(err, advice)
	}
	text := fmt.Sprintf("Restored %s from %s.", diag.Count(int(result.Keys), "key"), c.File)
	if result.Unsettled {
		text += " Messages between groups are still under way: those of new requests, or some that follow from the file's."
	}
	return out.Result(transferred{notice{"ok", text}, result})
}

// transferred is the result of either.
type transferred struct {
	notice
	backupResult
}

// backupResult lets transferred embed a backup.Result beside a field of that name.
type backupResult = backup.Result

// options asks the cluster which of its ports takes backups, and whether it takes restores.
func (f *transferFlags) options(ctx context.Context, out *Output, isRestore bool) (o backup.Options, restores bool, err error) {
	folder, err := cluster.OpenCurrent(ctx, f.Dir)
	if err != nil {
		return o, false, err
	}
	asking, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	report, err := folder.AnyReport(asking)
	if err != nil {
		return o, false, err
	} else if report.Backup == nil {
		return o, false, errors.New("the cluster's design declares no backup; see docs/backups.md")
	}
	port := report.Backup
	o = backup.Options{Cluster: folder.Cluster, Port: port.Port, Holds: port.Holds, ClaimsTime: folder.ClaimsTime(ctx),
		Patience: f.Timeout, Progress: out.Progress}
	o.Migrations = func(ctx context.Context) ([]string, error) {
		asking, cancel := context.WithTimeout(ctx, f.Timeout)
		defer cancel()
		return deploy.AsUser(func() ([]string, error) { return folder.Migrations(asking) })
	}
	const unknown = "note: the shapes of the cluster's tables are not known: %v"
	o.TablesNow = func(ctx context.Context) (map[string]string, []string, error) {
		var names []string
		shapes, err := deploy.AsUser(func() (shapes map[string]string, err error) {
			shapes, names, err = folder.Tables(ctx, f.Timeout)
			return shapes, err
		})
		if err == nil || mayPass(err) {
			return shapes, names, err
		}
		out.Progress(unknown, err) // a backup must be possible all the same
		return nil, nil, ctx.Err()
	}
	if isRestore {
		if err := folder.DescribeData(ctx, report, &o); err != nil { // a file of keys alone fits any design
			out.Progress(unknown, err)
		}
	}
	return o, port.Restores, nil
}

// mayPass reports whether another try may succeed.
func mayPass(err error) bool {
	_, late := errors.AsType[*cluster.NotReady](err)
	_, upgrading := errors.AsType[*cluster.Unfinished](err)
	return late || upgrading || errors.Is(err, backup.ErrUnavailable) || errors.Is(err, backup.ErrUnflushed)
}

// transferError gives exit code 3 if another try may succeed.
func (o *Output) transferError(err error, advice string) error {
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	} else if !mayPass(err) {
		return err
	}
	return errors.Join(o.Result(notice{"incomplete", fmt.Sprintf("%v\n%s", err, advice)}), Incomplete)
}

package split

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/checker/stamp"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/fault"
	"instep/internal/model/project"
)

// StampName is the file, beside a design, that says which content has passed.
const StampName = "splits.sum"

// Gate returns nil if the design's declared splits have passed. It judges them
// unless the design's stamp says that this very content did.
func Gate(ctx context.Context, p *project.Project, opts Options) error {
	want, err := stampOf(p, opts)
	if want == "" {
		return err
	}
	have, _ := os.ReadFile(filepath.Join(p.Dir, StampName))
	if slices.Contains(strings.Split(strings.ReplaceAll(string(have), "\r", ""), "\n"), stampLine(want, opts.Replicas)) {
		return nil
	}
	opts.say("judging the design's splits, which have not passed in this form")
	r, err := CheckAndStamp(ctx, p, opts)
	if err != nil {
		return err
	}
	return r.Err()
}

// CheckAndStamp is Check, and stamps a design that passes within its own configurations.
func CheckAndStamp(ctx context.Context, p *project.Project, opts Options) (*Result, error) {
	before, err := stampOf(p, opts)
	if err != nil {
		return nil, err
	}
	r, err := Check(ctx, p, opts)
	if err != nil || r.Verdict != Pass || before == "" || len(opts.Configs) > 0 {
		return r, err
	}
	if after, _ := stampOf(p, opts); before == after {
		var lines []byte
		for _, size := range r.replicas {
			lines = fmt.Appendln(lines, stampLine(before, size))
		}
		if err := p.Keep(StampName, lines); err != nil {
			opts.say("the result is not saved: %v", err)
		}
	}
	return r, nil
}

// stampLine says that a design has passed for groups of one size.
func stampLine(stamp, replicas string) string {
	if replicas == "" {
		return stamp
	}
	return stamp + " in groups of " + replicas
}

// stampOf digests all that the verdict depends on, but opts.Replicas. It is empty for a design that declares no split.
func stampOf(p *project.Project, opts Options) (string, error) {
	d, l, err := load(p, opts)
	if err != nil || len(fault.Declarations(d, l)) == 0 {
		return "", err
	}
	if opts.Replicas != "" {
		if d, err = lower.Load(p.Production(opts.Lib)); err != nil {
			return "", err
		}
	}
	designs := []*ir.Design{d}
	for _, name := range opts.configs(p) {
		if _, err := os.Stat(name); err != nil {
			return "", diag.List{diag.Errorf(diag.Pos{File: name}, "the design declares splits, and judging them needs bounds: %v", err)}
		}
		model, err := lower.Load(lower.Options{Module: p.Module, Config: name, Lib: opts.Lib})
		if err != nil {
			return "", err
		}
		designs = append(designs, model)
	}
	return fmt.Sprintf("instep %s passed the splits of %s", stamp.Tool(), stamp.Of(p.Settings, designs, nil)), nil
}

package split

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"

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
	if want == nil {
		return err
	}
	if have, _ := os.ReadFile(filepath.Join(p.Dir, StampName)); bytes.Equal(bytes.TrimSpace(have), bytes.TrimSpace(want)) {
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
	if err != nil || r.Verdict != Pass || before == nil || len(opts.Configs) > 0 {
		return r, err
	}
	if after, _ := stampOf(p, opts); bytes.Equal(before, after) {
		if err := os.WriteFile(filepath.Join(p.Dir, StampName), before, 0o644); err != nil {
			opts.say("the result is not saved: %v", err)
		}
	}
	return r, nil
}

// stampOf digests all that the verdict depends on. It is nil for a design that declares no split.
func stampOf(p *project.Project, opts Options) ([]byte, error) {
	d, l, err := load(p, opts)
	if err != nil || len(fault.Declarations(d, l)) == 0 {
		return nil, err
	}
	designs := []*ir.Design{d}
	for _, name := range opts.configs(p) {
		if _, err := os.Stat(name); err != nil {
			return nil, diag.List{diag.Errorf(diag.Pos{File: name}, "the design declares splits, and judging them needs bounds: %v", err)}
		}
		model, err := lower.Load(lower.Options{Module: p.Module, Config: name, Lib: opts.Lib})
		if err != nil {
			return nil, err
		}
		designs = append(designs, model)
	}
	return fmt.Appendf(nil, "instep %s passed the splits of %s\n", stamp.Tool(), stamp.Of(p.Settings, designs, nil)), nil
}

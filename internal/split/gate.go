package split

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/diag"
	"instep/internal/fault"
	"instep/internal/project"
)

// StampName is the file, beside a design, that says which content has passed.
const StampName = "splits.sum"

// stampVersion changes when a new instep could judge the same content differently.
const stampVersion = 2

// Gate returns nil if the design's declared splits have passed. It judges them
// unless the design's stamp says that this very content did.
func Gate(ctx context.Context, p *project.Project, opts Options) error {
	want, err := stamp(p, opts)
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
	before, err := stamp(p, opts)
	if err != nil {
		return nil, err
	}
	r, err := Check(ctx, p, opts)
	if err != nil || r.Verdict != Pass || before == nil || len(opts.Configs) > 0 {
		return r, err
	}
	if after, _ := stamp(p, opts); bytes.Equal(before, after) {
		if err := os.WriteFile(filepath.Join(p.Dir, StampName), before, 0o644); err != nil {
			opts.say("the result is not saved: %v", err)
		}
	}
	return r, nil
}

// stamp digests all that the verdict depends on. It is nil for a design that declares no split.
func stamp(p *project.Project, opts Options) ([]byte, error) {
	d, l, err := load(p, opts)
	if err != nil || len(fault.Declarations(d, l)) == 0 {
		return nil, err
	}
	var parts []string
	for _, s := range d.Sources {
		parts = append(parts, s.Text)
	}
	for _, name := range opts.configs(p) {
		text, err := os.ReadFile(name)
		if err != nil {
			return nil, diag.List{diag.Errorf(diag.Pos{File: name}, "the design declares splits, and judging them needs bounds: %v", err)}
		}
		parts = append(parts, string(text))
	}
	slices.Sort(parts)
	parts = append(parts, fmt.Sprintf("%q %q", p.Nodes, p.ModelOnly))
	for _, r := range l.Resources {
		parts = append(parts, fmt.Sprintf("%s %s %q", r.Var.Name, r.Kind, r.Settings.Views))
	}
	sum := sha256.New()
	for _, part := range parts {
		_, _ = fmt.Fprintf(sum, "%q", strings.ReplaceAll(part, "\r\n", "\n"))
	}
	return fmt.Appendf(nil, "instep split %d passed sha256:%x\n", stampVersion, sum.Sum(nil)), nil
}

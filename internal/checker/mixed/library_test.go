package mixed_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

// bundledBank has some pairs of texts replaced in its machine. Of the library's own checks it has two, which do not hold of it.
func bundledBank(t *testing.T, edits ...string) mixed.Version {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("../../../designs/bank")))
	name := filepath.Join(dir, "Commands.tla")
	text, err := os.ReadFile(name)
	must(t, err)
	must(t, os.WriteFile(name, []byte(strings.NewReplacer(edits...).Replace(string(text))), 0o600))
	p, err := project.Open(dir)
	must(t, err)
	p.Checks = slices.DeleteFunc(p.Checks, func(c project.Check) bool {
		return c.Sampled && !slices.Contains([]string{"tour-cuts.cfg", "once.cfg"}, filepath.Base(c.Config))
	})
	built, err := build.Source(t.Context(), build.Options{Project: p, Unchecked: true})
	must(t, err)
	return mixed.Version{Project: p, Schema: built.Schema}
}

func TestAMachineIsJudgedOnlyByChecksThatHoldOfIt(t *testing.T) {
	t.Parallel()
	old, renamed := bundledBank(t), bundledBank(t, "Free(", "Spare(")
	tuned := renamed
	tuned.Constants = map[string]string{"MostGetsAhead": "25"}
	opts := mixed.Options{Options: explore.Options{Workers: 2, NoTrace: true}, Effort: 0.01}
	for name, test := range map[string]struct {
		next                  mixed.Version
		isUnsafe, usesLibrary bool
	}{
		"a renaming":              {next: renamed},
		"a change of library too": {next: tuned, usesLibrary: true},
		"another first balance":   {next: bundledBank(t, "balance |-> 0", "balance |-> 1"), isUnsafe: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := mixed.Check(t.Context(), old, accepting(t, old, test.next), opts)
			must(t, err)
			usesLibrary := slices.ContainsFunc(r.Runs, func(run mixed.Run) bool { return run.Config == "tour-cuts.cfg" })
			if r.Violation() != test.isUnsafe || r.Verdict == explore.Incomplete || usesLibrary != test.usesLibrary {
				t.Errorf("after %v, the check gives %s", r.Runs, r.Result)
			}
		})
	}
	t.Run("interrupted", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		interrupt()
		told := opts
		told.Progress = func(line string) { t.Errorf("it went on to say: %s", line) }
		r, err := mixed.Check(ctx, old, accepting(t, old, renamed), told)
		if must(t, err); r.Verdict != explore.Incomplete || len(r.Runs) > 0 {
			t.Errorf("after %v, the check gives %s", r.Runs, r.Result)
		}
	})
}

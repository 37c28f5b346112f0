package mixed_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// version is testdata/mirror with more settings, and with some pairs of texts replaced. It must pass its own check.
func version(t *testing.T, settings string, replacements ...string) mixed.Version {
	t.Helper()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/mirror")))
	for name, added := range map[string]string{"mirror.tla": "", "mirror.cfg": "", "instep.toml": settings} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(strings.NewReplacer(replacements...).Replace(string(text))+added), 0o600))
	}
	p, err := project.Open(dir)
	must(t, err)
	alone, err := check.All(t.Context(), p, check.Plan(p), check.Options{})
	if must(t, err); alone.Verdict != explore.OK {
		t.Fatalf("the version fails by itself: %s", alone)
	}
	built, err := build.Source(t.Context(), build.Options{Project: p, Unchecked: true})
	must(t, err)
	return mixed.Version{Project: p, Schema: built.Schema}
}

func TestMixedModels(t *testing.T) {
	const (
		cents = "[[migration]]\nname = 'cents'\nforward.total = '100 * old.total'\nback.total = 'new.total \\div 100'\n" +
			"forward.last = '[sum |-> 100 * old.last.sum]'\nback.last = '[sum |-> new.last.sum \\div 100]'\n"
		origin = "[[migration]]\nname = 'origin'\nfields.origin = '0'\n"
		send   = `net[2] := [type |-> "copy", what |-> [sum |-> total]];`
		take   = "total := m.what.sum; last := m.what;"
	)
	withOrigin := []string{"[sum |-> total]", "[sum |-> total, origin |-> self]", "[sum |-> 0]", "[sum |-> 0, origin |-> 0]"}
	inCents := []string{"Unit == 1", "Unit == 100", "[sum |-> total]", `[sum |-> total \div 100]`, take, "total := 100 * m.what.sum; last := [sum |-> total];"}
	for _, test := range []struct {
		name, settings string
		before, edits  []string // of the old version, and of the new
		// found is in the report of the violation. It is empty if there is none, either way.
		found string
	}{
		{name: "a new first label and a new string", edits: []string{"    serve:", `start: assert "new" # "old"; serve:`}},
		{name: "a new kind of message", edits: []string{send, send + ` net[2] := [type |-> "hello"];`, take, `if (m.type = "copy") {` + take + "};"}},
		{name: "a new stored field", settings: origin, edits: withOrigin},
		{name: "a new field without a migration", edits: withOrigin, found: "cannot read this message"},
		{
			name: "a field that old nodes would have to keep", settings: origin, found: "invariant LastIsTheCopy",
			edits: append([]string{"last[2].sum = total[2]", "total[2] > 0 => last[2].origin = 1"}, withOrigin...),
		},
		{name: "other units on the disk", settings: cents, edits: inCents},
		{name: "other units without a migration", edits: inCents, found: "invariant CopyIsNotAhead"},
		{name: "other units in messages too", settings: cents, edits: []string{"Unit == 1", "Unit == 100"}, found: "invariant CopyIsNotAhead"},
		{name: "a wrong migration", settings: strings.Replace(cents, "100 * old.total", "10 * old.total", 1), edits: inCents, found: "invariant"},
		{
			name:  "a new request that goes no further",
			edits: []string{`{"pay"}`, `{"pay", "tip"}`, `r.body.op = "pay"`, `r.body.op \in {"pay", "tip"}`},
		},
		{
			name: "a new request that old nodes get in a message", found: `holds \"tip\", a string that it does not have`,
			edits:  []string{`{"pay"}`, `{"pay", "tip"}`, `r.body.op = "pay"`, `r.body.op \in {"pay", "tip"}`, `type |-> "copy",`, `type |-> "copy", op |-> r.body.op,`},
			before: []string{`type |-> "copy",`, `type |-> "copy", op |-> r.body.op,`},
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			old, next := version(t, "", test.before...), version(t, test.settings, test.edits...)
			pairs := [][2]mixed.Version{{old, next}, {next, old}}
			if test.found != "" {
				pairs = pairs[:1]
			}
			for _, pair := range pairs {
				report, err := mixed.Check(t.Context(), pair[0], pair[1], mixed.Options{Options: explore.Options{Workers: 2}})
				must(t, err)
				if test.found == "" && (report.Verdict != explore.OK || !report.Runs[0].Exhaustive) ||
					test.found != "" && (!report.Violation() || !strings.Contains(report.String(), test.found)) {
					t.Errorf("the check gives %s", report.Result)
				}
			}
		})
	}
}

package split

import (
	"testing"

	"instep/internal/model/fault"
)

// The split model can flush and go on from a cut at once, so a comparison need only look for added histories.
func TestASplitRemovesNoHistory(t *testing.T) {
	t.Parallel()
	for name, design := range map[string]struct {
		dir   string
		edits []edit
	}{
		"a flushed view and an early reply": {"testdata/counter", []edit{flushedGet}},
		"an early message":                  {"testdata/mirror", []edit{earlyReplicate}},
		"a cut":                             {"testdata/counter", []edit{cutBefore(earlyAdd.old)}},
		"letters":                           {"testdata/branches", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := variant(t, design.dir, design.edits...)
			d, l, err := load(p, small)
			if err != nil {
				t.Fatal(err)
			}
			j := &judge{Result: &Result{}, ctx: t.Context(), project: p, opts: small, declared: fault.Declarations(d, l)}
			m, err := j.modelsOf(p.Config())
			if err != nil || len(j.declared) == 0 {
				t.Fatal(j.declared, err)
			}
			var graphs []*graph
			for _, mode := range []fault.Mode{fault.Unsplit, fault.Split} {
				g, err := m.graph(mode, "model")
				if err != nil {
					t.Fatal(err)
				}
				graphs = append(graphs, g)
			}
			if removed, _, classes := extraHistory(t.Context(), graphs[0], graphs[1]); removed != nil || classes < 10 {
				t.Errorf("among %d classes, only the unsplit model has %q", classes, removed)
			}
		})
	}
}

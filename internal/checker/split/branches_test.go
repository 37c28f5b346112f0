package split

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
)

// guarded is the counter with a flushed read that is safe unless the condition holds for a connection that has written.
// Fast is TRUE when it is deployed, and FALSE in counter.cfg.
func guarded(t *testing.T, condition, settings string, edits ...edit) *project.Project {
	t.Helper()
	p := variant(t, "testdata/counter", append([]edit{
		{"port[self] := Reply(r, count);", "if (" + condition + ") { early[self] := Reply(r, Flushed(count)); } else { port[self] := Reply(r, count); };"},
		{"count = 0, ", "adders = {}, count = 0, "}, {"copy := count;", "copy := count; adders := adders \\cup {r.conn};"},
		{"(*\n--mpcal", "CONSTANT Fast\nMay(new, n) == new \\/ n > 9\n(*\n--mpcal"}, bound("Fast = FALSE"),
	}, edits...)...)
	config, _ := os.ReadFile(p.Config())
	fast := strings.Replace(string(config), "Fast = FALSE", "Fast = TRUE", 1)
	for name, text := range map[string]string{
		project.FileName: settings + "\n[constants]\nFast = \"TRUE\"\n",
		"fast.cfg":       fast,
		"calm.cfg":       strings.Replace(fast, "MaxCrashes = 1", "", 1),
	} {
		if err := os.WriteFile(filepath.Join(p.Dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return variant(t, p.Dir)
}

func TestCodeThatNoComparisonRanDoesNotPass(t *testing.T) {
	t.Parallel()
	const isNew = `r.conn \notin adders`
	waive := func(name string) string { return "[[waive]]\nname = '" + name + "'\nreason = 'a test'\n" }
	for _, c := range []struct {
		name, condition, settings string
		edits                     []edit
		want                      Verdict
		unrun                     string
	}{
		{"a constant's arm", "IF Fast THEN TRUE ELSE " + isNew, "", nil, Incomplete, "IF Fast"},
		{"a constant operand", `Fast \/ ` + isNew, "", nil, Incomplete, "Fast is TRUE"},
		{"an operand beyond the bounds", isNew + ` \/ count > 9`, "", nil, Incomplete, "count > 9 is TRUE"},
		{"a negated one", `~(r.conn \in adders /\ count < 9)`, "", nil, Incomplete, "count < 9 is FALSE"},
		{"one in an operator", "May(" + isNew + ", count)", "", nil, Incomplete, "n > 9 is TRUE"},
		{"a branch far from the split", isNew, "", []edit{{"count := count + 1;", "count := count + 1; if (count > 9) { looks := 0; };"}}, Incomplete, "count > 9"},
		{"a branch that ran with no fault", isNew + ` \/ (Fast /\ r.conn < 0)`, `split_configs = ["counter.cfg", "calm.cfg"]`, nil, Incomplete, "Fast is TRUE"},
		{"the deployed value is judged", `Fast \/ ` + isNew, `split_configs = ["counter.cfg", "fast.cfg"]`, nil, Refuse, ""},
		{"a safe one passes with it", `Fast /\ ` + isNew, `split_configs = ["fast.cfg"]`, nil, Pass, ""},
		{"a waiver", isNew + ` \/ count > 9`, waive("splits: serve: count > 9 is TRUE"), nil, Pass, ""},
		{"the waiver of all branches spares no constant", `Fast \/ ` + isNew, waive("splits: all branches"), nil, Incomplete, "Fast is TRUE"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := judged(t, guarded(t, c.condition, c.settings, c.edits...), small)
			if r.Verdict != c.want || c.unrun != "" && !strings.Contains(r.Err().Error(), c.unrun) {
				t.Fatalf("got\n%s", r)
			}
		})
	}
}

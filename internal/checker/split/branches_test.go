package split

import (
	"os"
	"path/filepath"
	"slices"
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

const isNew = `r.conn \notin adders`

func waive(name string) string { return "[[waive]]\nname = '" + name + "'\nreason = 'a test'\n" }

// far adds a branch that the bounds do not reach.
func far(body string) edit {
	return edit{"count := count + 1;", "count := count + 1; with (far = count > 9, next = count + 2) { if (far) { " + body + " }; };"}
}

func TestCodeThatNoComparisonRanDoesNotPass(t *testing.T) {
	t.Parallel()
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
		{"a branch far from the split", isNew, "", []edit{far("looks := 0;")}, Incomplete, "if far"},
		{"a branch that ran with no fault", isNew + ` \/ (Fast /\ r.conn < 0)`, `split_configs = ["counter.cfg", "calm.cfg"]`, nil, Incomplete, "Fast is TRUE"},
		{"the deployed value is judged", `Fast \/ ` + isNew, `split_configs = ["counter.cfg", "fast.cfg"]`, nil, Refuse, ""},
		{"a safe one passes with it", `Fast /\ ` + isNew, `split_configs = ["fast.cfg"]`, nil, Pass, ""},
		{"a waiver of all branches", isNew + ` \/ count > 9`, waive("splits: all branches"), nil, Incomplete, "count > 9 is TRUE"},
		{"a waiver of no particular code", isNew + ` \/ count > 9`, waive("splits: serve: count > 9 is TRUE"), nil, Incomplete, "count > 9 is TRUE"},
		{"a waiver for the checks", isNew, waive("serve: if far"), []edit{far("looks := 0;")}, Incomplete, "if far"},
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

func TestAWaiverLapsesWhenItsCodeChanges(t *testing.T) {
	t.Parallel()
	const condition = isNew + ` \/ count > 8`
	edits := []edit{far("looks := Twice(next);"), {"CONSTANT Fast\n", "CONSTANT Fast\nTwice(n) == 2 * n\n"}}
	var waivers string
	for _, h := range judged(t, guarded(t, condition, "", edits...), small).Unrun {
		waivers += waive(h.Name)
	}
	for _, c := range []struct {
		name   string
		change edit
		lapsed string
	}{
		{"a line that moves it", edit{"CONSTANT Fast\n", "CONSTANT Fast\n\n"}, ""},
		{"code elsewhere", edit{"copy := count;", "copy := count + 0;"}, ""},
		{"its body", edit{"looks := Twice(next);", "looks := Twice(next); adders := {};"}, "if far"},
		{"an operator that it calls", edit{"2 * n", "3 * n"}, "if far"},
		{"a name that only it uses", edit{"next = count + 2", "next = count + 3"}, "if far"},
		{"a name in its condition", edit{"far = count > 9", "far = count > 7"}, "if far"},
		{"what an alternative leads to", edit{"Reply(r, Flushed(count))", "Reply(r, Flushed(count) + 0)"}, "count > 8 is TRUE"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := judged(t, guarded(t, condition, waivers, append(slices.Clip(edits), c.change)...), small)
			if c.lapsed == "" && r.Verdict != Pass ||
				c.lapsed != "" && (len(r.Unrun) != 1 || !strings.Contains(r.Err().Error(), c.lapsed+"; its code has changed")) {
				t.Fatalf("got\n%s", r)
			}
		})
	}
}

package build

import (
	"strings"
	"testing"

	"instep/internal/model/project"
)

func TestADurableMarkThatWouldBeIgnoredIsRefused(t *testing.T) {
	for _, c := range []struct{ count, out, want string }{
		{"\\* @durable\n\n count = 0;", "", "tally.tla:5:9: this @durable belongs to no variable"},
		{"count = 0;\n \\* @durable", "", "tally.tla:6:2: this @durable belongs to no variable"},
		{"count = 0;", `\* @durable`, "results is a resource"},
	} {
		_, err := generate(Options{Project: written(t, map[string]string{
			"tally.tla": `---- MODULE tally ----
EXTENDS Integers
(* --mpcal tally {
    archetype Tally(ref out) variables
        ` + c.count + `
    { add: count := count + 1; out := count; }
    variables results = 0; ` + c.out + `
    process (T = 1) == instance Tally(ref results);
} *)
====`,
			project.FileName: "[resource.results]\nkind = \"output\"\n",
		})})
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: the error is %v, not %q", c.count, err, c.want)
		}
	}
}

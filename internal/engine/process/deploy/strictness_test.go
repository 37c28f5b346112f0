package deploy

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAPlanIsStrictWithLibrariesUnlessItSaysOtherwise(t *testing.T) {
	for line, want := range map[string]string{"": "libraries", "strict_writes = true": "true", "strict_writes = false": "false"} {
		name := filepath.Join(t.TempDir(), "machines.toml")
		if err := os.WriteFile(name, []byte(line+"\n[[machine]]\nname = 'm'\naddress = '127.0.0.1'"), 0o600); err != nil {
			t.Fatal(err)
		}
		if p, err := LoadPlan(name); err != nil || p.Strictness() != want {
			t.Errorf("%q gave %s, %v", line, p.Strictness(), err)
		}
	}
}

func TestOneAssignmentLeadsFromAnyStrictnessToAnyOther(t *testing.T) {
	all := []Settings{{}, {StrictLibraries: true}, {StrictWrites: true}}
	for _, from := range all {
		for _, to := range all {
			got, assignments := from, to.Since(from)
			if err := got.Assign(assignments...); err != nil || got != to || len(assignments) > 1 || to.NeedRestart(from) {
				t.Errorf("%q turned %s into %+v, %v", assignments, from.Strictness(), got, err)
			}
		}
	}
}

package layout

import (
	"regexp"
	"strings"
	"testing"

	"instep/internal/front/std"
)

func standardModule(t *testing.T) string {
	text, err := std.Modules.ReadFile("Resources.tla")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryKindIsDeclaredInFull(t *testing.T) {
	module := standardModule(t)
	for kind, traits := range kinds {
		if len(traits.Views) == 0 || traits.Restart == 0 || traits.Disk == 0 {
			t.Errorf("%s lacks its views, its restart or its rule for disks", kind)
		}
		for _, operator := range []string{traits.PerNode, traits.Release} {
			if operator != "" && !strings.Contains(module, "\n"+operator+"(") {
				t.Errorf("%s: the standard module has no operator %s", kind, operator)
			}
		}
		for _, view := range traits.Views {
			a := view.Access()
			if a.Index == 0 || a.Read == Answer && a.Answer == "" {
				t.Errorf("%s lacks its index or the type of its answer", view)
			}
			if view.Held() && traits.Disk != NoDisk && traits.Release == "" {
				t.Errorf("the split model cannot release what %s holds", view)
			}
		}
	}
}

func TestTheStandardMacrosAreAsDeclared(t *testing.T) {
	macro := regexp.MustCompile(`(?s)mapping macro (\w+) \{\s*read \{(.*?)write \{(.*?)\n    \}`)
	modelled := map[View]bool{LinkEnabled: true, External: true} // these stand only for a design's own macros
	for _, match := range macro.FindAllStringSubmatch(standardModule(t), -1) {
		view := View(match[1])
		modelled[view] = true
		a := view.Access()
		reads := !strings.Contains(match[2], "assert FALSE")
		writes := !strings.Contains(match[3], "assert FALSE")
		waits := strings.Contains(match[3], "await")
		// The model may forbid a write that a node ignores.
		if kindOf(view) == "" || reads != (a.Read != NoRead) || writes != (a.Write != NoWrite) && a.Write != Local || waits != (a.Write == Blocking) {
			t.Errorf("the macro %s is not what %+v declares", view, a)
		}
	}
	for view := range accesses {
		if !modelled[view] {
			t.Errorf("%s has no macro", view)
		}
	}
}

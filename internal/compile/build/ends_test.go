package build

import (
	"fmt"
	"strings"
	"testing"
)

func TestAResourceStartsAsARealOneDoes(t *testing.T) {
	for want, edits := range map[string][]string{
		"clocks starts with 1, but a real clock starts with 0": {"Clocks({1})", `[i \in {1} |-> 1]`},
		"clocks starts with 2, but":                            {"Clocks({1})", `[i \in {1} |-> 5 - Size]`},
		"clocks starts with 4, but":                            {"clocks = Clocks({1})", `late = 4, clocks = [i \in {1} |-> late]`},
		"a real port starts with":                              {"Ports({1})", `[i \in {1} |-> PortSend(NewPort, 7, 1, 0)]`},
		"a real boot starts with": {"ref clock[_])", "ref clock[_], ref boot[_])", "ref clocks[_])", "ref clocks[_], ref boots[_])",
			"via Clock;", "via Clock mapping @3[_] via Boot;", "got = <<>>,", `got = <<>>, boots = [i \in {1} |-> [state |-> "intact", armed |-> TRUE]],`},
	} {
		if _, err := Source(t.Context(), Options{Project: variant(t, edits...)}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestSomeCheckMustStartFounded(t *testing.T) {
	const blank = `[i \in {1} |-> [state |-> "blank", armed |-> FALSE]]`
	for initial, isHole := range map[string]bool{"= " + blank: true, "= Boots({1})": false, `\in {Boots({1}), ` + blank + "}": false} {
		_, err := Source(t.Context(), Options{Project: variant(t, "ref clock[_])", "ref clock[_], ref boot[_])", "ref clocks[_])", "ref clocks[_], ref boots[_])",
			"via Clock;", "via Clock mapping @3[_] via Boot;", "got = <<>>,", "got = <<>>, boots "+initial+",")})
		if strings.Contains(fmt.Sprint(err), "founding of boots") != isHole || !isHole && err != nil {
			t.Errorf("with boots %s: %v", initial, err)
		}
	}
}

package coverage_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/model/project"
)

const twoBoots = `---- MODULE M ----
EXTENDS Integers, TLC, Instep
Either(n) == {Boots({n}), n :> [state |-> "blank", armed |-> FALSE]}
(* --mpcal M {
    archetype Node(ref boot[_]) variables seen = "nothing"; { look: seen := boot[self]; }
    variables left \in Either(1), right \in Either(2);
    process (A = 1) == instance Node(ref left[_]) mapping @1[_] via Boot;
    process (B = 2) == instance Node(ref right[_]) mapping @1[_] via Boot;
} *)
Safe == left[1].armed = FALSE
LeftBlank == left[1].state = "blank"
RightBlank == right[2].state = "blank"
SomeBlank == LeftBlank \/ RightBlank
Shallow == TLCGet("level") < 9
Brief == TLCGet("duration") < 999
LeftNew == Spec /\ LeftBlank
Guarded == Init /\ [][SomeBlank /\ Next]_vars
Early == TLCGet("level") < 2 \/ SomeBlank
Founded == Spec /\ ~SomeBlank
AfterAFault == FaultsSoFar' > 0
RightNew == Spec /\ RightBlank
Idling == Init /\ [][Next \/ (UNCHANGED left /\ UNCHANGED vars)]_vars
Subscripted == Init /\ [][<<Next>>_vars]_vars
FewFaults == FaultsSoFar <= 1
====`

func TestOneInitialStateMustHaveEveryBootFounded(t *testing.T) {
	const both = "founding of left, founding of right"
	for configs, want := range map[string]string{
		"SPECIFICATION Spec":                            "",
		"CONSTRAINTS Shallow Brief":                     "",
		"SPECIFICATION LeftNew, SPECIFICATION Spec":     "",
		"SPECIFICATION Idling":                          "",
		"SPECIFICATION Subscripted":                     "",
		"SPECIFICATION LeftNew":                         both,
		"CONSTRAINT SomeBlank":                          both,
		"SPECIFICATION LeftNew, SPECIFICATION RightNew": both,
	} {
		files := map[string]string{"M.tla": twoBoots}
		for i, config := range strings.Split(configs, ", ") {
			name := fmt.Sprintf("c%d.cfg", i)
			files[name] = config + "\nINVARIANT Safe\nCHECK_DEADLOCK FALSE\n"
			files[project.FileName] += fmt.Sprintf("[[check]]\nconfig = %q\n", name)
		}
		got, err := foundings(t, files)
		if err != nil || strings.Join(got, ", ") != want {
			t.Errorf("with %s the holes are %q, and not %q: %v", configs, got, want, err)
		}
	}
}

func TestOneFoundedReadDoesNotStandForAll(t *testing.T) {
	const design = `---- MODULE M ----
EXTENDS Integers, Instep
(* --mpcal M {
    archetype Node(ref boot[_]) variables early = "nothing", seen = "nothing"; { a: early := boot[self]; b: seen := boot[self]; }
    variables boots \in {Boots({1, 2}), [n \in {1, 2} |-> [state |-> "blank", armed |-> FALSE]]};
    process (A \in {1, 2}) == instance Node(ref boots[_]) mapping @1[_] via Boot;
} *)
Safe == seen[1] # "founded"
OneNode == boots[1].state = "founded" => early'[1] = "nothing"
OneRead == boots[1].state = "founded" => UNCHANGED seen
BeforeAFault == FaultsSoFar' = 0 => UNCHANGED seen
ByVars == vars[1][1].state = "founded" => UNCHANGED seen
ByATuple == <<boots>>[1][1].state = "founded" => UNCHANGED seen
InUnchanged == UNCHANGED <<boots, IF boots[1].state = "founded" THEN seen ELSE 0>>
====`
	for _, constraint := range []string{"OneNode", "OneRead", "BeforeAFault", "ByVars", "ByATuple", "InUnchanged"} {
		got, err := foundings(t, map[string]string{
			"M.tla": design,
			"M.cfg": "ACTION_CONSTRAINT " + constraint + "\nINVARIANT Safe\nCHECK_DEADLOCK FALSE\n",
		})
		if err != nil || strings.Join(got, ", ") != "founding of boots" {
			t.Errorf("with %s the holes are %q: %v", constraint, got, err)
		}
	}
}

// foundings names the holes of that kind in a design.
func foundings(t *testing.T, files map[string]string) (names []string, err error) {
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			return nil, err
		}
	}
	p, err := project.Open(dir)
	if err != nil {
		return nil, err
	}
	report, err := check.All(t.Context(), p, check.Plan(p), check.Options{})
	if err != nil {
		return nil, err
	}
	found, err := report.Cover(t.Context(), p, p.Production(nil), check.Options{})
	if err != nil {
		return nil, err
	}
	for _, hole := range found.Holes {
		if strings.HasPrefix(hole.Name, "founding") {
			names = append(names, hole.Name)
		}
	}
	return names, nil
}

func TestAFoundedStartMustTakeAStep(t *testing.T) {
	const both, crash = "founding of left, founding of right", "SPECIFICATION Founded CONSTANT MaxCrashes = 1 "
	for config, want := range map[string]string{
		"ACTION_CONSTRAINT SomeBlank":           both,
		"SPECIFICATION Guarded":                 both,
		"CONSTRAINT Early":                      both,
		crash + "ACTION_CONSTRAINT AfterAFault": both,
		crash + "ACTION_CONSTRAINT Safe":        both,
		crash + "ACTION_CONSTRAINT Shallow":     "",
		crash + "ACTION_CONSTRAINT SomeBlank":   both,
		crash + "CONSTRAINT Shallow":            "",
	} {
		got, err := foundings(t, map[string]string{
			"M.tla":          twoBoots,
			"c.cfg":          config + "\nINVARIANT Safe\nCHECK_DEADLOCK FALSE\n",
			project.FileName: "[[check]]\nconfig = \"c.cfg\"\n",
		})
		if err != nil || strings.Join(got, ", ") != want {
			t.Errorf("with %s the holes are %q, and not %q: %v", config, got, want, err)
		}
	}
}

func TestAHarmlessConstraintKeepsTheFounding(t *testing.T) {
	const both = "founding of left, founding of right"
	design := strings.Replace(twoBoots, "Idling ==", `Keep(x) == UNCHANGED x
Keeping == Init /\ [][Next \/ Keep(vars)]_vars
Peek(x) == x[1][1].state = "founded" => UNCHANGED x
Peeking == Peek(vars)
Moving == vars' # vars
Small == FewFaults /\ Shallow
Faulty == FaultsSoFar >= 1
FaultyOrBlank == Faulty \/ SomeBlank
Idling ==`, 1)
	for config, want := range map[string]string{
		"CONSTRAINT FewFaults": "", "CONSTRAINT Small": "", "SPECIFICATION Keeping": "", "ACTION_CONSTRAINT Moving": "",
		"ACTION_CONSTRAINT Peeking": both, "ACTION_CONSTRAINT Faulty": both, "ACTION_CONSTRAINT FaultyOrBlank": both,
	} {
		got, err := foundings(t, map[string]string{"M.tla": design, "M.cfg": config + "\nINVARIANT Safe\nCHECK_DEADLOCK FALSE\n"})
		if err != nil || strings.Join(got, ", ") != want {
			t.Errorf("with %s the holes are %q, and not %q: %v", config, got, want, err)
		}
	}
}

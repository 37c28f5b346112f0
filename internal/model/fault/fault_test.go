package fault_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/fault"
	"instep/internal/model/project"
)

func open(t *testing.T, module, constants string) *lower.Loaded {
	t.Helper()
	config := filepath.Join(t.TempDir(), "model.cfg")
	if err := os.WriteFile(config, []byte("SPECIFICATION Spec CHECK_DEADLOCK FALSE\n"+constants+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	loaded, err := lower.Open(lower.Options{Module: module, Config: config})
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

// expect explores the model. Each of can must hold of some state or step, and each of cannot of none.
func expect(t *testing.T, loaded *lower.Loaded, mode fault.Mode, can, cannot []string) *explore.Result {
	t.Helper()
	d := *loaded.Design
	for _, text := range slices.Concat(can, cannot) {
		e, err := loaded.Expr("goal", text)
		if err != nil {
			t.Fatal(err)
		}
		d.Model.Goals = append(d.Model.Goals, ir.Named{Name: text, Expr: e})
	}
	model, err := fault.Apply(&d, project.Settings{}, fault.Options{Mode: mode})
	if err != nil {
		t.Fatal(err)
	}
	r, err := explore.Check(t.Context(), model, explore.Options{Workers: 2})
	if err != nil || r.Violation() || len(r.Goals) != len(can)+len(cannot) {
		t.Fatal(r, err)
	}
	for i, g := range r.Goals {
		if reached := g.Depth > 0; reached != (i < len(can)) {
			t.Errorf("%s: reached is %v", g.Name, reached)
		}
	}
	return r
}

const probe = "testdata/probe.tla"

func TestFaults(t *testing.T) {
	const (
		forgot     = "count[1] < most[1]"
		forgotTold = "count[1] < heard[2]"
		intact     = `woke[1] = "intact"`
	)
	type goals = []string
	for _, c := range []struct {
		name, bounds string
		mode         fault.Mode
		can, cannot  goals
	}{
		{"no budget", "", fault.Split, goals{"heard[2] = 2", "heard[2] = 0 /\\ heard'[2] = 2"},
			goals{"FaultsSoFar > 0", "heard'[2] < heard[2]"}},
		{"a kill keeps every write", "MaxKills = 1", fault.Split,
			goals{intact, `woke[1] = "unknown"`, "heard[2] > 0 /\\ heard'[2] = 0", `pc[1] = "start" /\ count[1] = 2 /\ steps[1] = 2`},
			goals{forgot, "FaultsSoFar > 1", `pc[1] = "start" /\ armed[1]`}},
		{"a crash keeps any prefix", "MaxCrashes = 1", fault.Split,
			goals{"count[1] = 2 /\\ count'[1] = 1", "count[1] = 2 /\\ count'[1] = 0", forgot + " /\\ " + intact, "UnflushedSteps(1) = 2"},
			goals{forgotTold, "UnflushedSteps(1) = 0 /\\ count'[1] < count[1]"}},
		{"unflushed steps beyond the bound go together", "MaxCrashes = 1 MaxUnflushed = 1", fault.Split,
			goals{"count[1] = 2 /\\ count'[1] = 0"}, goals{forgotTold, "UnflushedSteps(1) = 2"}},
		{"a bound of 0 flushes at once", "MaxCrashes = 1 MaxUnflushed = 0", fault.Split, goals{intact}, goals{forgot}},
		{"the unsplit model loses nothing", "MaxCrashes = 1", fault.Unsplit, goals{intact}, goals{forgot}},
		{"a design that writes to Boot is checked with its disk", "MaxCrashes = 1", fault.Declared, goals{forgot}, goals{forgotTold}},
		{"a reboot loses the witness", "MaxReboots = 1", fault.Split, goals{forgot, `woke[1] = "unknown"`}, goals{intact, forgotTold}},
		{"one of two is damaged, and never both", "MaxWipes = 1 MaxRollbacks = 1", fault.Unsplit, goals{`woke[1] = "blank"`, `woke[2] = "unknown"`},
			goals{`\A n \in {1, 2} : boots[n].state # "founded" /\ ~boots[n].armed`}},
		{"the total", "MaxKills = 2 MaxReboots = 2 MaxFaults = 3", fault.Unsplit, goals{"FaultsSoFar = 3"}, goals{"FaultsSoFar = 4"}},
		{"a full lane loses its oldest", "LinkCapacity = 1", fault.Unsplit, goals{"heard[2] = 1"},
			goals{"count[1] = 2 /\\ heard[2] = 0 /\\ heard'[2] = 1"}},
		{"a message outlives its reader's restart", "MaxKills = 1", fault.Unsplit, goals{"FaultsSoFar' > FaultsSoFar /\\ pc'[2] # pc[2] /\\ links'[2] # <<>>"}, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			expect(t, open(t, probe, "CONSTANTS Nodes = 2 Limit = 2 "+c.bounds), c.mode, c.can, c.cannot)
		})
	}
}

func TestOnlyAMinorityIsDamaged(t *testing.T) {
	expect(t, open(t, probe, `CONSTANTS Nodes = 3 Limit = 1 MaxWipes = 2 MaxRollbacks = 1 MaxFaults = 2 Urgent = {"start", "Hear"}`), fault.Unsplit,
		[]string{`woke[1] = "blank" /\ woke[2] = "blank"`, `woke[1] = "unknown" /\ count[1] < heard[2]`},
		[]string{`\A n \in {1, 2} : boots[n].state # "founded" /\ ~boots[n].armed`, `woke[1] = "intact"`})
}

func TestUrgentWorkGoesFirst(t *testing.T) {
	const bounds = "CONSTANTS Nodes = 2 Limit = 2 MaxCrashes = 1 "
	overtaken := []string{"links[2] # <<>> /\\ count'[1] > count[1]", `pc[2] = "start" /\ count'[1] > count[1]`}
	free := expect(t, open(t, probe, bounds), fault.Split, overtaken, nil)
	urgent := expect(t, open(t, probe, bounds+`Urgent = {"start", "Hear"}`), fault.Split, []string{"heard[1] = 2 /\\ heard[2] = 2 /\\ FaultsSoFar = 1"}, overtaken)
	if urgent.Distinct >= free.Distinct {
		t.Errorf("%d states with urgent work, %d without", urgent.Distinct, free.Distinct)
	}
}

func TestAFaultEnablesUrgentWork(t *testing.T) {
	expect(t, open(t, "testdata/alarm.tla", `CONSTANTS MaxKills = 1 Urgent = {"ring"}`), fault.Unsplit,
		[]string{"rung"}, []string{"FaultsSoFar = 1 /\\ ~rung /\\ started'[1] # started[1]"})
}

func TestBadBounds(t *testing.T) {
	for bounds, want := range map[string]string{
		`MaxKills = "one"`:          "must set MaxKills to a number",
		"MaxUnflushed <- Unlimited": "MaxUnflushed to a number, 0 or more",
		"Urgent = 3":                "a set of strings",
		`Urgent = {"Heard"}`:        "Urgent names Heard",
	} {
		d := open(t, probe, "CONSTANTS Nodes = 2 Limit = 1 "+bounds).Design
		if _, err := fault.Apply(d, project.Settings{}, fault.Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", bounds, err)
		}
	}
}

func TestCuts(t *testing.T) {
	const module = "testdata/cuts.tla"
	between := []string{"x[1] = 2 /\\ y[1] = 0"}
	ends := []string{"y[1] = 11 /\\ z[1] = 1", "y[1] = 22 /\\ z[1] = 2"}
	wrong := []string{"z[1] > 0 /\\ y[1] # 11 * z[1]"}
	loaded := open(t, module, "")
	expect(t, loaded, fault.Unsplit, ends, slices.Concat(between, wrong))
	expect(t, loaded, fault.Declared, slices.Concat(between, ends), wrong)

	cut := fault.Cuts(loaded.Design)
	var labels []string
	for _, s := range cut.Processes[0].Steps {
		labels = append(labels, s.Label)
	}
	if want := []string{"work", "work_cut1", "work_cut2"}; !slices.Equal(labels, want) || len(loaded.Design.Processes[0].Steps) != 1 {
		t.Errorf("the steps are %v", labels)
	}
	if again := fault.Cuts(cut); again != cut {
		t.Error("a cut is left")
	}
}

func TestADesignMayUseTheNamesOfFaultsForItself(t *testing.T) {
	module := filepath.Join(t.TempDir(), "M.tla")
	const text = `---- MODULE M ----
VARIABLE x
MaxUnflushed == "any"
DiskWrite == x' = ~x
Spec == x = TRUE /\ [][DiskWrite]_x
====`
	if err := os.WriteFile(module, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	if bounds, err := fault.BoundsOf(open(t, module, "").Design); err != nil || bounds.Faults != 0 {
		t.Errorf("the bounds are %v, with error %v", bounds, err)
	}
}

// A node that has Boot starts on any disk, however few its declaration has. The host of any other refuses.
func TestAllNodesWithBootCountTogether(t *testing.T) {
	module := filepath.Join(t.TempDir(), "M.tla")
	const text = `---- MODULE M ----
EXTENDS Integers, FiniteSets, Instep
(* --mpcal M {
    archetype Desk(ref boot[_]) variables told = ""; { start: told := boot[self]; }
    archetype Plain() { rest: skip; }
    variables boots = Boots(1..5);
    process (First = 1) == instance Desk(ref boots[_]) mapping @1[_] via Boot;
    process (Other \in 2..5) == instance Desk(ref boots[_]) mapping @1[_] via Boot;
    process (Sole = 6) == instance Plain();
} *)
Blank == {n \in 1..5 : boots[n].state = "blank"}
====`
	if err := os.WriteFile(module, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	expect(t, open(t, module, "CONSTANT MaxWipes = 3"), fault.Unsplit,
		[]string{"Blank = {1}", "Blank = {1, 2}", "Blank = {2, 3}"}, []string{"Cardinality(Blank) > 2", "pc'[6] # pc[6] /\\ pc[6] = \"Done\""})
}

func TestHalfIsNoMinority(t *testing.T) {
	module := filepath.Join(t.TempDir(), "M.tla")
	const text = `---- MODULE M ----
EXTENDS Integers, Instep
CONSTANT Nodes
(* --mpcal M {
    archetype Plain() { rest: skip; }
    process (Server \in 1..Nodes) == instance Plain();
} *)
====`
	if err := os.WriteFile(module, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	const bounds = "CONSTANTS MaxWipes = 1 MaxRollbacks = 1 Nodes = "
	damaged := []string{"FaultsSoFar > 0"}
	expect(t, open(t, module, bounds+"2"), fault.Unsplit, nil, damaged)
	expect(t, open(t, module, bounds+"3"), fault.Unsplit, damaged, nil)
}

func TestNodesWithoutADiskAreNoMajority(t *testing.T) {
	module := filepath.Join(t.TempDir(), "M.tla")
	const text = `---- MODULE M ----
EXTENDS Integers, FiniteSets, Instep
(* --mpcal M {
    archetype Replica(ref boot[_])
    variables has = FALSE; \* @durable
    { fill: has := boot[self] = "founded"; }
    archetype Gate(ref boot[_]) variables told = ""; { start: told := boot[self]; }
    variables boots = Boots(1..5);
    process (R \in 1..3) == instance Replica(ref boots[_]) mapping @1[_] via Boot;
    process (G \in 4..5) == instance Gate(ref boots[_]) mapping @1[_] via Boot;
} *)
Blank == {n \in 1..5 : boots[n].state = "blank"}
====`
	if err := os.WriteFile(module, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	expect(t, open(t, module, "CONSTANT MaxWipes = 3"), fault.Unsplit,
		[]string{"Blank = {1, 4}", "Blank = {4, 5}"}, []string{"Cardinality(Blank \\cap 1..3) > 1", "Cardinality(Blank) > 2"})
}

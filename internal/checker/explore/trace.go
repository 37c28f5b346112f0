package explore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// Trace is a counterexample. Its first step sets every variable.
type Trace struct {
	Steps []Step `json:"steps"`
	// Failing is the step that cannot be finished from the last state, if there is one.
	Failing *Step `json:"failing,omitempty"`
	// Loop is set if the behaviour goes on for ever. The last state is then the
	// same as the one with this number, counted from 1, and what lies between repeats.
	Loop *int `json:"loop,omitempty"`
}

// Step is one state of a trace, and how it was reached.
type Step struct {
	Process  string   `json:"process,omitempty"` // with its id
	Name     string   `json:"step,omitempty"`    // a label, or a hand-written action
	Branches []string `json:"branches,omitempty"`
	With     []string `json:"with,omitempty"` // the names that it bound, as "x = 1"
	Pos      diag.Pos `json:"position,omitzero"`
	Changes  []Change `json:"changes,omitempty"`
}

// Change is a new value of a variable or of a part of one.
type Change struct {
	Path  string `json:"path"`
	Value string `json:"value"` // TLA+ text, in which @ is the old value
}

func (s Step) heading() string {
	text := strings.TrimSpace(s.Process + " " + s.Name)
	if len(s.Branches) > 0 {
		text += ", branch " + strings.Join(s.Branches, ", ")
	}
	if len(s.With) > 0 {
		text += ", with " + strings.Join(s.With, ", ")
	}
	if s.Pos.Line > 0 {
		text += fmt.Sprintf(" (%s)", s.Pos)
	}
	return text
}

func (t *Trace) String() string {
	var b strings.Builder
	for i, s := range t.Steps {
		heading := s.heading()
		if i == 0 {
			heading = "initial state"
		}
		fmt.Fprintf(&b, "%3d  %s\n", i+1, heading)
		for _, c := range s.Changes {
			fmt.Fprintf(&b, "       %s = %s\n", c.Path, c.Value)
		}
	}
	if t.Failing != nil {
		fmt.Fprintf(&b, "     then %s fails\n", t.Failing.heading())
	} else if t.Loop != nil && *t.Loop == len(t.Steps) {
		b.WriteString("     and it stays in this state for ever\n")
	} else if t.Loop != nil {
		fmt.Fprintf(&b, "     this is state %d again, and the steps after it repeat for ever\n", *t.Loop)
	}
	return b.String()
}

// stepper takes steps with the evaluator alone.
type stepper struct {
	*model
	machine *eval.Machine
	actions []*eval.Action // one for each part
	part    int            // the one that is running
}

func (m *model) newStepper(machine *eval.Machine) *stepper {
	s := &stepper{model: m, machine: machine}
	for _, p := range m.parts {
		s.actions = append(s.actions, p.compile(machine))
	}
	return s
}

// each yields the successors of from, which is at this depth, in the order that
// ordinals count. If from is nil it yields the initial states.
func (s *stepper) each(from eval.State, depth int, yield func(eval.State) bool) error {
	s.machine.Level = max(depth, 1)
	if from == nil {
		return s.machine.Init(yield)
	}
	for s.part = range s.actions {
		more := true
		if err := s.actions[s.part].Successors(from, func(next eval.State) bool {
			more = yield(next)
			return more
		}); err != nil || !more {
			return err
		}
	}
	return nil
}

// trace follows, for n states, the first successor that pick accepts.
// If failing is set, it also names the step that cannot be taken after them.
func (m *model) trace(n int, failing bool, pick func(step, ordinal int, next eval.State) bool) *Trace {
	s := m.newStepper(m.silentMachine())
	t := &Trace{}
	var state eval.State
	var history []eval.State
	s.machine.History = func() []eval.State { return history }
	for step := 0; step < n && step == len(t.Steps); step++ {
		ordinal := -1
		// An error can only come after the successor that the search found.
		_ = s.each(state, step, func(next eval.State) bool {
			ordinal++
			if !pick(step, ordinal, next) {
				return true
			}
			t.Steps = append(t.Steps, s.describe(s.cause(), state, next))
			state = next.Clone()
			history = append(history, state)
			return false
		})
	}
	if failing && s.each(state, n, func(eval.State) bool { return true }) != nil {
		t.Failing = new(s.name(s.cause()))
	}
	return t
}

// cause is how a successor came about.
type cause struct {
	eval.Move
	part int
}

// cause is that of the successor at hand, or of the step that has just failed.
func (s *stepper) cause() cause { return cause{s.machine.Move(), s.part} }

func (m *model) name(move cause) Step {
	p := &m.parts[move.part]
	step := Step{With: slices.Clone(p.with)}
	if move.Step != nil {
		step.Process = instanceName(move.Step.Process, move.Self)
		step.Name = move.Step.Label
		step.Pos = move.Step.Pos
	} else if def := cmp.Or(move.Action, p.def); def != nil {
		step.Name = def.Name
		step.Pos = def.Pos
	}
	for _, c := range move.Choices {
		if c.Branch == nil {
			step.With = append(step.With, c.Name.Name+" = "+c.Value.Brief(60))
		} else if c.Branch.Name != "" || c.Branch.Pos.File == step.Pos.File { // a line of another file would mislead
			step.Branches = append(step.Branches, branchName(c.Branch))
		}
	}
	return step
}

func instanceName(p *ir.Process, self value.Value) string {
	if p.IDs == nil {
		return p.Name
	}
	return p.Name + "[" + self.String() + "]"
}

// describe tells of a step, or of an initial state if from is nil.
func (m *model) describe(c cause, from, to eval.State) Step {
	var step Step
	if from != nil {
		step = m.name(c)
	}
	for i, v := range m.design.Vars {
		old := value.None
		if from != nil {
			old = from[i]
		}
		step.Changes = differences(step.Changes, v.Name, old, to[i])
	}
	return step
}

// differences appends the smallest parts in which two values differ.
func differences(changes []Change, path string, old, now value.Value) []Change {
	var arena value.Arena
	if value.Equal(old, now) {
		return changes
	} else if old.IsFunc() && now.IsFunc() && value.Equal(arena.Domain(old), arena.Domain(now)) {
		record := now.IsRecord()
		for i, item := range now.Items() {
			key := "[" + now.Key(i).String() + "]"
			if record {
				key = "." + now.Key(i).Text()
			}
			changes = differences(changes, path+key, old.Items()[i], item)
		}
		return changes
	}
	text := now.String()
	switch {
	case len(text) <= 60:
	case old.Kind() == value.KindSet && now.Kind() == value.KindSet:
		edit := "@"
		if gone := arena.Filter(old, func(x value.Value) bool { return !now.Has(x) }); gone.Len() > 0 {
			edit = `(@ \ ` + gone.String() + ")"
		}
		if added := arena.Filter(now, func(x value.Value) bool { return !old.Has(x) }); added.Len() > 0 {
			edit += ` \cup ` + added.String()
		}
		if len(edit) < len(text) {
			text = edit
		}
	case old.Kind() == value.KindSeq && now.Kind() == value.KindSeq && old.Len() > 0:
		if n := old.Len(); now.Len() > n && value.Equal(old, now.Slice(0, n)) {
			text = `@ \o ` + now.Slice(n, now.Len()).String()
		} else if value.Equal(old.Slice(1, n), now) {
			text = "Tail(@)"
		}
	}
	return append(changes, Change{path, text})
}

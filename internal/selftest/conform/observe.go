package conform

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/runtime/node"
	"instep/runtime/schema"
)

// observer is a node's generated machine, which tells the run what it does.
type observer struct {
	node.Machine
	run   *run
	index int
	role  *schema.Role
	// live is false while the node recovers.
	live    bool
	states  []processState
	durable uint64
	// wandering has, for each process, its steps since it last changed more than its label.
	wandering [][]*event
}

// watching reports whether what the machine does counts. A host whose process has been killed runs on to the end of its iteration.
func (o *observer) watching() bool { return o.live && o.run.Machines[o.run.hostOf(o.index)].Running() }

// begin follows a boot.
func (o *observer) begin() {
	o.live = true
	o.durable = o.Durable()
	for i := range o.run.roleOf(o.index).processes {
		o.states = append(o.states, o.state(i))
	}
	o.wandering = make([][]*event, len(o.states))
}

func (o *observer) state(process int) processState {
	s := processState{index: process, label: "Done", variables: map[string]int64{}}
	if step := o.Label(process); step != node.Done {
		s.label = o.role.Steps[step].Label
	}
	for name, value := range o.Report() {
		if strings.HasSuffix(name, o.run.roleOf(o.index).processes[process].name) {
			s.variables[name] = value.(int64)
		}
	}
	return s
}

// Step implements node.Machine.
func (o *observer) Step(tx *node.Tx, step int) bool {
	if !o.watching() {
		return o.Machine.Step(tx, step)
	}
	i := slices.IndexFunc(o.run.roleOf(o.index).processes, func(p *process) bool { return p.name == o.role.Steps[step].Process })
	defer func() {
		if cause := recover(); cause != nil {
			o.run.log(&event{kind: failureEvent, node: o.index, states: []processState{o.states[i]}, cause: fmt.Sprint(cause)})
			o.run.failed = true
			panic(cause)
		}
	}()
	if !o.Machine.Step(tx, step) {
		return false
	}
	o.stepped(o.state(i))
	return true
}

func (o *observer) stepped(now processState) {
	i := now.index
	before := o.states[i]
	changed := !maps.Equal(before.variables, now.variables)
	if !changed && before.label == now.label {
		return
	}
	e := o.run.log(&event{kind: stepEvent, node: o.index, states: []processState{now}, durable: o.durable})
	o.states[i] = now
	o.durable = o.Durable()
	if changed {
		o.run.lastChange = o.run.Now()
		o.wandering[i] = []*event{e}
		return
	}
	// A process that waits for a clock goes round its loop thousands of times, and the model need not.
	again := slices.IndexFunc(o.wandering[i], func(earlier *event) bool { return earlier.states[0].label == now.label })
	o.wandering[i] = append(o.wandering[i], e)
	if again >= 0 {
		for _, round := range o.wandering[i][again+1:] {
			round.void = true
		}
		o.wandering[i] = o.wandering[i][:again+1]
	}
}

// FlushBegun implements node.Machine.
func (o *observer) FlushBegun() {
	o.Machine.FlushBegun()
	o.note(flushBegunEvent)
}

// FlushDone implements node.Machine.
func (o *observer) FlushDone() {
	o.Machine.FlushDone()
	o.note(flushDoneEvent)
}

func (o *observer) note(kind eventKind) {
	if o.watching() {
		o.run.log(&event{kind: kind, node: o.index})
		o.run.lastChange = o.run.Now()
	}
}

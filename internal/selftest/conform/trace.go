package conform

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// eventKind is a kind of thing that a real run does.
type eventKind string

const (
	stepEvent       eventKind = "step"
	failureEvent    eventKind = "failed step"
	flushBegunEvent eventKind = "flush begun"
	flushDoneEvent  eventKind = "flush done"
	faultEvent      eventKind = "fault"
	bootEvent       eventKind = "boot"
	clientEvent     eventKind = "client"
	// From a calmEvent on, no fault strikes and no link loses a message.
	calmEvent eventKind = "calm"
	// An idleEvent ends a run: no node has changed for a long time.
	idleEvent eventKind = "idle"
)

// event is one thing that a real run did.
type event struct {
	kind eventKind
	time time.Duration
	node int
	// void events are no part of the run: a reply that never arrived, or a round of a loop that changed nothing.
	void bool

	// states has the process that took a step, or every process of a node that has booted.
	states []processState
	// durable is the digest of the node's surviving state, before a step or at a boot.
	durable uint64
	// losable says that the next fault may have taken this step back, with those after it.
	losable bool
	// faults names the model's fault steps, of which one must explain the real fault.
	faults []string
	// optional says that the fault struck a node that was down, and may have left no mark.
	optional bool
	// order is what a client did, and for an idleEvent orders lists what no client may be able to do.
	order  order
	orders []order
	cause  string // of a failed step
}

// processState is the label and the variables of one process of a node.
type processState struct {
	index     int
	label     string
	variables map[string]int64
}

// clientOp is something that the model's client can be ordered to do.
type clientOp string

const (
	opSend  clientOp = "send"
	opTake  clientOp = "take"
	opClose clientOp = "close"
	// opPeek is enabled if a reply is waiting.
	opPeek clientOp = "peek"
	// opReset empties a channel, whose node has restarted.
	opReset clientOp = "reset"
)

// order is the value of the design's variable of that name.
type order struct {
	op              clientOp
	front           string
	node            int
	conn, seq, body int64
}

func (e *event) String() string {
	text := fmt.Sprintf("%9.3fms node %d: %s", e.time.Seconds()*1000, e.node, e.kind)
	switch e.kind {
	case clientEvent:
		return fmt.Sprintf("%s %+v", text, e.order)
	case faultEvent:
		text += fmt.Sprint(" ", e.faults)
	case failureEvent:
		return text + ": " + e.cause
	}
	for _, s := range e.states {
		var variables []string
		for _, name := range slices.Sorted(maps.Keys(s.variables)) {
			variables = append(variables, fmt.Sprint(name, "=", s.variables[name]))
		}
		text += fmt.Sprintf(" -> %s %s", s.label, strings.Join(variables, " "))
	}
	return text
}

// markLosable finds the steps at which a fault may have cut a node's history: those
// that no flush had covered, and that began in the surviving state which recovery found.
func markLosable(trace []*event) {
	type future struct {
		restarts, flushDone, covered bool
		recovered                    uint64
	}
	futures := map[int]future{}
	for _, e := range slices.Backward(trace) {
		f := futures[e.node]
		switch e.kind {
		case bootEvent:
			f = future{restarts: true, recovered: e.durable}
		case flushDoneEvent:
			f.flushDone = true
		case flushBegunEvent:
			f.covered = f.flushDone
		case stepEvent:
			e.losable = f.restarts && !f.covered && e.durable == f.recovered
		}
		futures[e.node] = f
	}
}

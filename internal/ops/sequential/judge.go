package sequential

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/ops/resp"
	"instep/internal/ops/workload"
)

// A search may take some spare steps, and stepsEach more for each operation. Those are counts and not times, so that a
// history always gets the same verdict. The search under `whole` only adds to the others, and need not reach the end.
const spareSteps, spareForWhole, stepsEach = 2_000_000, 30_000, 50

// Verdict is the judgement of a history.
type Verdict struct {
	// Judged counts, by command, the replies that an order explains, and Changed those of them
	// whose requests changed the state.
	Judged, Changed map[string]int
	// Free counts the replies in place of which the specification allows any.
	Free int
	// Unjudged counts those that a search did not reach.
	Unjudged int
	// Kinds is what became of each kind of request.
	Kinds Kinds
	// Unowed is true of the unanswered attempts to which the specification gives no outcome.
	// Owed is true of those that timed out, and that the design had no reason to drop.
	Unowed, Owed map[*workload.Attempt]bool
	// Reason is empty if the history is linearizable as far as it was judged.
	Reason string
	// CodeFails says that Reason begins with a request that the specification or a node could not compute.
	CodeFails bool
	// Bad has the attempts on one key. The last is the first whose reply no order explains.
	Bad []workload.Attempt
}

// History is what the clients of a cluster sent and got.
type History struct {
	Attempts []workload.Attempt
	// Complete says that nobody else has ever used the cluster, so that `whole` applies.
	Complete bool
	// Groups is how many the cluster has, if the history is Complete.
	Groups int
	// ClocksLag says that some machine's wall clock has been behind.
	ClocksLag bool
}

// HasKeys reports whether parts of a history are judged by themselves, so that it may have any length.
func (s *Specification) HasKeys() bool { return s.key != nil || s.bySlot }

// Judge searches for an order of the attempts on each key of each group, with this many workers.
// It corrects the outcomes of those whose replies the specification takes for no result, and marks JSON reads.
func (s *Specification) Judge(h History, workers int) (Verdict, error) {
	t, err := s.newTranslator()
	if err != nil {
		return Verdict{}, err
	}
	groups, err := t.operations(h)
	if err != nil {
		return Verdict{}, err
	}
	v := Verdict{Judged: map[string]int{}, Changed: map[string]int{}, Kinds: NewKinds(),
		Unowed: map[*workload.Attempt]bool{}, Owed: map[*workload.Attempt]bool{}}
	ids := slices.Sorted(maps.Keys(groups))
	parts := make([][][]*operation, len(ids))
	for i, group := range ids {
		if parts[i], err = t.partition(groups[group]); err != nil {
			return v, err
		}
	}
	findings, err := s.judgeLinked(slices.Concat(parts...), workers)
	if err != nil {
		return v, err
	}
	firstMessage := time.Duration(math.MaxInt64)
	for _, f := range findings {
		if len(f.reached) > 0 {
			firstMessage = min(firstMessage, f.began)
		}
	}
	for i, group := range ids {
		t.classify(parts[i], &v)
		t.findOwed(parts[i], v.Owed)
		if s.whole != nil && h.Complete {
			findings = append(findings, t.judgeWhole(groups[group], h.Groups == 1, firstMessage))
		}
		v.count(groups[group], s.HasKeys())
	}
	for _, f := range findings {
		if f.bad != nil && (v.Bad == nil || f.bad[len(f.bad)-1].Return < v.Bad[len(v.Bad)-1].Return) {
			v.Reason = f.reason
			v.CodeFails = f.codeFails
			v.Bad = f.bad
		}
	}
	return v, nil
}

func (v *Verdict) count(ops []*operation, byKey bool) {
	for _, op := range ops {
		switch {
		case op.Outcome != workload.Answered:
		case op.compared:
			v.Judged[op.Command]++
			if op.changed {
				v.Changed[op.Command]++
			}
		case op.explained || byKey && op.keyless:
			v.Free++
		default:
			v.Unjudged++
		}
	}
}

// operations gives the attempts on the port, by group.
func (t *translator) operations(h History) (groups map[int][]*operation, err error) {
	groups = map[int][]*operation{}
	for i := range h.Attempts {
		a := &h.Attempts[i]
		if a.Port != t.nth {
			continue
		}
		a.Outcome, err = t.outcome(a)
		if err != nil {
			return nil, err
		}
		if op := t.operation(a); op != nil {
			a.Reads = a.Reads || t.onlyReads(op.request)
			op.during = during(a, h.ClocksLag)
			op.seesOthers = op.keyless && !h.Complete
			groups[a.Group] = append(groups[a.Group], op)
		}
	}
	return groups, nil
}

// isIdle reports whether an operation neither may have taken effect nor shows the state.
func (op *operation) isIdle() bool {
	return op.Outcome == workload.Refused || op.Outcome == workload.Unknown && op.Reads
}

// partition sorts a group's operations by key. A write that has no key belongs to them all, and its reply to none.
func (t *translator) partition(ops []*operation) (parts [][]*operation, err error) {
	if !t.HasKeys() {
		return [][]*operation{ops}, nil
	}
	places := map[string]int{}
	var common []*operation
	for _, op := range ops {
		key := value.Int(int64(op.slot))
		if op.keyless {
			if !op.Reads && !op.isIdle() {
				common = append(common, op)
			}
			continue
		} else if t.key != nil {
			key, err = t.call(t.key, op.request)
			if err != nil && op.isIdle() {
				continue
			}
			if err != nil {
				return nil, err
			}
		}
		place, known := places[key.String()]
		if !known {
			place = len(parts)
			places[key.String()] = place
			parts = append(parts, nil)
		}
		parts[place] = append(parts[place], op)
	}
	for i := range parts {
		for _, op := range common {
			parts[i] = append(parts[i], new(*op))
		}
	}
	return parts, nil
}

// finding is what a search has found.
type finding struct {
	// reason and bad say why the history is not linearizable. They are empty for one that may be.
	reason  string
	bad     []workload.Attempt
	began   time.Duration // when the first request was sent
	reached map[int]bool  // the slots of arrivals

	codeFails bool
}

func (s *Specification) judgeParts(parts [][]*operation, workers int, isForeign func(part, slot int) bool) ([]finding, error) {
	findings := make([]finding, len(parts))
	var all errgroup.Group
	for first := range min(workers, len(parts)) {
		all.Go(func() error {
			t, err := s.newTranslator()
			for i := first; i < len(parts) && err == nil; i += workers {
				findings[i] = t.judge(parts[i], s.apply, spareSteps, func(slot int) bool { return isForeign(i, slot) })
			}
			return err
		})
	}
	return findings, all.Wait()
}

// judge searches for an order of some operations under `apply` or `whole`.
// It gives up at an arrival in a slot that isForeign. If that is nil, nothing arrives.
func (t *translator) judge(ops []*operation, operator *ir.Expr, spare int, isForeign func(slot int) bool) finding {
	const mostWanted = 4
	all := ops
	ops = slices.DeleteFunc(slices.Clone(ops), (*operation).isIdle)
	wanted := map[*operation][]string{} // what the specification gave in place of a reply
	var running *search
	c := &comparer{translator: t, long: map[*operation]map[uint64][]comparison{}, spend: func(steps int) { running.steps -= steps }}
	isPartial := false // an order may go through a state of which the specification can say nothing
	isLost := func(state value.Value) bool {
		lost := t.isUnjudgeable(state)
		isPartial = isPartial || lost
		return lost
	}
	follow := func(state value.Value, op *operation) ([]effect, bool) {
		effects, sole := c.effects(operator, state, op, func(reply string) {
			if len(wanted[op]) < mostWanted && !slices.Contains(wanted[op], reply) {
				wanted[op] = append(wanted[op], reply)
			}
		})
		return slices.DeleteFunc(effects, func(e effect) bool { return isLost(e.state) }), sole
	}
	steps := spare + stepsEach*len(ops)
	f := finding{reached: map[int]bool{}}
	var arrive func(value.Value, *operation) []arrival
	if t.arrivals != nil && isForeign != nil && len(ops) > 0 {
		since := earliest(ops)
		f.began = slices.MinFunc(ops, func(a, b *operation) int { return cmp.Compare(a.Call, b.Call) }).Call
		arrive = func(state value.Value, before *operation) []arrival {
			found, err := t.arrivalsIn(state, since, before)
			for _, a := range found {
				f.reached[a.slot] = true
			}
			if err != nil || slices.ContainsFunc(found, func(a arrival) bool { return isForeign(a.slot) }) {
				running.giveUp()
			}
			return slices.DeleteFunc(found, func(a arrival) bool { return isLost(a.state) })
		}
	}
	running = newSearch(ops, t.ordered, steps, follow)
	running.arrive = arrive
	last := running.run(t.init)
	if last == nil || isPartial {
		if arrive != nil && operator == t.apply {
			arrive(running.best.state, ops[len(ops)-1])
			t.tryDoubts(ops, follow, arrive)
		}
		return f
	}
	f.reason = "the history is not linearizable: no order of the requests explains this reply\n    " + last.String()
	if failure := cmp.Or(c.failure, failedWithID(all, last.Return)); failure != "" {
		f.codeFails = true
		f.reason = "the code of a command fails on this request\n    " + failure +
			"\nThe specification cannot say what follows a failure, so mend that first. It may be why " + f.reason
	}
	if wanted[last] != nil {
		f.reason += fmt.Sprintf("\n    %s gives %s", t.Name, strings.Join(wanted[last], ", or "))
	}
	if t.ordered {
		running = newSearch(ops, false, steps, follow)
		running.arrive = arrive
		if running.run(t.init); running.best.at == len(running.replies) {
			f.reason += "\n    An order exists only if the requests of a pipeline may overtake each other. " +
				"To allow that, put `ordered = false` under [specification]."
		}
	}
	for _, op := range ops {
		if op.Call <= last.Return && op != last {
			f.bad = append(f.bad, *op.Attempt)
		}
	}
	slices.SortStableFunc(f.bad, func(a, b workload.Attempt) int { return cmp.Compare(a.Call, b.Call) })
	f.bad = append(f.bad, *last.Attempt)
	return f
}

// isUnjudgeable reports whether the specification has lost track in a state. An order through one explains nothing.
func (t *translator) isUnjudgeable(state value.Value) bool {
	if t.unjudgeable == nil {
		return false
	}
	is, err := t.call(t.unjudgeable, state)
	return err != nil || is != value.False
}

// failedWithID shows a write that was sent by some time inside another command, and whose code failed on a node.
// It counts as refused, and yet it has used up its id or number.
func failedWithID(ops []*operation, by time.Duration) string {
	for _, op := range ops {
		if op.Call <= by && strings.HasSuffix(op.Command, ":write") && strings.HasPrefix(op.Reply, "-"+resp.CodeFailed) {
			return op.String()
		}
	}
	return ""
}

package sequential

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"instep/internal/engine/process/deploy"
	"instep/internal/front/value"
	"instep/internal/ops/workload"
)

const (
	// A search may apply the specification spareSteps times, and stepsEach more for each operation.
	// That is a count and not a time, so that a history always gets the same verdict.
	spareSteps, stepsEach = 100_000, 50
	// maxOperations bounds the history of one key, since a search takes memory by the square of its length.
	maxOperations = 30_000
	// forever is after the end of every history.
	forever = time.Duration(math.MaxInt64 - 2)
)

// Verdict is the judgement of a history.
type Verdict struct {
	// Answered counts the port's requests that got a result, and Judged those that an order was sought for.
	// The others came after too many requests on their key, or too many unknown outcomes.
	Answered, Judged int
	// Reason is empty if the history is linearizable as far as it was judged.
	Reason string
	// Bad has the attempts on one key. The last is the first whose reply no order explains.
	Bad []workload.Attempt
}

// Capacity is how many requests to one group can be judged, or 0 if keys leave that without a limit.
func (s *Specification) Capacity() int {
	if s.key != nil {
		return 0
	}
	return maxOperations
}

// operation is an attempt that may have taken effect.
type operation struct {
	*workload.Attempt
	request value.Value
}

// Judge searches for an order of the attempts on each key of each group. It corrects the
// outcomes of those whose replies the specification takes for no result.
func (s *Specification) Judge(attempts []workload.Attempt, cluster *deploy.Cluster) (Verdict, error) {
	t, err := s.newTranslator()
	if err != nil {
		return Verdict{}, err
	}
	byKey, err := t.partition(attempts, cluster)
	if err != nil {
		return Verdict{}, err
	}
	var v Verdict
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		ops := byKey[key]
		slices.SortStableFunc(ops, func(a, b operation) int { return cmp.Compare(a.Return, b.Return) })
		until, legal := t.judgeMost(ops)
		v.Answered += countAnswered(ops, forever)
		v.Judged += countAnswered(ops, until)
		if legal {
			continue
		}
		reason, bad := t.explain(ops, until)
		if v.Bad == nil || bad[len(bad)-1].Return < v.Bad[len(v.Bad)-1].Return {
			v.Reason = reason
			v.Bad = bad
		}
	}
	return v, nil
}

func countAnswered(ops []operation, until time.Duration) (n int) {
	for _, op := range ops {
		if op.Outcome == workload.Answered && op.Return <= until {
			n++
		}
	}
	return n
}

func (t *translator) partition(attempts []workload.Attempt, cluster *deploy.Cluster) (_ map[string][]operation, err error) {
	byKey := map[string][]operation{}
	for i := range attempts {
		a := &attempts[i]
		if a.Port != t.nth {
			continue
		}
		a.Outcome, err = t.outcome(a)
		if err != nil {
			return nil, err
		}
		request, group := t.request(a, cluster)
		if a.Outcome == workload.Refused || a.Outcome == workload.Unknown && a.Reads || request.IsNone() {
			continue
		}
		key := value.EmptySeq
		if t.key != nil {
			key, err = t.call(t.key, request, value.None)
			if err != nil {
				return nil, err
			}
		}
		name := fmt.Sprint(group, key)
		byKey[name] = append(byKey[name], operation{a, request})
	}
	return byKey, nil
}

// judgeMost judges the history or, if that takes too long, a beginning of it with fewer unknown outcomes.
func (t *translator) judgeMost(ops []operation) (until time.Duration, legal bool) {
	until = forever
	if len(ops) > maxOperations {
		until = ops[maxOperations].Return
	}
	var doubts []time.Duration
	for _, op := range ops {
		if op.Outcome == workload.Unknown && op.Call <= until {
			doubts = append(doubts, op.Call)
		}
	}
	slices.Sort(doubts)
	for {
		if s := t.search(ops, until); s.steps > 0 {
			return until, s.legal
		} else if len(doubts) == 0 {
			return 0, true
		}
		half := min(len(doubts)/2, 16)
		until = doubts[half] - 1
		doubts = doubts[:half]
	}
}

// search is one search for an order.
type search struct {
	*translator
	legal bool
	steps int // that are left; if none, legal means nothing
	// wanted has, for each attempt, what the specification gave in place of its reply.
	wanted map[*workload.Attempt][]string
}

// search judges the history as it was at a time. Attempts that were then under way are of unknown outcome.
func (t *translator) search(ops []operation, until time.Duration) *search {
	s := &search{translator: t, steps: spareSteps + stepsEach*len(ops), wanted: map[*workload.Attempt][]string{}}
	// An operation that never takes effect goes after this one, which ends the history.
	history := []porcupine.Operation{{Input: operation{}, Output: false, Call: int64(forever), Return: int64(forever)}}
	for _, op := range ops {
		if op.Call > until {
			continue
		}
		answered := op.Outcome == workload.Answered && op.Return <= until
		end := forever + 1
		if answered {
			end = op.Return
		}
		history = append(history, porcupine.Operation{Input: op, Output: answered, Call: int64(op.Call), Return: int64(end)})
	}
	s.legal = porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return t.init },
		Step: func(state, op, answered any) (bool, any) {
			return s.step(state.(value.Value), op.(operation), answered.(bool))
		},
		Equal: func(a, b any) bool {
			return a.(value.Value).IsNone() == b.(value.Value).IsNone() && value.Equal(a.(value.Value), b.(value.Value))
		},
	}, history)
	return s
}

// step applies an operation to a state, which is None after the end of the history.
func (s *search) step(state value.Value, op operation, answered bool) (legal bool, next value.Value) {
	if op.Attempt == nil || state.IsNone() {
		return true, value.None
	} else if s.steps == 0 {
		return false, state
	}
	s.steps--
	result, err := s.call(s.apply, state, op.request)
	if err == nil && (result.Field("state").IsNone() || result.Field("reply").IsNone()) {
		err = errors.New("it gives " + result.Brief(200) + ", and not [state |-> ..., reply |-> ...]")
	}
	if err != nil {
		s.want(op, "no value ("+err.Error()+")")
		return false, state
	}
	next = result.Field("state")
	if !answered {
		return !value.Equal(next, state), next // one that changes nothing may as well never take effect
	}
	shown := s.shown(op.Attempt, result.Field("reply"))
	if shown != op.Reply {
		s.want(op, shown)
	}
	return shown == op.Reply, next
}

func (s *search) want(op operation, reply string) {
	const most = 4
	if wanted := s.wanted[op.Attempt]; len(wanted) < most && !slices.Contains(wanted, reply) {
		s.wanted[op.Attempt] = append(wanted, reply)
	}
}

// explain finds the first reply at which a history, which is illegal at a time, becomes so.
func (t *translator) explain(ops []operation, until time.Duration) (reason string, bad []workload.Attempt) {
	answered := slices.DeleteFunc(slices.Clone(ops), func(op operation) bool { return op.Outcome != workload.Answered || op.Return > until })
	last := answered[sort.Search(len(answered)-1, func(i int) bool {
		s := t.search(ops, answered[i].Return)
		return !s.legal && s.steps > 0
	})]
	for _, op := range ops {
		if op.Call <= last.Return && op != last {
			bad = append(bad, *op.Attempt)
		}
	}
	slices.SortStableFunc(bad, func(a, b workload.Attempt) int { return cmp.Compare(a.Call, b.Call) })
	reason = fmt.Sprintf("the history is not linearizable: no order of the requests explains this reply\n    %v", last.Attempt)
	if wanted := t.search(ops, last.Return).wanted[last.Attempt]; wanted != nil {
		reason += fmt.Sprintf("\n    %s gives %s", t.Name, strings.Join(wanted, ", or "))
	}
	return reason, append(bad, *last.Attempt)
}

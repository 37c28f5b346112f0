package sequential

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/ops/workload"
)

// bytesOfStep is how many bytes of a reply take about as long to show as one step of a search.
const bytesOfStep = 1024

// comparer compares the specification's replies with those that clients got, for the searches of one history.
// A search that is stuck must end in seconds, so a long reply is shown only once, and all but an operation's first cost steps.
type comparer struct {
	*translator
	long  map[*operation]map[uint64][]comparison // by the digest of the specification's reply
	spend func(steps int)
	// failure has a request for which the specification had no value, and the error. It is the first, or empty.
	failure string
}

// comparison says what a client would have got, in brief, and whether it did.
type comparison struct {
	reply value.Value
	shown string
	fits  bool
}

func (c *comparer) compared(op *operation, reply value.Value) comparison {
	if known := c.long[op]; known != nil {
		alike := known[reply.Digest()]
		if i := slices.IndexFunc(alike, func(k comparison) bool { return value.Equal(k.reply, reply) }); i >= 0 {
			return alike[i]
		}
	}
	shown, fits := c.compare(op.Attempt, reply)
	result := comparison{reply, workload.Brief(shown), fits}
	if len(shown) < bytesOfStep {
		return result
	}
	if c.long[op] == nil {
		c.long[op] = map[uint64][]comparison{}
	} else {
		c.spend(len(shown) / bytesOfStep)
	}
	c.long[op][reply.Digest()] = append(c.long[op][reply.Digest()], result)
	return result
}

// effects applies an operator. It tells unfit of each reply that the operator gives and the client did not get.
func (c *comparer) effects(operator *ir.Expr, state value.Value, op *operation, unfit func(string)) ([]effect, bool) {
	result, err := c.call(operator, state, op.request, op.during)
	if err != nil {
		if c.failure == "" {
			c.failure = op.String() + "\n    " + err.Error()
		}
		unfit("no value (" + err.Error() + ")")
		return nil, false
	}
	seesAll := operator == c.whole || !c.HasKeys()
	if len(outcomesOf(result)) == 0 {
		unfit("no outcome")
	}
	var effects []effect
	for _, outcome := range outcomesOf(result) {
		e := effect{state: outcome.Field("state")}
		reply := outcome.Field("reply")
		if e.state.IsNone() || reply.IsNone() && outcome.Len() > 1 {
			unfit(outcome.Brief(200) + ", and not [state |-> ..., reply |-> ...]")
			continue
		}
		e.compared = op.Outcome == workload.Answered && !reply.IsNone() && !op.seesOthers && (seesAll || !op.keyless)
		if e.compared {
			if got := c.compared(op, reply); !got.fits {
				unfit(got.shown)
				continue
			}
		}
		effects = append(effects, e)
	}
	return effects, result.Kind() != value.KindSet
}

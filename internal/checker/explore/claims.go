package explore

import (
	"instep/internal/model/eval"
)

type cachedClaim struct {
	cursor
	*claim
	formula *eval.Formula
}

// holds evaluates c in the state v or, if it has primes, on the step from w.at to v.
func (w *worker) holds(c *cachedClaim, v *vector) (bool, error) {
	if c.primed {
		return c.formula.Holds(w.at.values(), v.values())
	} else if l := c.find(v.ids); l != nil {
		return l.holds, nil
	}
	w.tracker.start(v)
	ok, err := c.formula.Holds(v.values(), nil)
	if err == nil && !c.off && !w.tracker.impure {
		c.add(v.ids, w.tracker.read, leaf{holds: ok})
	}
	return ok, err
}

// firstFalse checks claims on the successor at hand. Those that read nothing it changed are still true.
func (w *worker) firstFalse(claims []cachedClaim) (*claim, error) {
	for i := range claims {
		if c := &claims[i]; c.affectedBy(w.pending.vars) {
			if ok, err := w.holds(c, w.successor()); !ok || err != nil {
				return c.claim, err
			}
		}
	}
	return nil, nil
}

func (c *claim) affectedBy(changed varSet) bool {
	return c.reads&changed != 0 || c.reads == allVars || changed == allVars
}

func (w *worker) require(claims []cachedClaim) error {
	c, err := w.firstFalse(claims)
	if c != nil && err == nil {
		return c.failure()
	}
	return err
}

// seek notes the goals, of states or of steps, that the successor at hand meets.
func (w *worker) seek(primed bool, depth int) error {
	for i := range w.targets {
		if c := &w.targets[i]; w.reached[i] == 0 && c.primed == primed && c.affectedBy(w.pending.vars) {
			ok, err := w.holds(c, w.successor())
			if err != nil {
				return err
			} else if ok {
				w.reach(i, depth)
			}
		}
	}
	return nil
}

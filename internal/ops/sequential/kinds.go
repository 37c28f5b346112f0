package sequential

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/ops/workload"
)

// This file finds the kinds of request that were never answered. No order can show that a design is wrong about those.

const (
	// A kind is ignored if faults would do that to it less than once in ten million times,
	// and it had enoughTries. Faults come in bursts, so fewestTries do only if all other requests had no more misses.
	byChance, enoughTries, fewestTries = 1e-7, 10, 3
	// An equation that so many requests have failed, and none has met, is not going to be met by chance.
	manyFailures = 1000
	// mostNamed is how many kinds a report names.
	mostNamed = 3
)

// kind is the requests that have one trait: an outcome of a test, or a fact about a part or about the reply.
type kind struct {
	probe int // for a test, and else -1
	fact  string
	way   string // unless empty, only those for which all tests come out so
}

// everything is the kind of all requests.
var everything = kind{probe: -1}

// replyIs begins the fact that the specification gives some reply.
const replyIs = "the reply would be "

// fate is what became of a kind.
type fate struct {
	answers, misses int
	// tries counts the misses, but an outage only once: some answer must come between two tries.
	tries int
	// example is one of them, and way its way through the tests.
	example, way string
}

// Kinds is what became of the requests of some histories.
type Kinds struct {
	fates map[kind]fate
	// passed counts, by probe, the requests that passed it, and chose those that did before the state was read.
	passed, chose map[int]int
}

// NewKinds has no request.
func NewKinds() Kinds { return Kinds{map[kind]fate{}, map[int]int{}, map[int]int{}} }

// Add counts the requests of another history.
func (k Kinds) Add(more Kinds) {
	for kind, f := range more.fates {
		k.add(kind, f)
	}
	for probe := range more.passed {
		k.passed[probe] += more.passed[probe]
		k.chose[probe] += more.chose[probe]
	}
}

func (k Kinds) add(kind kind, f fate) {
	old := k.fates[kind]
	k.fates[kind] = fate{old.answers + f.answers, old.misses + f.misses, old.tries + f.tries,
		cmp.Or(old.example, f.example), cmp.Or(old.way, f.way)}
}

// classify adds a group's operations to their kinds, once the order of each key has been searched for.
// One that has no answer is taken to have met the state that its key had when it was sent.
func (t *translator) classify(keys [][]*operation, v *Verdict) {
	kindsOf := t.newClassifier(v.Kinds, wordsTaken(slices.Concat(keys...)))
	all := answersOf(slices.Concat(keys...))
	for _, op := range all {
		for _, kind := range kindsOf(op.from, op.request) {
			v.Kinds.add(kind, fate{answers: 1})
		}
	}
	type try struct {
		kind
		key, since int
	}
	counted := map[try]bool{}
	for key, ops := range keys {
		changes := slices.DeleteFunc(answersOf(ops), func(op *operation) bool { return !op.changed })
		answers := answersOf(ops)
		for _, op := range ops {
			if op.Outcome == workload.Answered || op.keyless || op.Reply == workload.NoConnection {
				continue
			}
			state := t.init
			if n := countBefore(answers, op); n > 0 {
				state = answers[n-1].to
			}
			kinds := kindsOf(state, op.request)
			v.Unowed[op.Attempt] = kinds == nil
			for _, kind := range kinds {
				this := try{kind: kind, since: countBefore(all, op)}
				if t.bySlot { // a slot is used only for a while, and a client may send one request there again and again
					this = try{kind: kind, key: key}
				} else if strings.HasPrefix(kind.fact, replyIs) { // a key may keep a rare state for as long as it is cut off
					this = try{kind, key, countBefore(changes, op)}
				}
				miss := fate{misses: 1}
				if !counted[this] && v.Kinds.fates[kind].answers == 0 {
					counted[this] = true
					miss = fate{misses: 1, tries: 1, example: op.String(), way: kinds[0].way}
				}
				v.Kinds.add(kind, miss)
			}
		}
	}
}

// answersOf lists the answers that an order explains, as they came.
func answersOf(ops []*operation) []*operation {
	ops = slices.DeleteFunc(slices.Clone(ops),
		func(op *operation) bool { return op.Outcome != workload.Answered || !op.explained })
	slices.SortStableFunc(ops, func(a, b *operation) int { return cmp.Compare(a.Return, b.Return) })
	return ops
}

// countBefore counts the answers that had come when op was sent.
func countBefore(answers []*operation, op *operation) int {
	return sort.Search(len(answers), func(i int) bool { return answers[i].Return > op.Call })
}

// newClassifier gives a function that counts the probes of a request, and lists its kinds,
// of which the first is its way. A request has none if the specification gives it no outcome.
func (t *translator) newClassifier(counts Kinds, taken map[wordAt]bool) func(state, request value.Value) []kind {
	inExamples := map[string]bool{}
	for _, example := range t.port.Examples {
		if op := t.operation(&workload.Attempt{Request: example}); op != nil {
			for _, p := range partsOf(op.request) {
				inExamples[p.fact()] = true
			}
		}
	}
	return func(state, request value.Value) (kinds []kind) {
		traced := t.trace(state, request)
		kinds = []kind{{-1, "", traced.way}}
		if traced.way != "" {
			kinds = append(kinds, everything)
		}
		for probe, passed := range []byte(traced.way) {
			if passed == 1 {
				kinds = append(kinds, kind{probe: probe})
				counts.passed[probe]++
				counts.chose[probe] += int(traced.stateless[probe])
			}
		}
		if len(traced.outcomes) == 0 {
			return nil
		}
		if outcome := traced.outcomes[0]; len(traced.outcomes) == 1 && outcome.IsFunc() && outcome.Len() > 1 {
			kinds = append(kinds, kind{-1, replyIs + outcome.Field("reply").Brief(briefly), traced.way})
		}
		for _, p := range partsOf(request) {
			fact := p.fact()
			// A specification's last arm takes every word that it does not know, and a design may drop those.
			isUnknown := t.mayBeUnknown(p, taken) && !inExamples[fact] && traced.equal(t.trace(state, p.estranged()))
			if !isUnknown {
				kinds = append(kinds, kind{-1, fact, ""}, kind{-1, fact, traced.way})
			}
		}
		return kinds
	}
}

// briefly is the most characters of a value that tell kinds apart.
const briefly = 60

// fact is what many requests may have in common with a part.
func (p part) fact() string {
	switch {
	case p.IsFunc() && p.IsRecord():
		return fmt.Sprintf("DOMAIN %s = %s", p.path, new(value.Arena).Domain(p.Value).Brief(briefly))
	case p.isCollection() || p.isWord() && workload.IsMadeUp(p.Text()):
		return fmt.Sprintf("%s has size %d", p.path, p.Len())
	}
	return p.path + " = " + p.Brief(briefly)
}

// isIgnored reports whether a kind never got an answer, and faults do not explain that. They are taken to strike
// it as often as all other requests, or as those that go its way, if that is more often.
func (k Kinds) isIgnored(f fate) bool {
	if f.answers > 0 || f.tries < max(fewestTries, min(enoughTries, k.fates[everything].misses-f.misses)) {
		return false
	}
	loss := 0.0
	for _, others := range []fate{k.fates[everything], k.fates[kind{-1, "", f.way}]} {
		if misses := max(0, others.misses-f.misses); others.answers > 0 {
			loss = max(loss, float64(misses)/float64(misses+others.answers))
		}
	}
	return math.Pow(loss, float64(f.tries)) <= byChance
}

// Unanswered names some kinds that the design ignored.
// mayDisable excuses declared commands, which someone else may have kept refused.
func (s *Specification) Unanswered(kinds Kinds, mayDisable bool) (lacks []string) {
	if mayDisable && s.port.TakesCommands() {
		return nil
	}
	fates := kinds.fates
	missed := slices.DeleteFunc(slices.Collect(maps.Keys(fates)),
		func(k kind) bool { return !kinds.isIgnored(fates[k]) })
	// The widest kind comes first, and of two as wide the one that is easier to name.
	slices.SortFunc(missed, func(a, b kind) int {
		return cmp.Or(fates[b].tries-fates[a].tries, strings.Compare(a.way, b.way), b.probe-a.probe,
			strings.Compare(a.fact, b.fact))
	})
	var shown []string
	for _, k := range missed {
		if f := fates[k]; shown == nil || k.way == "" && len(shown) < mostNamed && !slices.Contains(shown, f.example) {
			shown = append(shown, f.example)
			lacks = append(lacks, fmt.Sprintf("a request for which %s was never answered, in %d tries such as\n  %s",
				s.describe(k), f.tries, f.example))
		}
	}
	if lacks != nil {
		lacks = append(lacks, "If the design is right to drop these, let the specification give them no outcome: {}")
	}
	return lacks
}

func (s *Specification) describe(k kind) string {
	switch {
	case k.probe >= 0:
		return fmt.Sprintf("the test at %s is %v", s.tests[k.probe/2].Pos, value.Bool(k.probe%2 == 1))
	case k.way != "":
		return strings.TrimPrefix(k.fact+" and the specification goes as it does for the one below", " and ")
	}
	return cmp.Or(k.fact, "the specification has an outcome")
}

// Unmet names the equations about a JSON request alone that no request met. What lies behind one was not even sent.
// A gateway may keep a declared command from ever meeting one.
func (s *Specification) Unmet(kinds Kinds) (lacks []string) {
	for i, test := range s.tests {
		met, failed := 2*i+1, 2*i
		if test.Op == ir.OpNe {
			met, failed = failed, met
		}
		if (test.Op == ir.OpEq || test.Op == ir.OpNe) && !s.port.TakesCommands() &&
			kinds.passed[met]+s.surveyed.passed[met] == 0 &&
			kinds.chose[failed]+s.surveyed.chose[failed] >= manyFailures {
			lacks = append(lacks, fmt.Sprintf("%s: no request made the two sides of this test equal", test.Pos))
		}
	}
	return lacks
}

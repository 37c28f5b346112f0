package sequential

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"instep/internal/front/value"
	"instep/internal/ops/workload"
)

// This file finds the kinds of request that a design never answers. No order can show that such a design is wrong.

const (
	// A kind is left unanswered if faults would do that to it less than once in a million times,
	// and it had at least fewestTries.
	byChance, fewestTries = 1e-6, 10
	// mostNamed is how many such kinds a report names.
	mostNamed = 3
)

// kind is the requests that have one trait: an outcome of a test, or a value that the specification tells from others.
type kind struct {
	probe       int    // for a test, and else -1
	path, value string // for a value
	way         string // unless empty, only those for which all tests come out so
}

// fate is what became of a kind.
type fate struct {
	answered bool
	// tries counts those without an answer. An outage counts once: some answer must come between two tries.
	tries   int
	example string
}

// Kinds is what became of the requests of some histories.
type Kinds map[kind]fate

// Add counts those of another history.
func (k Kinds) Add(more Kinds) {
	for kind, f := range more {
		old := k[kind]
		k[kind] = fate{old.answered || f.answered, old.tries + f.tries, cmp.Or(old.example, f.example)}
	}
}

// sort adds a group's operations to their kinds, once their orders have been searched for.
// One that has no answer is taken to have met the state of its key when it was sent.
func (t *translator) sort(parts [][]*operation, v *Verdict) {
	kinds := v.Kinds
	kindsOf := t.newSorter(kinds)
	all := answersOf(slices.Concat(parts...))
	for _, op := range all {
		for _, kind := range kindsOf(op.from, op) {
			kinds[kind] = fate{answered: true}
		}
	}
	type try struct {
		kind
		earlierAnswers int
	}
	counted := map[try]bool{}
	for _, part := range parts {
		answers := answersOf(part)
		for _, op := range part {
			if op.Outcome == workload.Answered || op.keyless {
				continue
			}
			state := t.init
			if n := countBefore(answers, op); n > 0 {
				state = answers[n-1].to
			}
			own := kindsOf(state, op)
			if own == nil {
				v.Unowed[op.Attempt] = true
			}
			for _, kind := range own {
				if try := (try{kind, countBefore(all, op)}); !counted[try] && !kinds[kind].answered {
					counted[try] = true
					kinds.Add(Kinds{kind: {tries: 1, example: op.String()}})
				}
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

// newSorter gives a function that lists the kinds of an operation in a state. It may leave out those that are known
// to be answered. A request has none if the specification promises nothing for it.
func (t *translator) newSorter(known Kinds) func(state value.Value, op *operation) []kind {
	evaluate := t.newTracer()
	// The design's own examples are meant to be answered, whatever the specification makes of their values.
	meant := map[kind]bool{}
	for _, example := range t.port.Examples {
		if op := t.operation(&workload.Attempt{Request: example}); op != nil {
			for _, s := range scalarsOf(op.request) {
				meant[s.kind("")] = true
			}
		}
	}
	return func(state value.Value, op *operation) (kinds []kind) {
		traced := evaluate(state, op.request)
		if !slices.ContainsFunc(traced.outcomes, func(outcome value.Value) bool {
			return outcome.IsFunc() && (outcome.Len() > 1 || !value.Equal(outcome.Field("state"), state))
		}) {
			return nil
		}
		differs := func(request value.Value) bool { return !traced.equal(evaluate(state, request)) }
		kinds = []kind{{probe: -1, way: traced.way}}
		for probe, passed := range []byte(traced.way) {
			if passed == 1 {
				kinds = append(kinds, kind{probe: probe})
			}
		}
		for _, s := range scalarsOf(op.request) {
			if s.Kind() == value.KindString && workload.IsMadeUp(s.Text()) || known[s.kind(traced.way)].answered {
				continue
			}
			if s.Kind() == value.KindBool || meant[s.kind("")] || slices.ContainsFunc(s.estranged(), differs) {
				kinds = append(kinds, s.kind(""), s.kind(traced.way))
			}
		}
		return kinds
	}
}

func (s scalar) kind(way string) kind {
	return kind{probe: -1, path: s.path, value: s.Brief(40), way: way}
}

// Unanswered names some kinds that never got an answer, although this share of all requests did.
func (s *Specification) Unanswered(kinds Kinds, share float64) (lacks []string) {
	missed := slices.DeleteFunc(slices.Collect(maps.Keys(kinds)), func(k kind) bool {
		f := kinds[k]
		return f.answered || f.tries < fewestTries || math.Pow(1-share, float64(f.tries)) > byChance
	})
	// The widest kind comes first, and of two as wide the one that is easier to name.
	slices.SortFunc(missed, func(a, b kind) int {
		return cmp.Or(kinds[b].tries-kinds[a].tries, strings.Compare(a.way, b.way), b.probe-a.probe,
			strings.Compare(a.path, b.path), strings.Compare(a.value, b.value))
	})
	var shown []string
	for _, k := range missed {
		if f := kinds[k]; len(shown) < mostNamed && !slices.Contains(shown, f.example) {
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
	var traits []string
	if k.path != "" {
		traits = append(traits, k.path+" = "+k.value)
	}
	for probe := range 2 * len(s.tests) {
		if probe == k.probe || k.way != "" && k.way[probe] == 1 {
			traits = append(traits, fmt.Sprintf("the test at %s is %v", s.tests[probe/2], value.Bool(probe%2 == 1)))
		}
	}
	return cmp.Or(strings.Join(traits, " and "), s.Name+" has an outcome")
}

package sequential

import (
	"maps"
	"math/rand/v2"
	"slices"

	"instep/internal/front/value"
	"instep/internal/ops/workload"
	"instep/runtime/schema"
)

// This file finds the values that select something in a specification, so that clients send them.

// A survey draws up to surveyRequests, and ends after surveyTrials evaluations.
// Of a constant with more than constantItems, such as a range, it takes only the first and the last.
const surveyRequests, surveyTrials, constantItems = 200, 100_000, 256

// Survey tries each of the specification's constants in each place of some JSON requests. It adds to d those
// that the specification treats unlike a value that means nothing, even if the port does not take them.
func (s *Specification) Survey(d *workload.Description) {
	s.mentioned = maps.Clone(d.Words)
	t, err := s.newTranslator()
	if err != nil || s.port.TakesCommands() { // Judge gives the error
		return
	}
	constants := s.scalarConstants()
	random := rand.New(rand.NewPCG(1, 1))
	d.Codes = map[string][]int64{}
	state := s.init
	for drawn, trials := 0, 0; drawn < surveyRequests && trials < surveyTrials; drawn++ {
		op := t.operation(&workload.Attempt{Request: []string{d.Sample(s.nth, random)}})
		if op == nil {
			continue
		}
		symbols := len(d.Symbols)
		for _, place := range partsOf(op.request) {
			if !place.IsInt() && !place.isWord() {
				continue
			}
			strange := t.trace(state, place.estranged())
			for _, c := range constants {
				if c.IsInt() != place.IsInt() {
					continue
				}
				trials++
				tried := t.trace(state, place.replace(c))
				isUsual := c.IsInt() && c.Int() >= 0 && c.Int() <= 4 // drawn often anyway
				if len(tried.outcomes) > 0 && (len(strange.outcomes) == 0 || tried.way != strange.way && !isUsual) {
					addSelector(d, place.field, c)
				}
			}
		}
		if len(d.Symbols) > symbols {
			s.schema.Symbols = d.Symbols
			t, _ = s.newTranslator() // it had no error before
		}
		if outcomes := t.trace(state, op.request).outcomes; len(outcomes) > 0 && outcomes[0].IsFunc() {
			state = outcomes[0].Field("state")
		}
	}
	// A short run has too few requests to show that the draws cannot meet an equation.
	s.surveyed = NewKinds()
	kindsOf := t.newClassifier(s.surveyed, nil)
	for range 5 * manyFailures {
		if op := t.operation(&workload.Attempt{Request: []string{d.Sample(s.nth, random)}}); op != nil {
			kindsOf(state, op.request)
		}
	}
}

func addSelector(d *workload.Description, field string, v value.Value) {
	if v.IsInt() {
		d.Codes[field] = including(d.Codes[field], v.Int())
		return
	}
	d.Words[field] = including(d.Words[field], v.Text())
	d.Symbols = including(d.Symbols, schema.Literal{Text: v.Text(), Model: v.Kind() == value.KindModel})
}

func including[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(slices.Clip(list), item)
}

// scalarConstants lists the strings in the first state and in the constants of `apply`, and their integers with
// both neighbours.
func (s *Specification) scalarConstants() []value.Value {
	var found []value.Value
	var gather func(v value.Value)
	gather = func(v value.Value) {
		switch {
		case v.Kind() == value.KindString || v.Kind() == value.KindModel:
			found = append(found, v)
		case v.IsInt() && -workload.MaxModest <= v.Int() && v.Int() <= workload.MaxModest:
			found = append(found, value.Int(v.Int()-1), v, value.Int(v.Int()+1))
		case v.IsFunc() || v.Kind() == value.KindSet:
			for i, item := range v.Items() {
				if v.Len() > constantItems && i > 0 && i < v.Len()-1 {
					continue
				}
				if gather(item); v.IsFunc() {
					gather(v.Key(i))
				}
			}
		}
	}
	gather(s.init)
	machine := s.program.Machine()
	for _, e := range s.constants {
		if v, err := machine.Const(e); err == nil { // a set may be infinite
			gather(v)
		}
	}
	return value.Set(found...).Items()
}

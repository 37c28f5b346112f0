package migrate

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/runtime/schema"
)

// Made runs the rules of a route, which h owns, on a node's stored variables. It gives the variables that they make.
// A rule that reads a variable which the node lacks is for another kind of node.
func (h *History) Made(route schema.Route, stored map[string]value.Value) (map[string]value.Value, error) {
	machine := eval.New(h.loaded.Design).Machine()
	now := maps.Clone(stored)
	made := map[string]value.Value{}
	for _, stage := range route.Stages {
		for _, rule := range stage.Rules {
			var keys, items []value.Value
			for _, name := range rule.Reads {
				keys = append(keys, value.Symbol(name))
				items = append(items, now[name])
			}
			if slices.ContainsFunc(rule.Reads, func(name string) bool {
				_, has := now[name]
				return !has
			}) {
				continue
			} else if rule.Number >= len(h.Rules) {
				return nil, fmt.Errorf("the design lacks the rule of migration %s for %s", stage.Name, rule.Var)
			}
			def := h.Rules[rule.Number]
			v, err := machine.Formula(eval.Term{Expr: def.Body}.Bind(def.Params[0], value.Func(keys, items))).Value(nil, nil)
			if err != nil {
				return nil, err
			}
			made[rule.Var] = value.Keep(v)
		}
		maps.Copy(now, made)
	}
	return made, nil
}

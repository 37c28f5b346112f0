package build

import (
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// Evaluate gives the value of constant TLA+ text in a design as it is deployed. The design may be an earlier release's.
func Evaluate(o Options, text string) (value.Value, error) {
	loaded, err := o.openBuilt()
	if err != nil {
		return value.None, err
	}
	e, err := loaded.Expr("the tool's query", text)
	if err != nil {
		return value.None, err
	}
	v, err := eval.New(loaded.Design).Machine().Const(e)
	return value.Keep(v), err
}

// openBuilt loads a design that has been compiled, perhaps by a release that refused less.
func (o Options) openBuilt() (*lower.Loaded, error) {
	production := o.production()
	production.Vet = false
	return lower.Open(production)
}

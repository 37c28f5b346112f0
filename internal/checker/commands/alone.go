package commands

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/front/diag"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
)

// statesAlone bounds the search of a machine without its library.
const statesAlone = 2000

// failureAlone is failure for a library that has a model of the machine alone. That reaches longer runs of commands than one of nodes does.
func (t trial) failureAlone(ctx context.Context) (*diag.Error, error) {
	p := t.Project
	var requests []string
	for _, e := range t.examples {
		requests = append(requests, e.body.String())
	}
	module := p.Path(p.Sample.Trial)
	source := p.Source(module, p.ConfigOf(module), t.Lib)
	source.Constants = map[string]string{"Declared": "{" + strings.Join(requests, ", ") + "}"}
	maps.Copy(source.Constants, p.MachineConstants())
	model, err := lower.Load(source)
	if err != nil {
		return nil, err
	}
	for _, d := range model.Defs {
		if d.Name == "Forms" {
			d.Body = eval.Literal(t.forms())
		}
	}
	result, err := check.Explore(ctx, model, project.Check{}, explore.Options{NoTrace: true, Workers: 1, MaxStates: statesAlone})
	if err != nil || ctx.Err() != nil {
		return nil, cmp.Or(err, context.Cause(ctx))
	}
	return cmp.Or(result.Errors...), nil
}

// forms is the set of the examples, each with what its declaration says of it.
func (t trial) forms() value.Value {
	fields := []value.Value{value.String("groups"), value.String("name"), value.String("request")}
	var forms []value.Value
	for _, e := range t.examples {
		forms = append(forms, value.Func(fields, []value.Value{value.String(e.groups), value.String(strings.ToUpper(e.words[0])), e.body}))
	}
	return value.Set(forms...)
}

// needed leaves out the examples that a failure does not need. That takes many trials, so it is for quick ones.
func (t trial) needed(ctx context.Context) []example {
	for size := len(t.examples) / 2; size > 0; size /= 2 {
		for end := len(t.examples); end >= size; end -= size {
			fewer := t
			fewer.examples = slices.Concat(t.examples[:end-size], t.examples[end:])
			if failed, _ := fewer.failure(ctx); failed != nil {
				t = fewer
			}
		}
	}
	return t.examples
}

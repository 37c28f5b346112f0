package subject

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"

	"instep/gateway/jsonport"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/internal/ops/workload"
	"instep/internal/trace/verify"
	"instep/runtime/node"
	"instep/runtime/schema"
)

// This file finds requests that are known to mean something to a design. Random values seldom pass a test of validity.

// A model is walked for walkSteps, beginning again after walkDepth.
// Each step chooses among the first walkWidth successors.
const walkSteps, walkDepth, walkWidth = 1500, 60, 256

// addExamples gives each port the requests that the settings supply or else, for JSON, those that
// the model's clients send.
func (s *Subject) addExamples() (err error) {
	for i := range s.Description.Ports {
		p := &s.Description.Ports[i]
		switch text := s.Project.Resources[p.Name].Requests; {
		case !p.IsServed():
		case text != "":
			p.Examples, err = s.supplied(p, text)
		case !p.TakesCommands() && s.Built.Schema.Resources[p.Index].Kind == node.KindPort:
			p.Examples = s.modelled(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// supplied evaluates the setting `requests`.
func (s *Subject) supplied(p *workload.Port, text string) (examples [][]string, err error) {
	setting := "resource." + p.Name + ".requests"
	file := diag.Pos{File: filepath.Join(s.Project.Dir, project.FileName)}
	loaded, err := lower.Open(s.production)
	if err != nil {
		return nil, err
	}
	e, err := loaded.Expr(setting, text)
	if err != nil {
		return nil, err
	}
	program := eval.New(loaded.Design)
	if !program.IsConstant(e) {
		return nil, diag.Errorf(file, "%s may use only constants", setting)
	}
	set, err := program.Machine().Const(e)
	if err != nil {
		return nil, err
	} else if set.Kind() != value.KindSet || set.Len() == 0 {
		return nil, diag.Errorf(file, "%s is %s, and must be a set of requests that is not empty", setting,
			set.Brief(80))
	}
	for _, request := range set.Items() {
		example, fits := s.example(p, request)
		if !fits && p.TakesCommands() {
			return nil, diag.Errorf(file, "%s has %s, which is no sequence of strings and integers", setting,
				request.Brief(200))
		} else if !fits {
			return nil, diag.Errorf(file, "%s has %s, which is not of the port's type", setting, request.Brief(200))
		} else if p.TakesCommands() {
			if err := p.CheckCommand(example); err != nil {
				return nil, diag.Errorf(file, "in %s, %v", setting, err)
			}
		}
		examples = append(examples, example)
	}
	return examples, nil
}

// example gives what a client sends for a value: the words of a command, or JSON.
func (s *Subject) example(p *workload.Port, request value.Value) (words []string, fits bool) {
	if !p.TakesCommands() {
		body, fits := verify.NewBodies(s.Built.Schema, p.Read).Body(request)
		if !fits {
			return nil, false
		}
		text := jsonport.Decode(s.Built.Schema, p.Read, body)
		_, refusal := jsonport.Encode(s.Built.Schema, p.Read, text) // no client can send a model value as a Str
		return []string{string(text)}, refusal == nil
	} else if request.Kind() != value.KindSeq {
		return nil, false
	}
	for _, word := range request.Items() {
		switch word.Kind() {
		case value.KindInt:
			words = append(words, word.String())
		case value.KindString:
			words = append(words, word.Text())
		default:
			return nil, false
		}
	}
	return words, words != nil
}

// modelled lists the requests that wait at a port in random walks of the models, as far as they fit its type.
// A string that the nodes do not know is taken for a name, so that each run of clients has its own.
func (s *Subject) modelled(p *workload.Port) (examples [][]string) {
	models, _ := s.models() // clients can do without, and Claims gives the error
	known := map[string]bool{"": true}
	eachExpression(s.compiledProcesses(), func(e *ir.Expr) { known[e.Str] = true })
	named := func(v value.Value) value.Value {
		if v.Kind() != value.KindString && v.Kind() != value.KindModel || known[v.Text()] ||
			slices.ContainsFunc(s.Built.Schema.Symbols, func(l schema.Literal) bool { return l.Text == v.Text() }) {
			return v
		} else if _, err := strconv.ParseInt(v.Text(), 10, 64); err == nil {
			return v
		}
		return value.String(workload.NameMark + v.Text())
	}
	var requests []value.Value
	for _, model := range models {
		port := slices.IndexFunc(model.Vars, func(v *ir.Var) bool { return v.Name == p.Name })
		if port < 0 || model.Model.Next == nil {
			continue
		}
		walk(model, func(state eval.State) { requests = appendWaiting(requests, state[model.Vars[port].Index]) })
	}
	for _, request := range value.Set(requests...).Items() {
		if example, fits := s.example(p, renamed(request, named)); fits {
			examples = append(examples, example)
		}
	}
	return examples
}

// renamed replaces the scalars in a value, but for the names of fields.
func renamed(v value.Value, to func(value.Value) value.Value) value.Value {
	if !v.IsFunc() && v.Kind() != value.KindSet {
		return to(v)
	}
	var keys, items []value.Value
	for i, item := range v.Items() {
		items = append(items, renamed(item, to))
		if v.IsFunc() {
			keys = append(keys, v.Key(i))
		}
	}
	if v.IsFunc() {
		return value.Func(keys, items)
	}
	return value.Set(items...)
}

// appendWaiting adds the bodies of the requests that wait in the model of a port, or in a function of those.
func appendWaiting(bodies []value.Value, ports value.Value) []value.Value {
	if waiting := ports.Field("requests"); waiting.Kind() == value.KindSet {
		for _, r := range waiting.Items() {
			body := r.Field("body")
			if !body.IsNone() &&
				!slices.ContainsFunc(bodies, func(b value.Value) bool { return value.Equal(b, body) }) {
				bodies = append(bodies, body)
			}
		}
	} else if ports.IsFunc() {
		for _, port := range ports.Items() {
			bodies = appendWaiting(bodies, port)
		}
	}
	return bodies
}

// walk visits the states of some random behaviours, and their successors. They are the same each time.
// An error in the model only ends a behaviour, since it is for check to report.
func walk(model *ir.Design, visit func(eval.State)) {
	machine := eval.New(model).Machine()
	next := machine.Action(eval.Term{Expr: model.Model.Next})
	random := rand.New(rand.NewPCG(1, 1))
	var state eval.State
	for step := range walkSteps {
		var choices []eval.State
		offer := func(s eval.State) bool {
			choices = append(choices, s.Clone())
			visit(choices[len(choices)-1])
			return len(choices) < walkWidth
		}
		if state == nil || step%walkDepth == 0 {
			_ = machine.Init(offer)
		} else {
			_ = next.Successors(state, offer)
		}
		state = nil
		if choices != nil {
			state = choices[random.IntN(len(choices))]
		}
	}
}

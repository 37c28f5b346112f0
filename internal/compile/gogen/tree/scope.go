package tree

import (
	"go/token"
	"go/types"
	"path"
	"slices"
	"strconv"
)

// scope names the variables of one declaration. A variable's name depends only on
// those around it, so an edit in one block renames nothing in another.
type scope struct {
	globals       map[string]bool // the package's and Go's names that the declaration uses
	read, written map[*variable]bool
	names         map[*variable]string
	visible       []string
}

// survey notes what e uses, before it is printed.
func (sc *scope) survey(e *Expr) {
	switch {
	case e == nil:
		return
	case e.kind == global && e.path != "":
		sc.globals[path.Base(e.path)] = true
	case e.kind == global:
		sc.globals[e.text] = true
	case e.kind == local:
		sc.read[e.variable] = true
	case e.kind == closure:
		f := e.function
		for _, p := range slices.Concat(f.Params, f.Results) {
			sc.survey(p.Type)
		}
		sc.surveyBlock(f.Body)
	}
	for _, arg := range e.args {
		sc.survey(arg)
	}
}

func (sc *scope) surveyBlock(block Block) {
	for _, s := range block {
		if s == nil {
			continue
		}
		for _, target := range s.targets {
			if target.kind != local {
				sc.survey(target)
			} else if s.kind == assignment && s.op != token.DEFINE {
				sc.written[target.variable] = true
			}
		}
		for _, value := range s.values {
			sc.survey(value)
		}
		sc.surveyBlock(slices.Concat(Block{s.init, s.post}, s.body, s.otherwise))
	}
}

// idle reports whether nothing reads or assigns a variable, so that it need not be declared.
func (sc *scope) idle(v *Expr) bool {
	return v.kind != local || !sc.read[v.variable] && !sc.written[v.variable]
}

// declare gives a variable a name, which is taken until its block ends.
func (sc *scope) declare(v *Expr) string {
	hint := v.variable.hint
	if token.IsKeyword(hint) || types.Universe.Lookup(hint) != nil {
		hint += "_"
	}
	name := hint
	for i := 2; sc.globals[name] || slices.Contains(sc.visible, name); i++ {
		name = hint + strconv.Itoa(i)
	}
	sc.names[v.variable] = name
	sc.visible = append(sc.visible, name)
	return name
}

// within runs print in a block of its own.
func (sc *scope) within(print func()) {
	outer := len(sc.visible)
	print()
	sc.visible = sc.visible[:outer]
}

package types

import (
	"slices"
	"strconv"
	"strings"

	"instep/internal/front/ir"
)

// This file finds the containers in a node's variables that can grow.

// anyKey is the step of a path into a container. The other steps are a dot and a field's name, or an item's number.
const anyKey = "[_]"

// growth is a container that is about as large as one in a variable.
type growth struct {
	name string // of the one in the variable, such as ledger.holds
	at   string // its path in the value at hand
}

// size lists the containers in a value that grow with the node's state.
type size []growth

// whole keeps what the value's own number of entries grows with.
func (z size) whole() size {
	return slices.DeleteFunc(slices.Clone(z), func(g growth) bool { return g.at != "" })
}

// part is the size of what lies one step into the value.
func (z size) part(step string) (inner size) {
	for _, g := range z {
		if rest, found := strings.CutPrefix(g.at, step); found && (rest == "" || rest[0] == '.' || rest[0] == '[') {
			inner = append(inner, growth{g.name, rest})
		}
	}
	return inner
}

// under is the size of a value that has this one at a path.
func (z size) under(path string) (outer size) {
	const maxPath = 200 // a recursion can nest a value without end
	for _, g := range z {
		if len(g.at) < maxPath {
			outer = append(outer, growth{g.name, path + g.at})
		}
	}
	return outer
}

// and is the size of a value that is either of two, or both together.
func (z size) and(other size) size {
	z = slices.Clip(z)
	for _, g := range other {
		if !slices.Contains(z, g) {
			z = append(z, g)
		}
	}
	return z
}

// step is the step of a path to item i of a value of type t.
func (t *Type) step(i int) string {
	switch t.Kind {
	case Record:
		return "." + t.Names[i]
	case Tuple:
		return "." + strconv.Itoa(i+1)
	}
	return anyKey
}

func (k Key) step() string { return k.View.step(item(k.View, k.Key)) }

// isUnbounded reports whether t is a container that can have any number of entries.
func (t *Type) isUnbounded() bool {
	isFew := func(key *Type) bool { return key.Small || key.Kind <= Bool || key.Kind == Symbol }
	switch t.Kind {
	case Seq, Log, Boxed:
		return true
	case Set:
		return !isFew(t.Elem)
	case Func:
		return !isFew(t.Key)
	}
	return false
}

// isOpenEnded reports whether t is unbounded, or has a part that is.
func (t *Type) isOpenEnded() bool {
	return t.isUnbounded() || slices.ContainsFunc(t.Parts(), (*Type).isOpenEnded)
}

// growths has the size of each variable.
type growths map[*Var]size

// learn notes what an assignment may make large.
func (all growths) learn(stmt *Stmt) {
	if stmt.Kind != Assign {
		return
	}
	ed := stmt.Edit
	path := ""
	for _, k := range ed.Path {
		if k.step() == anyKey {
			all.add(stmt.Var, path, k.View) // it may be large from the start
		}
		path += k.step()
	}
	switch ed.Op {
	case ir.EditPut:
		all.add(stmt.Var, path, ed.View)
		if value := ed.Args[len(ed.Args)-1]; mentionsVar(value, func(v *Var) bool { return v == stmt.Var }) {
			all.add(stmt.Var, path+anyKey, value.Type)
		}
	case ir.EditMerge, ir.EditAppend, ir.EditConcat, ir.EditUnion, ir.EditLogAppend, ir.EditLogConcat:
		all.add(stmt.Var, path, ed.View)
	case ir.EditSet:
		// It may be a copy of another, or be built from its old value.
		if mentionsVar(ed.Args[0], func(v *Var) bool { return v.Type.isOpenEnded() }) {
			all.add(stmt.Var, path, ed.View)
		}
	}
}

func mentionsVar(e *Expr, matches func(*Var) bool) (found bool) {
	Walk(func(e *Expr) { found = found || e.Op == ir.OpVar && matches(e.Var) }, e)
	return found
}

// add says that the outermost containers at a path of a variable can grow.
func (all growths) add(v *Var, path string, t *Type) {
	switch t.Kind {
	case Record, Tuple:
		for i, part := range t.Items {
			all.add(v, path+t.step(i), part)
		}
	case Optional, Union:
		for _, part := range t.Parts() {
			all.add(v, path, part)
		}
	}
	if t.isUnbounded() {
		all[v] = all[v].and(size{{v.Short + path, path}})
	}
}

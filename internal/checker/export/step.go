package export

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
)

// A step's statements run in order, so each assignment binds a new name for
// its variable, and the step ends by priming each variable with its last name.
// Where several paths meet, what follows becomes a LET operator whose
// parameters are the variables that those paths assign, so no text is repeated.

// exits says how to go on from a list of statements.
type exits struct {
	next  func(*scope) block
	yield func(s *scope, value string) block
}

// step names the action of s.
func (w *writer) step(s *ir.Step) string {
	if name, ok := w.steps[s]; ok {
		return name
	}
	var in *scope
	var params []string
	if s.Process.IDs != nil {
		self := w.bind("self")
		defer w.release(self)
		in = in.with(meaning{bound: s.Process.Self}, self).with(meaning{self: true}, self)
		params = []string{self}
	}
	body := w.stmts(s.Body, in, exits{next: func(in *scope) block { return w.finish(in, "") }})
	if pc := w.d.PC; pc != nil {
		body = conjunction(block{w.vars[pc.Index] + own(in) + " = " + quote(s.Label)}, body)
	}
	name := w.global(s.Label)
	w.steps[s] = name
	fmt.Fprintf(&w.out, "\\* Step %s of %s\n", identifier(s.Label), identifier(s.Process.Name))
	w.define(applied(name, params), body)
	return name
}

// finish ends a path at label, or where it is if label is empty.
func (w *writer) finish(s *scope, label string) block {
	var out block
	var same []string
	for i, v := range w.d.Vars {
		value := w.variable(v, s)
		if v == w.d.PC && label != "" {
			value = replaced(value, own(s), quote(label))
		}
		if value == w.vars[i] {
			same = append(same, value)
		} else {
			out = append(out, `/\ `+w.vars[i]+"' = "+value)
		}
	}
	if len(same) > 0 {
		out = append(out, `/\ UNCHANGED `+tuple(same))
	}
	return out
}

// replaced gives whole with value at path.
func replaced(whole, path, value string) string {
	if path == "" {
		return value
	}
	return fmt.Sprintf("[%s EXCEPT !%s = %s]", whole, path, value)
}

func (w *writer) stmts(list []ir.Stmt, s *scope, x exits) block {
	if len(list) == 0 {
		return x.next(s)
	}
	rest := func(s *scope) block { return w.stmts(list[1:], s, x) }
	// binding writes a head around a new name, and the rest below it.
	binding := func(m meaning, want, format, value string) block {
		inner := w.enter(s, m, want)
		defer w.leave(inner, s)
		return under(fmt.Sprintf(format, inner.name, value), rest(inner))
	}
	switch st := list[0].(type) {
	case *ir.Await:
		return conjunction(block{w.guard(st.Cond, s)}, rest(s))
	case *ir.Assert:
		return conjunction(block{applied("Assert", []string{w.expr(st.Cond, s), quote("assertion at " + st.Pos.String())})}, rest(s))
	case *ir.Print:
		return conjunction(block{"PrintT(" + w.expr(st.Value, s) + ")"}, rest(s))
	case *ir.Let:
		return binding(meaning{bound: st.Name}, st.Name.Name, "LET %s == %s IN", w.expr(st.Value, s))
	case *ir.Choose:
		return binding(meaning{bound: st.Name}, st.Name.Name, `\E %s \in %s :`, w.expr(st.Set, s))
	case *ir.Assign:
		path := ""
		if st.Own {
			path = own(s)
		}
		for _, key := range w.exprs(st.Path, s) {
			path += "[" + key + "]"
		}
		// TLC evaluates a LET at each use, and a set of one element only once.
		return binding(meaning{v: st.Var}, st.Var.Name, `\E %s \in {%s} :`, replaced(w.variable(st.Var, s), path, w.expr(st.Value, s)))
	case *ir.For:
		return w.loop(st, s, rest)
	case *ir.Goto:
		return w.finish(s, st.Label)
	case *ir.Yield:
		return x.yield(s, w.expr(st.Value, s))
	case *ir.Read:
		return w.join(st, st.Into, s, rest, func(yield func(*scope, string) block) block {
			return w.stmts(st.Model, s, exits{next: func(*scope) block { return block{"FALSE"} }, yield: yield})
		})
	case *ir.If, *ir.Either, *ir.Write:
		if len(list) == 1 {
			return w.compound(st, s, x)
		}
		return w.join(st, nil, s, rest, func(goOn func(*scope, string) block) block {
			return w.compound(st, s, exits{next: func(s *scope) block { return goOn(s, "") }, yield: x.yield})
		})
	}
	return rest(s) // a Cut
}

// guard keeps TLC from reading a condition's disjunctions as choices, which it would not cut short.
func (w *writer) guard(cond *ir.Expr, s *scope) string {
	if cond.Op >= ir.OpEq && cond.Op <= ir.OpGe || cond.Op == ir.OpNot {
		return w.expr(cond, s)
	}
	return w.expr(cond, s) + " = TRUE"
}

func (w *writer) compound(st ir.Stmt, s *scope, x exits) block {
	switch st := st.(type) {
	case *ir.If:
		return slices.Concat(block{"IF " + w.expr(st.Cond, s)},
			under("THEN", w.stmts(st.Then, s, x)), under("ELSE", w.stmts(st.Else, s, x)))
	case *ir.Either:
		var out block
		for _, b := range st.Branches {
			out = append(out, w.stmts(b.Body, s, x).after(`\/ `)...)
		}
		return out
	}
	write := st.(*ir.Write)
	inner := w.enter(s, meaning{bound: write.Arg}, "value")
	defer w.leave(inner, s)
	return under("LET "+inner.name+" == "+w.expr(write.Value, s)+" IN", w.stmts(write.Model, inner, x))
}

// join writes st, by calling body, and then rest. into is the name that st binds for rest, if any.
func (w *writer) join(st ir.Stmt, into *ir.Bound, s *scope, rest func(*scope) block, body func(goOn func(*scope, string) block) block) block {
	var assigned []*ir.Var
	if branches := scan([]ir.Stmt{st}, &assigned); !branches {
		return body(func(s *scope, value string) block {
			if into == nil {
				return rest(s)
			}
			inner := w.enter(s, meaning{bound: into}, into.Name)
			defer w.leave(inner, s)
			return under("LET "+inner.name+" == "+value+" IN", rest(inner))
		})
	}
	name := w.bind("Rest")
	defer w.release(name)
	inner := s
	var params []string
	for _, v := range assigned {
		inner = w.enter(inner, meaning{v: v}, v.Name)
		params = append(params, inner.name)
	}
	if into != nil {
		inner = w.enter(inner, meaning{bound: into}, into.Name)
		params = append(params, inner.name)
	}
	head := under("LET "+applied(name, params)+" ==", rest(inner).after("    "))
	w.leave(inner, s)
	return append(head, body(func(s *scope, value string) block {
		var args []string
		for _, v := range assigned {
			args = append(args, w.variable(v, s))
		}
		if into != nil {
			args = append(args, value)
		}
		return block{applied(name, args)}
	}).after("IN  ")...)
}

// loop writes a For as a recursive operator, whose parameters are the counter and the variables that the body assigns.
func (w *writer) loop(st *ir.For, s *scope, rest func(*scope) block) block {
	var assigned []*ir.Var
	scan(st.Body, &assigned)
	name := w.bind("Loop")
	defer w.release(name)
	again := func(in *scope, counter string) block {
		args := []string{counter}
		for _, v := range assigned {
			args = append(args, w.variable(v, in))
		}
		return block{applied(name, args)}
	}
	first := again(s, w.expr(st.From, s))
	last := w.expr(st.To, s)

	inner := w.enter(s, meaning{bound: st.Name}, st.Name.Name)
	params := []string{inner.name}
	for _, v := range assigned {
		inner = w.enter(inner, meaning{v: v}, v.Name)
		params = append(params, inner.name)
	}
	defer w.leave(inner, s)
	round := w.stmts(st.Body, inner, exits{next: func(in *scope) block { return again(in, params[0]+" + 1") }})
	body := slices.Concat(block{"IF " + params[0] + " > (" + last + ")"}, under("THEN", rest(inner)), under("ELSE", round))
	return slices.Concat(
		block{"LET RECURSIVE " + applied(name, slices.Repeat([]string{"_"}, len(params)))},
		under(applied(name, params)+" ==", body).after("    "),
		first.after("IN  "))
}

// scan adds the variables that list assigns, macros included, and says whether it branches.
func scan(list []ir.Stmt, assigned *[]*ir.Var) (branches bool) {
	ir.WalkStmts(list, func(st ir.Stmt) {
		switch st := st.(type) {
		case *ir.If, *ir.Either, *ir.For:
			branches = true
		case *ir.Read:
			branches = scan(st.Model, assigned) || branches
		case *ir.Write:
			branches = scan(st.Model, assigned) || branches
		case *ir.Assign:
			if !slices.Contains(*assigned, st.Var) {
				*assigned = append(*assigned, st.Var)
			}
		}
	})
	return branches
}

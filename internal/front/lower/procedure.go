package lower

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// Calls and returns are lowered to what PlusCal's translation does, so that the
// states are the same. A call pushes a frame with the label to return to and
// the old values of the procedure's variables, and a return restores them. The
// label in a frame is one of a known few, so a return is a chain of gotos.

// calls is what a stepBuilder knows about the procedures that its process calls.
type calls struct {
	codes   []*code
	resumes []string // the labels that calls return to
	returns []pendingReturn
}

// pendingReturn is the jump that ends a return. It is filled in once every call is known.
type pendingReturn struct {
	jump  *ir.If
	label *ir.Expr
}

// addValueSlots gives a variable to each ref parameter that some call passes a plain value.
func (a *algorithm) addValueSlots() {
	var calls []*node
	for _, p := range a.called {
		calls = append(calls, p.body.calls...)
	}
	for _, r := range a.ownArchetypes() {
		calls = append(calls, a.bodies[r].calls...)
	}
	for _, p := range a.processes {
		calls = append(calls, p.body.calls...)
	}
	for _, n := range calls {
		p := a.procedures[n.Name.Text]
		for i := 0; p != nil && i < min(len(n.Args), len(p.Params)); i++ {
			if param := p.Params[i]; !n.Args[i].Ref && p.slots[param] == nil {
				p.slots[param] = a.newVariable(param, nil, a.multi)
				p.vars = slices.Insert(p.vars, p.params, p.slots[param])
				p.params++
			}
		}
	}
}

// codeFor returns the copy of a procedure whose ref parameters are refs.
func (b *stepBuilder) codeFor(p *procedure, refs []*reference) *code {
	copies := 0
	for _, c := range b.codes {
		if c.procedure != p {
			continue
		}
		if slices.EqualFunc(c.refs, refs, func(x, y *reference) bool { return x.variable == y.variable && x.view == y.view }) {
			return c
		}
		copies++
	}
	c := &code{unit: &p.unit, procedure: p, refs: refs, locals: map[string]entity{}}
	if copies > 0 {
		c.suffix = fmt.Sprintf("_%d", copies+1)
	}
	for _, param := range p.Params {
		if param.Ref && len(refs) > 0 {
			c.locals[param.Name.Text] = refs[0]
			refs = refs[1:]
		}
	}
	maps.Copy(c.locals, p.locals)
	p.checked = true
	b.codes = append(b.codes, c)
	return c
}

// own is the process's own value of one of its procedures' variables, or its stack.
func (b *stepBuilder) own(v *variable) place { return place{variable: v, own: v.PerSelf} }

// refArgument returns what a ref argument of a call refers to, or nil after an error.
func (b *stepBuilder) refArgument(arg syntax.Arg, n *node) *reference {
	root, keys := selection(arg.Value, b.scope(n))
	if root.expr.IsName() && len(keys) == 0 {
		switch found := b.l.lookup(syntax.Name{Text: root.expr.Text, Pos: root.expr.Pos}, root.sc).(type) {
		case nil:
			return nil
		case *variable:
			return &reference{place: b.l.placeOf(found, root.expr, root.sc), depth: arg.Depth}
		case *reference:
			if arg.Depth < found.depth || found.view != nil && arg.Depth != found.depth {
				b.l.errorf(arg.Pos, "`%s` has to be passed on as `ref %[1]s%s`", root.expr.Text, holes(found.depth))
				return nil
			}
			ref := *found
			ref.depth = arg.Depth
			return &ref
		}
	}
	b.l.errorf(arg.Pos, "only a variable can be passed by `ref`")
	return nil
}

// owns reports whether v is one of the variables that a call of p saves, and its return puts back.
func (p *procedure) owns(v *variable) bool {
	return slices.ContainsFunc(p.vars, func(d *declared) bool { return d.variable == v })
}

// arguments lowers the arguments of a call of p.
func (b *stepBuilder) arguments(n *node, p *procedure) (values map[*declared]*ir.Expr, refs []*reference, ok bool) {
	if !b.l.argumentsFit("procedure", n.Name, p.Routine, n.Args) {
		return nil, nil, false
	}
	values = map[*declared]*ir.Expr{}
	ok = true
	for i, arg := range n.Args {
		param := p.Params[i]
		if slot := p.slots[param]; !arg.Ref {
			values[slot] = b.bind(slot.Short, b.expr(arg.Value, n))
			if param.Ref {
				refs = append(refs, &reference{place: b.own(slot.variable), depth: param.Depth})
			}
			continue
		}
		b.l.checkRef(arg, param)
		if arg.Ref != param.Ref || arg.Depth != param.Depth {
			ok = false
		} else if ref := b.refArgument(arg, n); ref != nil {
			// The call's return would put the variable back, and undo what was written through the reference.
			if p.owns(ref.variable) && (!n.inTail || p != b.code.procedure) {
				b.l.errorf(arg.Pos, "a procedure cannot pass its own variable to itself by `ref`, directly or through another procedure").
					Notef(ref.Pos, "this is `%s` of `%s`", ref.Short, p.Name.Text)
			}
			refs = append(refs, ref)
		} else {
			ok = false
		}
	}
	return values, refs, ok
}

// call lowers a call, together with the return or goto that is its tail, if any.
func (b *stepBuilder) call(n, tail *node, resume string) {
	p := b.a.procedures[n.Name.Text]
	if p == nil {
		suggest(b.l.errorf(n.Name.Pos, "there is no procedure `%s`", n.Name.Text), n.Name.Text, maps.Keys(b.a.procedures))
		return
	}
	values, refs, ok := b.arguments(n, p)
	returning := tail != nil && tail.Kind == syntax.StmtReturn
	if !ok || returning && !b.inProcedure(tail) {
		return
	}
	if tail != nil && !returning {
		resume = b.code.label(tail.Name.Text)
	}
	pos := n.Pos
	caller := b.code.procedure
	isPutBack := func(r *reference) bool {
		return caller.locals[r.Short] == r.variable || p != caller && caller.owns(r.variable) && b.a.awaitsItself(caller)
	}
	if returning && slices.ContainsFunc(refs, isPutBack) {
		b.l.errorf(tail.Pos, "this `return` needs a label, because the call before it takes one of this procedure's variables by `ref`")
	}
	stack := b.l.load(b.own(b.a.stack), pos, b.actor)
	switch {
	case !returning:
		if !slices.Contains(b.resumes, resume) {
			b.resumes = append(b.resumes, resume)
		}
		b.push(p, str(pos, resume), stack)
	case p != caller:
		// The new frame replaces the caller's. PlusCal's translator does not restore the caller's parameters,
		// which is wrong if an earlier call of the caller is waiting for this one to return.
		frame := b.bind("frame", op(ir.OpHead, pos, stack))
		if b.a.awaitsItself(caller) {
			b.restore(caller.vars, frame)
		} else {
			b.restore(caller.vars[caller.params:], frame)
		}
		b.push(p, index(frame, str(pos, "pc")), op(ir.OpTail, pos, stack))
	}
	callee := b.codeFor(p, refs)
	inside := scope{mod: b.a.mod, actor: b.actorFor(callee)}
	for i, v := range p.vars {
		if values[v] != nil {
			b.assign(b.own(v.variable), pos, values[v])
		} else if i >= p.params {
			b.assign(b.own(v.variable), pos, b.pinDefinitions(b.a.initial(v, inside)))
		}
	}
	b.jump(pos, callee.label(p.body.labels[0].Name.Text))
}

// awaitsItself reports whether p can be called while an earlier call of p waits for a return.
func (a *algorithm) awaitsItself(p *procedure) bool {
	reached := map[*procedure]bool{}
	for _, n := range p.body.calls {
		if !n.inTail {
			a.reach(n, reached)
		}
	}
	return reached[p]
}

// reach adds to reached the procedure that a call names, and all that this one can call.
func (a *algorithm) reach(call *node, reached map[*procedure]bool) {
	p := a.procedures[call.Name.Text]
	if p == nil || reached[p] {
		return
	}
	reached[p] = true
	for _, n := range p.body.calls {
		a.reach(n, reached)
	}
}

// push sets the stack to a frame for p on top of rest.
func (b *stepBuilder) push(p *procedure, resume, rest *ir.Expr) {
	pos := rest.Pos
	fields := map[string]*ir.Expr{"procedure": str(pos, p.name), "pc": resume}
	for _, v := range p.vars {
		fields[v.Name] = b.l.load(b.own(v.variable), pos, b.actor)
	}
	b.assign(b.own(b.a.stack), pos, op(ir.OpConcat, pos, op(ir.OpTuple, pos, record(ir.OpRecord, pos, fields)), rest))
}

func (b *stepBuilder) restore(vars []*declared, frame *ir.Expr) {
	for _, v := range vars {
		b.assign(b.own(v.variable), frame.Pos, index(frame, str(frame.Pos, v.Name)))
	}
}

func (b *stepBuilder) inProcedure(ret *node) bool {
	if b.code.procedure == nil {
		b.l.errorf(ret.Pos, "`return` can only be used in a procedure").Notef(diag.Pos{}, "to end a process, write `goto Done`")
	}
	return b.code.procedure != nil
}

func (b *stepBuilder) ret(n *node) {
	if !b.inProcedure(n) {
		return
	}
	pos := n.Pos
	stack := b.l.load(b.own(b.a.stack), pos, b.actor)
	frame := b.bind("frame", op(ir.OpHead, pos, stack))
	b.restore(b.code.vars, frame)
	b.assign(b.own(b.a.stack), pos, op(ir.OpTail, pos, stack))
	jump := &ir.If{At: ir.At{Pos: pos}}
	b.emit(jump)
	b.returns = append(b.returns, pendingReturn{jump, index(frame, str(pos, "pc"))})
}

func (b *stepBuilder) finishReturns() {
	for _, r := range b.returns {
		at := r.jump.At
		chain := &ir.If{At: at, Cond: boolean(at.Pos, false)}
		otherwise := []ir.Stmt{&ir.Goto{At: at, Label: errorLabel}}
		for _, label := range slices.Backward(b.resumes) {
			chain = &ir.If{
				At: at, Cond: op(ir.OpEq, at.Pos, r.label, str(at.Pos, label)),
				Then: []ir.Stmt{&ir.Goto{At: at, Label: label}}, Else: otherwise,
			}
			otherwise = []ir.Stmt{chain}
		}
		*r.jump = *chain
	}
}

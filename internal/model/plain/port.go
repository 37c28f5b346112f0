package plain

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/runtime/schema"
)

// This file changes the steps of a client process, so that they read requests and write replies.

// port is a client process while its steps are being changed.
type port struct {
	*design
	Client
	form
	process   *ir.Process
	resource  *ir.Var
	owed      *ir.Var               // the request that has no reply yet; its seq is 0 if there is none
	marks     map[ir.Stmt]*reply    // the statements that stand where a label or a branch with a reply begins
	refusals  map[*ir.Expr]bool     // the values of the writes that refuse a request
	widened   map[string]*ir.Choose // the first choice that each of the settings' values is for
	deadlines []*ir.Var             // the timers that a request starts again
}

// reply is one of the settings' replies.
type reply struct {
	name   string
	leaves bool // some path through it goes to another label
	isSent bool
}

// path is a way into a step, as far as it has been followed.
type path struct {
	step    *ir.Step
	names   lower.Names // that its `with` statements have bound
	asks    bool        // it has yet to read a request
	request *ir.Expr    // the one that it has read
	fields  []field     // what it has used of that
	drew    bool        // it has chosen a message, and another may pass a guard that this one fails
	chosen  []*ir.Bound // the names to which the request has given their values
	reply   *reply
	errand  errand // only in the model
}

func (d *design) newPort(process *ir.Process) *port {
	return &port{
		design: d, Client: d.Clients[process.Name], process: process,
		marks: map[ir.Stmt]*reply{}, refusals: map[*ir.Expr]bool{}, widened: map[string]*ir.Choose{},
	}
}

func (d *design) openPort(process *ir.Process) *port {
	p := d.newPort(process)
	p.resource = d.addVar(process.Name, process.Pos, d.script().expr("<<>>"))
	p.resource.Name, p.resource.Short, p.resource.Refuses = process.Name, process.Name, true
	p.owed = d.addVar(process.Name+"_owed", process.Pos, d.script().expr("[conn |-> 0, seq |-> 0]"))
	p.owed.Private, p.owed.Durable = true, d.Durable
	p.markReplies()
	p.findDeadlines()
	p.askForInitialValues()
	p.findForm()
	for _, step := range process.Steps {
		if d.Vets() && slices.Contains(p.Requests, step.Label) {
			p.refuseOwnChoices(step.Body)
		}
		step.Body = p.served(step)
	}
	p.resource.Type, p.resource.TypePos = p.typeText(), diag.Pos{File: "the types of client." + process.Name, Line: 1, Col: 1}
	p.checkUse()
	if d.beginsAgain(process) {
		whenDone(process, p.owingNothing(beginning(process)))
	} else if goesTo(process, doneLabel) {
		whenDone(process, p.owingNothing(p.refuseAll(process, process.Name+" is done")))
	}
	p.shrinkAsked()
	return p
}

// refuseAll is the statements with which reader refuses whatever it reads from the port.
func (p *port) refuseAll(reader *ir.Process, why string) []ir.Stmt {
	end := *p
	end.process = reader
	s := end.script()
	s.read("request", reader, p.resource, portMacro)
	return append(s.body, end.refuse(path{request: s.expr("request")}, "%s", why)...)
}

func (p *port) script() *script {
	return p.design.script().with("self", named(p.process.Self)).with("owed", whole(p.owed))
}

func (p *port) markReplies() {
	for _, name := range slices.Sorted(maps.Keys(p.Reply)) {
		p.mark(name, func(mark ir.Stmt) { p.marks[mark] = &reply{name: name} })
	}
}

// mark puts a statement where the process's label or branch of that name begins, and passes it to note.
func (p *port) mark(name string, note func(ir.Stmt)) {
	p.eachNamed(name, func(owner *ir.Process, body *[]ir.Stmt) {
		if owner == p.process {
			*body = slices.Concat([]ir.Stmt{&ir.Cut{}}, *body)
			note((*body)[0])
		}
	})
}

// findDeadlines lists the timers of the labels that take no requests. They expire while the process waits for one.
func (p *port) findDeadlines() {
	for _, step := range p.process.Steps {
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			read, ok := s.(*ir.Read)
			if ok && read.View.Macro == timerMacro && !slices.Contains(p.Requests, step.Label) && !slices.Contains(p.deadlines, read.View.Var) {
				p.deadlines = append(p.deadlines, read.View.Var)
			}
		})
	}
}

// askForInitialValues lets the first request choose the variables that are declared with \in, if no step can have used them by then.
func (p *port) askForInitialValues() {
	first, locals := p.process.Steps[0], p.process.Locals
	if i := slices.IndexFunc(locals, isChosen); i >= 0 && p.ChoosesInitialValues(p.process) {
		if p.Vets() {
			p.refuseStaleInitials(locals[i:])
		}
		first.Body = append(initialising(locals[i:]), first.Body...)
		for _, v := range locals {
			v.Asked = v.InitIn
		}
	}
}

// shrinkAsked gives each variable that a request chooses from a vast set a few values to have until then.
func (p *port) shrinkAsked() {
	for _, v := range p.process.Locals {
		if !v.Asked || !p.isVast(v.Own) {
			continue
		}
		all := v.Own
		v.Own, v.Init = p.edges(v.Own), p.edges(v.Init)
		ir.WalkStmts(p.process.Steps[len(p.process.Steps)-1].Body, func(s ir.Stmt) {
			if again, ok := s.(*ir.Choose); ok && again.Set == all && behindNames(all).Op != ir.OpRange {
				again.Set = v.Own
			}
		})
	}
}

func isChosen(v *ir.Var) bool { return v.InitIn }

// ChoosesInitialValues reports whether a request gives p's variables that are declared with \in their values.
func (c Client) ChoosesInitialValues(p *ir.Process) bool {
	first := p.Steps[0]
	return slices.Contains(c.Requests, first.Label) && !goesTo(p, first.Label) && !ir.RunsOff(first.Body)
}

// checkUse refuses the settings that had no effect.
func (p *port) checkUse() {
	marked := slices.Collect(maps.Values(p.marks))
	for _, name := range slices.Sorted(maps.Keys(p.Reply)) {
		if !slices.ContainsFunc(marked, func(r *reply) bool { return r.name == name && r.isSent }) {
			p.errorf(settingsFile, "client.%s.reply: the process has no label or branch %s that ends with the names of this reply bound", p.process.Name, name)
		}
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(p.Values)), slices.Sorted(maps.Keys(p.Types))) {
		if !slices.Contains(p.fieldNames(), name) {
			p.errorf(settingsFile, "client.%s: no label of its requests has a choice `with (%s \\in ...)`", p.process.Name, name)
		}
	}
}

// served is the body that a step has with real clients.
func (p *port) served(step *ir.Step) []ir.Stmt {
	at := p.enter(step)
	if !at.asks && !p.replies(step) {
		return step.Body
	}
	body := p.findMail(at)
	body = append(body, p.follow(step.Body, at)...)
	if at.asks && (len(p.Reply) == 0 || !hasStmt(step.Body, p.hasOwnBranch)) {
		return p.owingNothing(body)
	}
	return body
}

func (p *port) enter(step *ir.Step) path {
	return path{step: step, names: lower.Names{}, asks: slices.Contains(p.Requests, step.Label)}
}

func (p *port) replies(step *ir.Step) bool {
	return hasStmt(step.Body, func(s ir.Stmt) bool { return p.marks[s] != nil })
}

// findMail binds the mailboxes in the names of at, so that a reply sees them as its step found them.
func (p *port) findMail(at path) []ir.Stmt {
	s := p.script()
	for _, b := range p.boxes {
		if p.replies(at.step) {
			b.about(s).let("found", "mail")
			at.names[b.v.Short] = s.expr("found")
		}
	}
	return s.body
}

// owingNothing first answers a request for which the process has come to no reply. If it has replies, it has given up.
func (p *port) owingNothing(body []ir.Stmt) []ir.Stmt {
	field, what := schema.ResultField, value.Model("defaultInitValue")
	if len(p.Reply) > 0 {
		field, what = schema.RefusalField, value.String("outcome unknown: "+p.process.Name+" has gone on without a reply")
	}
	return []ir.Stmt{&ir.If{Cond: p.script().expr("owed.seq = 0"), Then: body, Else: p.answer(field, literal(what))}}
}

// isOwnBranch reports whether a node takes a branch by itself, since that waits for a message or for a timer.
func (d *design) isOwnBranch(b ir.Branch) bool {
	return hasStmt(b.Body, d.needsMessage) || hasStmt(b.Body, usesResource)
}

func usesResource(s ir.Stmt) bool {
	view, _ := ir.Access(s)
	return view != nil
}

func (d *design) hasOwnBranch(s ir.Stmt) bool {
	either, ok := s.(*ir.Either)
	return ok && slices.ContainsFunc(either.Branches, d.isOwnBranch)
}

// isFreeChoice reports whether s is a choice that no message and no timer decides.
func (d *design) isFreeChoice(s ir.Stmt) bool {
	either, ok := s.(*ir.Either)
	return isWith(s) && !d.drawsMessage(s) || ok && slices.ContainsFunc(either.Branches, func(b ir.Branch) bool { return !d.isOwnBranch(b) })
}

// needsRequest reports whether s chooses or sends.
func (d *design) needsRequest(s ir.Stmt) bool {
	return d.isFreeChoice(s) || slices.ContainsFunc(d.boxes, func(b *mailbox) bool {
		_, isLoop := s.(*ir.For)
		return (isLoop || b.isAssignedBy(s)) && b.isAddedTo([]ir.Stmt{s})
	})
}

// follow changes the rest of a step. What comes after a branching statement moves into its branches, so each path has its own end.
func (p *port) follow(body []ir.Stmt, at path) []ir.Stmt {
	if len(body) == 0 || isGoto(body[0]) {
		return p.end(body[:min(len(body), 1)], at)
	}
	first, rest := body[0], body[1:]
	if either, ok := first.(*ir.Either); ok {
		return p.followEither(either, rest, at)
	} else if at.asks && p.needsRequest(first) {
		return p.take(at, func(at path) []ir.Stmt { return p.follow(body, at) })
	} else if r := p.marks[first]; r != nil {
		return p.follow(rest, at.replying(r, rest))
	}
	switch s := first.(type) {
	case *ir.If:
		return []ir.Stmt{&ir.If{At: s.At, Cond: s.Cond, Then: p.follow(slices.Concat(s.Then, rest), at), Else: p.follow(slices.Concat(s.Else, rest), at)}}
	case *ir.Let:
		at = p.binding(at, s.Name)
	case *ir.Choose:
		at = p.binding(at, s.Name)
		if at.request != nil && !p.drawsMessage(s) {
			at.chosen = append(slices.Clip(at.chosen), s.Name)
			return p.followChoice(s, rest, at)
		}
		at.drew = true
	case *ir.Await:
		if at.request != nil {
			return p.followAwait(s, rest, at)
		}
	}
	return append([]ir.Stmt{ir.CopyStmt(first)}, p.follow(rest, at)...)
}

// followAwait waits for each part of a guard that a message may satisfy, and refuses the request if another is false.
func (p *port) followAwait(guard *ir.Await, rest []ir.Stmt, at path) []ir.Stmt {
	parts := []*ir.Expr{guard.Cond}
	if at.drew || p.needsMessage(guard) {
		parts = writtenConjuncts(guard.Cond)
	}
	body := p.follow(rest, at)
	for _, part := range slices.Backward(parts) {
		if p.isAwaited(part) || at.drew && !ir.DependsOnlyOn(part, at.chosen...) {
			body = append([]ir.Stmt{&ir.Await{At: guard.At, Cond: part}}, body...)
		} else {
			body = p.provided(part, body, at, "the condition in line %d does not hold", guard.Pos.Line)
		}
	}
	return body
}

// replying is the path beyond the mark of r, after which the step has rest.
func (at path) replying(r *reply, rest []ir.Stmt) path {
	r.leaves = leaves(rest, at.step)
	at.reply = r
	return at
}

// next is the label that a path with this exit comes to.
func (at path) next(exit []ir.Stmt) string {
	if len(exit) == 0 {
		return at.step.Label
	}
	return exit[0].(*ir.Goto).Label
}

// binding lets the settings use a name, unless it is a variable's: the parts of `x := a || y := b` are bound under those.
func (p *port) binding(at path, name *ir.Bound) path {
	if p.variable(name.Name) != nil {
		return at
	}
	at.names = maps.Clone(at.names)
	at.names[name.Name] = named(name)
	return at
}

// take reads a request, once the last one has its reply.
func (p *port) take(at path, then func(path) []ir.Stmt) []ir.Stmt {
	s := p.script()
	s.await("owed.seq = 0")
	s.read("request", p.process, p.resource, portMacro)
	at.asks, at.request = false, s.expr("request")
	if !p.isLabelled {
		return append(s.body, then(at)...)
	}
	at, has, label := p.use(at, labelField)
	s.with("has", has).with("label", label).with("here", literal(value.String(at.step.Label)))
	return append(s.body, p.provided(s.expr(`has /\ label = here`), then(at), at, "%s is at the label %s", p.process.Name, at.step.Label)...)
}

// followEither lets the request choose among the branches that are not the node's own.
func (p *port) followEither(either *ir.Either, rest []ir.Stmt, at path) []ir.Stmt {
	own := &ir.Either{At: either.At}
	var offered []int
	for i, b := range either.Branches {
		if at.request != nil || at.asks && !p.isOwnBranch(b) {
			offered = append(offered, i+1)
			continue
		}
		unasked := at
		unasked.asks = false
		b.Body = p.follow(slices.Concat(b.Body, rest), unasked)
		own.Branches = append(own.Branches, b)
	}
	enter := func(n int, at path) []ir.Stmt { return p.follow(slices.Concat(either.Branches[n-1].Body, rest), at) }
	choose := func(at path) []ir.Stmt {
		if len(offered) == 1 {
			return enter(offered[0], at)
		}
		at, has, branch := p.use(at, branchField)
		body := p.refuse(at, "%s is none of %v", at.fields[len(at.fields)-1].name, offered)
		for _, n := range slices.Backward(offered) {
			s := p.script().with("has", has).with("branch", branch).with("n", number(n))
			body = []ir.Stmt{&ir.If{Cond: s.expr(`has /\ branch = n`), Then: enter(n, at), Else: body}}
		}
		return body
	}
	switch {
	case at.request != nil:
		return choose(at)
	case len(own.Branches) == 0:
		return p.take(at, choose)
	case len(offered) > 0:
		own.Branches = append(own.Branches, ir.Branch{Pos: either.Pos, Body: p.take(at, choose)})
	}
	return []ir.Stmt{own}
}

// followChoice takes the value of a `with` from the request.
func (p *port) followChoice(choice *ir.Choose, rest []ir.Stmt, at path) []ir.Stmt {
	name, set := choice.Name.Name, choice.Set
	if text, ok := p.Values[name]; ok {
		names := p.namesAt(at)
		delete(names, name)
		set = p.lowered(p.ExprWith("the values of "+name, text, names))
		if p.Vets() {
			p.refuseWidening(choice, set, at)
		}
	}
	sort := p.sortOf(p.process, choice, set)
	if text, ok := p.Types[name]; ok && sort.text != anyType {
		p.errorf(settingsFile, "client.%s.types: the set of %s shows its type, which is %s", p.process.Name, name, sort.text)
	} else if ok {
		sort.text = text
	}
	at, has, given := p.use(at, field{name, sort.text})
	isMember, member := sort.lookUp(p.script(), given, set)
	then := append([]ir.Stmt{&ir.Let{At: choice.At, Name: choice.Name, Value: member}}, p.follow(rest, at)...)
	name = at.fields[len(at.fields)-1].name
	return p.provided(has, p.provided(isMember, then, at, "%s is not among the values that %s may choose", name, p.process.Name), at, "the request lacks %s", name)
}

// end finishes a path, whose exit is a Goto or nothing.
func (p *port) end(exit []ir.Stmt, at path) []ir.Stmt {
	if p.asksAtEnd(exit, at) {
		return p.take(at, func(at path) []ir.Stmt { return p.end(exit, at) })
	}
	s := p.script()
	if at.request != nil {
		s.with("request", at.request).assign("owed", "[conn |-> request.conn, seq |-> request.seq]")
		for _, timer := range p.deadlines {
			s.write(p.process, timer, timerMacro, "", "TRUE")
		}
	}
	if result := p.resultAtEnd(exit, at); result != nil {
		at.reply.isSent = true
		s.add(&ir.If{Cond: s.expr("owed.seq # 0"), Then: p.answer(schema.ResultField, result)})
	}
	s.add(ir.CopyStmts(exit)...)
	if at.request == nil {
		return s.body
	}
	return p.provided(p.hasNoMore(at), s.body, at, "the request has a field that this step does not choose")
}

// asksAtEnd reports whether a path reads a request although its label chooses and sends nothing.
func (p *port) asksAtEnd(exit []ir.Stmt, at path) bool {
	return at.asks && !hasStmt(at.step.Body, p.needsRequest) && (at.next(exit) != doneLabel || !hasStmt(at.step.Body, isIf))
}

// resultAtEnd is the reply that a path gives, or nil. A label that gathers messages in a loop has its result when it is left.
func (p *port) resultAtEnd(exit []ir.Stmt, at path) *ir.Expr {
	if r := at.reply; r != nil && (at.next(exit) != at.step.Label || !r.leaves || slices.Contains(p.Requests, at.step.Label)) {
		return p.result(at)
	}
	return nil
}

func isIf(s ir.Stmt) bool {
	_, ok := s.(*ir.If)
	return ok
}

// namesAt is what the texts of the settings may name on a path.
func (p *port) namesAt(at path) lower.Names {
	names := namesIn(p.process)
	maps.Copy(names, at.names)
	return names
}

// result lowers a path's reply. It gives nil if that names a `with` of another path.
func (p *port) result(at path) *ir.Expr {
	names, elsewhere := p.namesAt(at), &ir.Bound{Name: "elsewhere"}
	maps.Copy(names, namesIn(p.process)) // a variable that a request has chosen may have changed since
	ir.WalkStmts(at.step.Body, func(s ir.Stmt) {
		if name := boundBy(s); name != nil && names[name.Name] == nil && p.variable(name.Name) == nil {
			names[name.Name] = named(elsewhere)
		}
	})
	result := p.lowered(p.ExprWith("the reply of "+at.reply.name, p.Reply[at.reply.name], names))
	if ir.Reaches(result, func(e *ir.Expr) bool { return e.Bound == elsewhere }) {
		return nil
	}
	return result
}

// boundBy gives the name that a `with` binds, and nil for any other statement.
func boundBy(s ir.Stmt) *ir.Bound {
	switch s := s.(type) {
	case *ir.Let:
		return s.Name
	case *ir.Choose:
		return s.Name
	}
	return nil
}

// answer replies to the request that is owed a reply.
func (p *port) answer(field string, result *ir.Expr) []ir.Stmt {
	s := p.script().with("value", result)
	s.write(p.process, p.resource, portMacro, "self", "[conn |-> owed.conn, seq |-> owed.seq, body |-> ["+field+" |-> value]]")
	s.assign("owed", "[conn |-> 0, seq |-> 0]")
	return s.body
}

// provided runs then if cond holds, and else refuses the request.
func (p *port) provided(cond *ir.Expr, then []ir.Stmt, at path, format string, args ...any) []ir.Stmt {
	if cond.Op == ir.OpAnd && len(cond.Args) == 0 {
		return then
	}
	return []ir.Stmt{&ir.If{Cond: cond, Then: then, Else: p.refuse(at, format, args...)}}
}

func (p *port) refuse(at path, format string, args ...any) []ir.Stmt {
	s := p.script().with("request", at.request).with("why", literal(value.String("refused: "+fmt.Sprintf(format, args...))))
	s.write(p.process, p.resource, portMacro, "self", "[conn |-> request.conn, seq |-> request.seq, body |-> ["+schema.RefusalField+" |-> why]]")
	p.refusals[s.body[0].(*ir.Write).Value] = true
	return s.body
}

// undoRefused makes a step that refuses a request take back all that it has assigned, its sends included.
func (p *port) undoRefused() {
	for _, step := range p.process.Steps {
		var saves []ir.Stmt
		saved := map[*ir.Var]*ir.Bound{}
		var undoing func(body []ir.Stmt, changed []*ir.Var) []ir.Stmt
		undoing = func(body []ir.Stmt, changed []*ir.Var) (out []ir.Stmt) {
			for _, s := range body {
				if write, ok := s.(*ir.Write); ok && p.refusals[write.Value] {
					for _, v := range changed {
						if saved[v] == nil {
							saved[v] = &ir.Bound{Name: v.Short + "Before"}
							saves = append(saves, &ir.Let{Name: saved[v], Value: ownValue(v)})
						}
						out = append(out, setting(v, named(saved[v])))
					}
				}
				s = ir.CopyStmt(s)
				for _, block := range ir.Blocks(s) {
					*block = undoing(*block, changed)
				}
				for _, v := range p.Design.Vars {
					if !slices.Contains(changed, v) && assigns(&ir.Step{Body: []ir.Stmt{s}}, v) {
						changed = append(slices.Clip(changed), v)
					}
				}
				out = append(out, s)
			}
			return out
		}
		body := undoing(step.Body, nil)
		step.Body = append(saves, body...)
	}
}

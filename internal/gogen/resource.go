package gogen

import (
	"fmt"
	"strings"
	"time"

	"instep/internal/diag"
	"instep/internal/ir"
	"instep/internal/layout"
	"instep/internal/project"
	"instep/internal/types"
	"instep/runtime/record"
	"instep/runtime/schema"
)

// resource is a resource's place among the schema's. A link takes one for each
// of its mailboxes: for each place in a node's list of processes, one for each of Boxes.
type resource struct {
	name     string // the constant of the first
	count    int
	settings string // a node.Settings
}

func isLink(r *types.Resource) bool {
	return r.Kind == layout.KindLink || r.Kind == layout.KindReliableLink
}

func (g *generator) declareResources() {
	slots := 0
	for _, role := range g.Roles {
		slots = max(slots, len(role.Processes))
	}
	g.values.WriteString("// The resources.\nconst (\n")
	for _, r := range g.Resources {
		res := &resource{name: g.globals.fresh("res" + upper(r.Var.Name)), count: 1, settings: g.settings(r)}
		g.resources[r] = res
		fmt.Fprintf(&g.values, "%s = %d\n", res.name, len(g.schema.Resources))
		if isLink(r) {
			res.count = slots * max(1, len(r.Boxes))
		}
		for box := range res.count {
			described := schema.Resource{Name: r.Var.Name, Kind: string(r.Kind), Read: describe(r.Read)}
			if isLink(r) || r.Write.Kind != types.None {
				described.Write = describe(r.Write)
			}
			if res.count > 1 || len(r.Boxes) > 0 {
				described.Addresses = g.addresses(r, box)
			}
			g.schema.Resources = append(g.schema.Resources, described)
		}
	}
	g.values.WriteString(")\n\n")
	for _, r := range g.Resources {
		switch r.Kind {
		case layout.KindPort:
			g.nameTypes(r.Read, r.Var.Short+" request")
			g.nameTypes(r.Write, r.Var.Short+" reply")
		case layout.KindBoot:
			for state := record.Founded; state <= record.Blank; state++ {
				g.symbol(state.String(), false)
			}
		default:
			g.nameTypes(r.Read, r.Var.Short+" message")
		}
	}
}

// addresses gives, for each node, the index that names one of a link's mailboxes.
func (g *generator) addresses(r *types.Resource, box int) (all []string) {
	kinds := max(1, len(r.Boxes))
	for _, role := range g.Roles {
		for _, ids := range role.Nodes {
			address := ""
			if slot := box / kinds; slot < len(ids) && r.Boxes != nil {
				address = "<<" + ids[slot].Text() + ", " + r.Boxes[box%kinds].Text() + ">>"
			} else if slot < len(ids) {
				address = ids[slot].Text()
			}
			all = append(all, address)
		}
	}
	return all
}

func (g *generator) settings(r *types.Resource) string {
	var fields []string
	bad := func(format string, args ...any) {
		g.errs = append(g.errs, diag.Errorf(diag.Pos{File: project.FileName}, "resource.%s: %s", r.Var.Name, fmt.Sprintf(format, args...)))
	}
	for _, setting := range [][2]string{{"Period", r.Settings.Period}, {"Jitter", r.Settings.Jitter}} {
		if name, text := setting[0], setting[1]; text != "" {
			d, err := time.ParseDuration(text)
			if err != nil || d < 0 {
				bad("%s %q is not a time such as \"250ms\"", strings.ToLower(name), text)
			}
			fields = append(fields, fmt.Sprintf("%s: %d * time.Microsecond", name, d.Microseconds()))
		}
	}
	if r.Settings.Protocol != "" {
		fields = append(fields, fmt.Sprintf("Protocol: %q", r.Settings.Protocol))
	}
	if r.Settings.Replies != "" {
		fields = append(fields, fmt.Sprintf("Replies: %q", r.Settings.Replies))
	}
	if r.Settings.Capacity < 0 {
		bad("capacity cannot be negative")
	} else if r.Settings.Capacity > 0 {
		fields = append(fields, fmt.Sprintf("Capacity: %d", r.Settings.Capacity))
	}
	return "{" + strings.Join(fields, ", ") + "}"
}

// literal gives a literal in the Go type of t, or "" if it is not of that type.
func (w *writer) literal(e *types.Expr, t *types.Type) string {
	if types.Join(e.Type, t).Layout() != t.Layout() {
		return ""
	}
	plain := *e
	if plain.Op == ir.OpInt {
		plain.Str = ""
	}
	return w.convert(w.expr(&plain), e.Type, t)
}

// addresser names a function from a process id to its node, and its place in that node's list of processes.
// For any other id it runs the statement otherwise.
func (g *generator) addresser(t *types.Type, otherwise string) string {
	return g.helper("address "+otherwise+t.Layout(), "addressOf"+g.title(t), "(v "+g.goType(t)+") (to, slot int)", func(w *writer) {
		var ids, answers []string
		index := 0
		for _, role := range g.Roles {
			for _, hosted := range role.Nodes {
				for slot, id := range hosted {
					ids, answers = append(ids, w.literal(id, t)), append(answers, fmt.Sprintf("%d, %d", index, slot))
				}
				index++
			}
		}
		w.lookUp(t, ids, answers, otherwise)
	})
}

// lookUp returns the answer that goes with the first key that equals v.
func (w *writer) lookUp(t *types.Type, keys, answers []string, otherwise string) {
	seen := map[string]bool{"": true}
	w.block(map[bool]string{true: "switch v", false: "switch"}[isPlain(t)], func() {
		for i, key := range keys {
			if seen[key] {
				continue
			}
			if seen[key] = true; !isPlain(t) {
				key = w.equal("v", key, t)
			}
			w.line("case %s:\nreturn %s", key, answers[i])
		}
	})
	w.line("%s", otherwise)
}

// address writes the node and the resource that an index of a link names.
func (w *writer) address(r *types.Resource, code string, t *types.Type) (to, res string) {
	res, kinds := w.resources[r].name, max(1, len(r.Boxes))
	if r.Boxes != nil {
		if t.Kind != types.Tuple || len(t.Items) != 2 {
			w.errs = append(w.errs, diag.Errorf(w.pos, "%s is read at <<id, k>>, so every index of it must be such a pair", r.Var.Short))
			return "0", res
		}
		fields, kind := w.record(t, "").fields, t.Items[1]
		box := w.helper("box "+r.Var.Name+kind.Layout(), "addressIn"+upper(r.Var.Name), "(v "+w.goType(kind)+") int", func(w *writer) {
			var keys, answers []string
			for i, k := range r.Boxes {
				keys, answers = append(keys, w.literal(k, kind)), append(answers, fmt.Sprint(i))
			}
			w.lookUp(kind, keys, answers, `panic(data.Failure("no process reads this mailbox"))`)
		})
		res += " + " + box + "(" + dot(code, fields[1]) + ")"
		code, t = dot(code, fields[0]), t.Items[0]
	}
	to, slot := w.names.fresh("dest"), "_"
	if w.resources[r].count > kinds {
		slot = w.names.fresh("slot")
		res += fmt.Sprintf(" + %s*%d", slot, kinds)
	}
	w.line("%s, %s := %s(%s)", to, slot, w.addresser(t, `panic(data.Failure("no node has this id"))`), code)
	return to, res
}

// inbox is the resource of the node's own mailbox that a read names.
func (w *writer) inbox(s *types.Stmt) string {
	if s.Index.Op == types.OpSelf && w.resources[s.Resource].count == 1 && s.Resource.Boxes == nil {
		return w.resources[s.Resource].name
	}
	to, res := w.address(s.Resource, w.cheap("index", w.expr(s.Index)), s.Index.Type)
	w.line("if %s != n.index {\npanic(data.Failure(\"this is another node's mailbox\"))\n}", to)
	return res
}

// readiness names the method of node.Tx that tells whether body would get past
// the read with which it begins, if there is one that needs no index.
func (w *writer) readiness(body []*types.Stmt) string {
	if len(body) == 0 || body[0].Kind != types.Read {
		return ""
	}
	switch s := body[0]; {
	case s.Index != nil && s.Index.Op != types.OpSelf || w.resources[s.Resource].count != 1 || s.Resource.Boxes != nil:
	case s.View == layout.Port || s.View == layout.Link || s.View == layout.ReliableLink:
		return "Offers"
	case s.View == layout.PortClosed:
		return "Closes"
	case s.View == layout.Timer && len(body) > 1 && body[1].Kind == types.Await && body[1].Value.Op == ir.OpBound && body[1].Value.Local == s.Local:
		return "Expired"
	}
	return ""
}

func (w *writer) read(s *types.Stmt) {
	l, res := s.Local, w.resources[s.Resource].name
	answer := func(code string) { w.scope.values[l] = w.define(l.Name, code, nil) }
	decode := func(in, place string, t *types.Type) {
		w.unless(in + " != nil")
		w.scope.values[l] = w.zero(l.Name, l.Type)
		w.decodeInto(w.scope.values[l]+place, in, "n.decoder", t)
	}
	if s.Index != nil && s.Index.Op != types.OpSelf && !isLink(s.Resource) && s.View != layout.Detector {
		w.drop(w.expr(s.Index))
	}
	switch s.View {
	case layout.Link, layout.ReliableLink:
		decode(w.define("in", "tx.Receive("+w.inbox(s)+")", nil), "", l.Type)
	case layout.External:
		decode(w.define("in", "tx.Read("+res+")", nil), "", l.Type)
	case layout.Port:
		w.nameTypes(l.Type, s.Resource.Var.Short+" call")
		conn, seq, in := w.name("conn"), w.name("seq"), w.name("in")
		w.line("%s, %s, %s := tx.Request(%s)", conn, seq, in, res)
		decode(in, ".body", s.Resource.Read)
		w.line("%s.conn, %[1]s.seq = %s, %s", w.local(l), conn, seq)
	case layout.PortClosed:
		conn, ok := w.name(l.Name), w.name("ok")
		w.line("%s, %s := tx.Closed(%s)", conn, ok, res)
		w.unless(ok)
		w.scope.values[l] = conn
	case layout.LinkLength:
		answer("tx.Pending(" + w.inbox(s) + ")")
	case layout.LinkEnabled:
		in := w.names.fresh("in")
		w.line("if %s := tx.Replay(); %[1]s != nil {\n%[1]s.Bool()\n} else {\ntx.Rec = wire.AppendBool(tx.Rec, true)\n}", in)
		answer("true")
	case layout.Timer:
		answer("tx.Timer(" + res + ")")
	case layout.Detector:
		// A read is made even where its statement does not look at it, so its index may be no node's.
		to := w.names.fresh("dest")
		w.line("%s, _ := %s(%s)", to, w.addresser(s.Index.Type, "return -1, 0"), w.expr(s.Index))
		answer("tx.Suspects(" + res + ", " + to + ")")
	case layout.Clock:
		answer("tx.Clock(" + res + ")")
	case layout.MemoryPressure:
		answer("tx.Pressure(" + res + ")")
	case layout.Nonce:
		answer("tx.Nonce()")
	case layout.Boot:
		answer("Symbol(tx.Boot())")
	}
}

func (w *writer) write(s *types.Stmt) {
	r, t, index := s.Resource, s.Value.Type, ""
	res, lane := w.resources[r].name, map[bool]string{true: "node.Early", false: "node.Held"}[s.View.Early()]
	switch s.View {
	case layout.Multicast, layout.EarlyMulticast:
		w.nameTypes(t, r.Var.Short+" cast")
	case layout.Port, layout.EarlyPort:
		w.nameTypes(t, r.Var.Short+" answer")
	}
	if s.Index != nil {
		index = w.cheap("index", w.expr(s.Index))
	}
	value := w.cheap("out", w.named("out", s.Value))
	compose := func(code string) { w.line("tx.Compose(%s)", w.encode("tx.Body()", code, r.Write)) }
	switch s.View {
	case layout.Link, layout.EarlyLink, layout.ReliableLink:
		to, box := w.address(r, index, s.Index.Type)
		if s.View == layout.ReliableLink {
			w.unless(fmt.Sprintf("tx.Room(%s, %s)", box, to))
		}
		compose(value)
		w.line("tx.Send(%s, %s, %s)", box, lane, to)
	case layout.Multicast, layout.EarlyMulticast:
		compose(dot(value, "body"))
		w.parts(dot(value, "to"), t.Field("to"), func(p part) {
			to, box := w.address(r, p.value, p.valueT)
			w.line("tx.Send(%s, %s, %s)", box, lane, to)
		})
	case layout.Port, layout.EarlyPort:
		compose(dot(value, "body"))
		w.line("tx.Reply(%s, %s, %s, %s)", res, lane, dot(value, "conn"), dot(value, "seq"))
	case layout.External:
		compose(value)
		w.line("tx.Write(%s)", res)
	case layout.Timer:
		w.line("tx.Rearm(%s)", res)
		w.mixWrite(s, index, value)
	case layout.Boot:
		w.line("tx.Arm(%s)", value)
		w.mixWrite(s, index, value)
	}
}

// mixWrite folds into the chain a write that stays in the node. The runtime digests those that leave.
func (w *writer) mixWrite(s *types.Stmt, index, value string) {
	w.line("tx.Mix(%s + send)", w.hash(s.Resource.Var.Short))
	if s.Index != nil {
		w.mix(index, s.Index)
	}
	w.mix(value, s.Value)
}

// siteType is the type of what an event records at a site, or nil.
func siteType(s *types.Stmt) *schema.Type {
	switch {
	case s.Kind == types.Read && s.View == layout.Port:
		return describe(s.Resource.Read)
	case s.Kind == types.Read || s.Kind == types.Choose:
		return describe(s.Local.Type)
	}
	return nil
}

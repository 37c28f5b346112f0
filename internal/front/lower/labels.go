package lower

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/syntax"
)

// body is the code of a process, an archetype or a procedure, expanded and labelled.
type body struct {
	nodes  []*node
	labels []*syntax.Label
	calls  []*node
}

// labeller enforces PlusCal's rules on where a label is needed, adding those
// that are missing where PlusCal's translator would.
type labeller struct {
	l       *lowerer
	insert  bool // add missing labels instead of reporting them
	modular bool // a step may assign a variable more than once
	added   int
	// procedure is the one being labelled, if any.
	procedure *syntax.Routine
}

// assigned has the variables that may have been assigned since the last label.
type assigned map[string]bool

func (lb *labeller) body(nodes []*node, procedure *syntax.Routine) *body {
	lb.procedure = procedure
	lb.list(nodes, "it starts a process or procedure", false, assigned{})
	b := &body{nodes: nodes}
	places := map[string]diag.Pos{}
	walk(nodes, func(n *node) {
		if n.Kind == syntax.StmtCall {
			b.calls = append(b.calls, n)
		}
		if n.label == nil {
			return
		}
		name := n.label.Name
		if old, ok := places[name.Text]; ok {
			lb.l.errorf(name.Pos, "label `%s` is used twice", name.Text).Notef(old, "the other use is here")
		} else if name.Text == doneLabel || name.Text == errorLabel {
			lb.l.errorf(name.Pos, "`%s` is reserved, and cannot be a label", name.Text)
		}
		places[name.Text] = name.Pos
		b.labels = append(b.labels, n.label)
	})
	walk(nodes, func(n *node) {
		if _, ok := places[n.Name.Text]; n.Kind == syntax.StmtGoto && !ok && n.Name.Text != doneLabel && n.Name.Text != errorLabel {
			suggest(lb.l.errorf(n.Name.Pos, "there is no label `%s` in this process or procedure", n.Name.Text), n.Name.Text, maps.Keys(places))
		}
	})
	return b
}

// list labels a sequence of statements. why says why the first needs a label, if it does.
func (lb *labeller) list(nodes []*node, why string, inWith bool, vars assigned) {
	for i, n := range nodes {
		if n.Kind == syntax.StmtWhile {
			why = "a `while` always starts a step"
		}
		sets := lb.assigns(nodes, i)
		if j := slices.IndexFunc(sets, func(v string) bool { return vars[v] }); j >= 0 && why == "" {
			why = fmt.Sprintf("`%s` may already have been assigned in this step", sets[j])
		}
		if why != "" && n.label == nil {
			lb.need(n, why, inWith)
		}
		if why != "" || n.label != nil {
			clear(vars)
		}
		after := assigned{}
		for _, b := range n.blocks {
			inner := maps.Clone(vars)
			lb.list(b, "", inWith || n.Kind == syntax.StmtWith, inner)
			maps.Copy(after, inner)
		}
		if n.Kind != syntax.StmtWhile {
			maps.Copy(vars, after)
		}
		for _, v := range sets {
			vars[v] = true
		}
		if tail := tailOf(nodes, i); tail != nil {
			n.inTail = tail.Kind == syntax.StmtReturn
		}
		why = whyAfter(nodes, i)
	}
}

// whyAfter says why the statement after nodes[i] needs a label, or returns "".
func whyAfter(nodes []*node, i int) string {
	switch n := nodes[i]; {
	case n.Kind == syntax.StmtWhile || !n.jumps() || tailOf(nodes, i) != nil:
		return ""
	case n.Kind == syntax.StmtCall:
		return "it follows a `call`"
	case n.Kind == syntax.StmtGoto:
		return "it follows a `goto`"
	case n.Kind == syntax.StmtReturn:
		return "it follows a `return`"
	}
	return "the statement before it contains a label, `goto`, `call` or `return`"
}

// tailOf returns the return or goto that is part of the call nodes[i], or nil.
func tailOf(nodes []*node, i int) *node {
	if nodes[i].Kind != syntax.StmtCall || i+1 == len(nodes) {
		return nil
	}
	if next := nodes[i+1]; next.label == nil && (next.Kind == syntax.StmtReturn || next.Kind == syntax.StmtGoto) {
		return next
	}
	return nil
}

// assigns lists the variables that nodes[i] sets, not counting those in an
// if or either, which can take a label of their own.
func (lb *labeller) assigns(nodes []*node, i int) (names []string) {
	n := nodes[i]
	p := lb.procedure
	if lb.modular || i > 0 && tailOf(nodes, i-1) == n {
		return nil
	}
	tail := tailOf(nodes, i)
	switch {
	case n.Kind == syntax.StmtAssign:
		for _, a := range n.Assigns {
			root, _ := selection(a.Target, scope{names: n.names})
			names = append(names, root.expr.Text)
		}
	case n.Kind == syntax.StmtWith:
		walk(n.blocks[0], func(n *node) {
			if n.Kind != syntax.StmtWith {
				names = append(names, lb.assigns([]*node{n}, 0)...)
			}
		})
	case p == nil:
	case n.Kind == syntax.StmtReturn, n.Kind == syntax.StmtCall && (n.Name.Text == p.Name.Text || tail != nil && tail.Kind == syntax.StmtReturn):
		for _, v := range slices.Concat(p.Params, p.Vars) {
			names = append(names, v.Name.Text)
		}
	}
	return names
}

func (lb *labeller) need(n *node, why string, inWith bool) {
	switch {
	case inWith:
		lb.l.errorf(n.Pos, "this statement needs a label, because %s, but a label cannot be inside a `with`", why)
		return
	case !lb.insert:
		lb.l.errorf(n.Pos, "this statement needs a label, because %s", why)
	}
	lb.added++
	n.label = &syntax.Label{Name: syntax.Name{Text: fmt.Sprintf("Lbl_%d", lb.added), Pos: n.Pos}}
}

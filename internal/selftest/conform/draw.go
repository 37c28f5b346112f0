package conform

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// This file draws the shape of a design, and actions.go what its processes do.
//
// A drawn design shows all that it does. Its processes' variables are integers marked
// @status, each step with an effect changes one, and each value read is stored in one.
// It comes to rest, since all work but answering clients uses up the variable fuel.

// Design is a random design, and what a run needs to know of it.
type Design struct {
	Seed uint64
	// Files has the text of the module, its .cfg file and its settings, by name.
	Files map[string]string
	// Features names the resources, views, settings and marks that it uses.
	Features []string
	// NoSplit says that it is built with --no-split.
	NoSplit bool

	// calm says that its runs have no faults.
	calm   bool
	roles  []*role
	links  []*link
	fronts []*front
}

// role is one kind of node.
type role struct {
	size      int
	disk      bool
	processes []*process
}

// link is a global through which processes send messages.
type link struct {
	name     string
	reliable bool
	own      bool // it has the design's own macro
	guarded  bool // a reader may refuse a message
	boxes    bool // each process has two mailboxes, <<id, 1>> and <<id, 2>>
	members  []*process
}

// frontKind is a way in which clients reach a node.
type frontKind int

const (
	portFront   frontKind = iota
	callFront             // an input with replies
	inputFront            // an input alone
	outputFront           // an output alone
)

// front is a port or a channel. Each node of one role has one.
type front struct {
	name string
	kind frontKind
	role *role
}

// drawing is a design that is being drawn.
type drawing struct {
	*Design
	*rand.Rand
	splits bool // it may declare splits
	// ordersNonces says that it compares nonces by size. The model has every order of only a few.
	ordersNonces bool
	hazard       string
	fenced       *front // the port that is used via Fence, if any
	globals      []string
	declared     map[string]bool
	macros       []string
	never        []string
	tables       []string // of the settings
	clients      []string // the branches of the client's step
}

// Draw makes the design that goes with a seed.
func Draw(seed uint64) *Design {
	d := &drawing{Design: &Design{Seed: seed}, Rand: rand.New(rand.NewPCG(seed, 1)), declared: map[string]bool{}}
	d.splits = d.oneIn(2)
	if d.oneIn(hazardOdds) {
		d.hazard = pick(d.Rand, ownMessage, noSuchNode, secondPort, clientsGlobal)
	}
	d.NoSplit = d.oneIn(10)
	if d.NoSplit {
		d.uses("no-split")
	}
	d.drawRoles()
	for i := range d.IntN(3) {
		d.drawLink(fmt.Sprint("net", i+1))
	}
	for _, r := range d.roles {
		for range 1 + d.IntN(4)/3 {
			d.drawFront(r)
		}
	}
	d.ordersNonces = len(d.processes()) == 1 && d.roles[0].size == 1 && d.oneIn(10)
	for _, p := range d.processes() {
		p.drawActions()
	}
	if d.ordersNonces {
		d.processes()[0].compareNonces()
	}
	d.Files = map[string]string{"D.tla": d.module(), "D.cfg": d.config(), "instep.toml": d.settings()}
	slices.Sort(d.Features)
	d.Features = slices.Compact(d.Features)
	return d.Design
}

func (d *drawing) oneIn(n int) bool { return d.IntN(n) == 0 }

// The hazards are things that the runtime cannot do as a naive model would. The tool
// may refuse them, so only one design in hazardOdds has one.
const (
	ownMessage    = "read of a message that the step sent"
	noSuchNode    = "message to no node"
	secondPort    = "port of a second process"
	clientsGlobal = "client writes a node's global"

	hazardOdds = 20
)

// risks reports whether the design has a hazard, at a place where it can.
func (d *drawing) risks(hazard string) bool {
	if d.hazard == hazard {
		d.uses(hazard)
	}
	return d.hazard == hazard
}

func (d *drawing) uses(feature string) { d.Features = append(d.Features, feature) }

func pick[T any](r *rand.Rand, items ...T) T { return items[r.IntN(len(items))] }

func (d *Design) processes() (all []*process) {
	for _, r := range d.roles {
		all = append(all, r.processes...)
	}
	return all
}

func (d *drawing) drawRoles() {
	for i := range 1 + d.IntN(5)/4 {
		r := &role{size: pick(d.Rand, 1, 2, 3, 3), disk: d.IntN(5) < 3}
		if i > 0 {
			r.size = 1
			d.uses("two roles")
		}
		d.roles = append(d.roles, r)
		for j := range 1 + d.IntN(4)/3 {
			if j > 0 {
				d.uses("node of two processes")
			}
			number := len(d.processes())
			r.processes = append(r.processes, &process{drawing: d, role: r, name: string(rune('A' + number)), base: 10 * number})
		}
	}
}

func (d *drawing) drawLink(name string) {
	l := &link{name: name, reliable: d.oneIn(2), own: d.oneIn(3)}
	if !slices.ContainsFunc(d.roles, func(r *role) bool { return !r.disk }) || slices.ContainsFunc(d.links, func(l *link) bool { return l.reliable }) {
		l = &link{name: name}
	}
	mailboxes := 0
	for _, p := range d.processes() {
		if !p.role.disk || !l.reliable && !l.own {
			l.members = append(l.members, p)
			mailboxes += p.role.size
		}
	}
	d.links = append(d.links, l)
	initial := "Links(" + l.ids() + ")"
	var settings []string
	if l.own {
		keys := l.ids()
		l.boxes = d.oneIn(3)
		if l.boxes {
			d.uses("two mailboxes")
			keys = "(" + keys + ") \\X {1, 2}"
		}
		initial = "[n \\in " + keys + " |-> <<>>]"
		settings = append(settings, `views = { Count = "LinkLength", Toggle = "LinkEnabled" }`)
		settings = append(settings, fmt.Sprintf("kind = %q", map[bool]string{false: "link", true: "reliable-link"}[l.reliable]))
	} else if l.reliable && !d.oneIn(4) {
		d.uses("capacity")
		settings = append(settings, fmt.Sprint("capacity = ", 1+d.IntN(2)))
	}
	// A restart cuts each lane of a reliable link anywhere, so only a few short lanes can be searched.
	// The model has no faults for one with the design's own macro.
	if l.reliable && (l.own || len(settings) == 0 || mailboxes > 3) {
		d.calm = true
	}
	d.global(name, initial, settings...)
}

// ids is the set of the processes that use a link.
func (l *link) ids() string {
	var sets []string
	for _, p := range l.members {
		sets = append(sets, p.ids())
	}
	return strings.Join(sets, " \\cup ")
}

func (d *drawing) drawFront(r *role) {
	f := &front{name: fmt.Sprint("front", len(d.fronts)+1), role: r}
	if !r.disk && d.oneIn(2) {
		f.kind = pick(d.Rand, callFront, inputFront, outputFront)
	}
	d.fronts = append(d.fronts, f)
	queues := "[n \\in " + r.processes[0].ids() + " |-> <<>>]"
	switch f.kind {
	case portFront:
		var ids []string
		for _, p := range r.processes {
			ids = append(ids, p.ids())
		}
		d.global(f.name, "Ports("+strings.Join(ids, " \\cup ")+")", `type = "Int -> Int"`)
		d.client(f, opSend, "@ := PortSend(@, order.conn, order.seq, order.body)")
		d.client(f, opTake, "with (r \\in PortReplies(@, order.conn)) { await r.seq = order.seq /\\ r.body = order.body; @ := PortTake(@, r); }")
		d.client(f, opClose, "@ := PortClose(@, order.conn)")
		d.client(f, opPeek, "await PortReplies(@, order.conn) # {}")
	case callFront:
		replies := f.name + "Out[order.at]"
		d.global(f.name, queues, `kind = "input"`, `type = "Int"`, fmt.Sprintf(`replies = "%sOut"`, f.name))
		d.global(f.name+"Out", queues, `kind = "output"`, `type = "Int"`)
		d.client(f, opSend, "@ := Append(@, order.body)")
		d.client(f, opTake, takeHead(replies))
		d.client(f, opPeek, "await "+replies+" # <<>>")
		d.client(f, opReset, "@ := <<>>; "+replies+" := <<>>")
	case inputFront:
		d.global(f.name, queues, `kind = "input"`, `type = "Int"`)
		d.client(f, opSend, "@ := Append(@, order.body)")
		d.client(f, opReset, "@ := <<>>")
	case outputFront:
		d.global(f.name, queues, `kind = "output"`, `type = "Int"`)
		d.client(f, opTake, takeHead("@"))
		d.client(f, opReset, "@ := <<>>")
	}
}

func takeHead(queue string) string {
	return fmt.Sprintf("await %s # <<>> /\\ Head(%[1]s) = order.body; %[1]s := Tail(%[1]s)", queue)
}

// client says what the model's client does on an order. In body, @ is the front of the node that the order names.
func (d *drawing) client(f *front, op clientOp, body string) {
	body = strings.ReplaceAll(body, "@", f.name+"[order.at]")
	d.clients = append(d.clients, fmt.Sprintf("await order.op = %q /\\ order.front = %q; %s;", op, f.name, body))
}

// global declares a variable with its settings, unless it has been declared.
func (d *drawing) global(name, initial string, settings ...string) string {
	if !d.declared[name] {
		d.declared[name] = true
		d.globals = append(d.globals, name+" = "+initial)
		if len(settings) > 0 {
			d.tables = append(d.tables, fmt.Sprintf("[resource.%s]\n%s", name, strings.Join(settings, "\n")))
		}
	}
	return name
}

// ownMacros are the mapping macros that a design may declare. Each promises no more than what stands behind it.
var ownMacros = map[string]string{
	"Bag": `read { with (i \in DOMAIN $variable, m = $variable[i]) { $variable := SubSeq($variable, 1, i - 1) \o SubSeq($variable, i + 1, Len($variable)); yield m; } }
        write { yield Append($variable, $value); }`,
	"Queue": `read { await $variable # <<>>; with (m = Head($variable)) { $variable := Tail($variable); yield m; } }
        write { yield Append($variable, $value); }`,
	"Count":   `read { with (n \in 0..Len($variable)) { yield n; } } write { yield $variable; }`,
	"Toggle":  `read { yield TRUE; } write { yield $variable; }`,
	"Coin":    `read { with (b \in BOOLEAN) { yield b; } } write { yield $variable; }`,
	"Digit":   `read { with (k \in 0..2) { yield k; } } write { yield $variable; }`,
	"Counter": `read { $variable := $variable + 1; yield $variable; } write { yield $variable + ($value % 3); }`,
}

// config lifts every bound that a run could reach. Only the node that an order names can fail.
func (d *drawing) config() string {
	bounds := []string{fmt.Sprint("N = ", d.roles[0].size), "MaxUnflushed = 1000", "MaxClock = 20000", "MaxRepeats = 2", "MaxBatch = 1000", "MayFail <- Ordered"}
	if !d.calm {
		bounds = append(bounds, "MaxKills = 1000", "MaxCrashes = 1000", "MaxReboots = 1000", "MaxWipes = 1000", "MaxRollbacks = 1000")
	}
	if !d.ordersNonces {
		bounds = append(bounds, "NoncesInAnyOrder = 0") // the design cannot tell one order from another
	}
	return "SPECIFICATION Spec\nCHECK_DEADLOCK FALSE\nCONSTANTS\n    " + strings.Join(bounds, "\n    ") + "\n"
}

func (d *drawing) module() string {
	var b strings.Builder
	b.WriteString("---- MODULE D ----\nEXTENDS Integers, Sequences, FiniteSets, Instep\nCONSTANT N\n(* --mpcal D {\n")
	for _, macro := range d.macros {
		fmt.Fprintf(&b, "    %s\n", macro)
	}
	for _, p := range d.processes() {
		p.writeArchetype(&b)
	}
	b.WriteString("    variables\n")
	for _, g := range d.globals {
		declaration, marks, _ := strings.Cut(g, " \\* ")
		fmt.Fprintf(&b, "        %s, \\* %s\n", declaration, marks)
	}
	b.WriteString("        order = [op |-> \"\", at |-> 0]; \\* @ghost\n")
	for _, p := range d.processes() {
		p.writeInstance(&b)
	}
	fmt.Fprintf(&b, "    process (Client = %d) { obey: while (TRUE) {\n        either { await FALSE; }\n", clientID)
	for _, branch := range d.clients {
		fmt.Fprintf(&b, "        or { %s }\n", branch)
	}
	b.WriteString("    } }\n} *)\nOrdered(n) == n = order.at\n====\n")
	return b.String()
}

func (d *drawing) settings() string {
	var parts []string
	if len(d.never) > 0 {
		parts = append(parts, `never = ["`+strings.Join(d.never, `", "`)+`"]`)
	}
	parts = append(parts, fmt.Sprintf("replicas = \"N\"\n[constants]\nN = \"%d\"", d.roles[0].size))
	for _, r := range d.roles {
		if len(r.processes) > 1 {
			parts = append(parts, fmt.Sprintf("[[node]]\nprocesses = [%q, %q]", r.processes[0].name, r.processes[1].name))
		}
	}
	return strings.Join(append(parts, d.tables...), "\n\n") + "\n"
}

// Package plain makes nodes of the processes of an ordinary PlusCal algorithm, which
// talk through variables that the settings declare to be mailboxes.
//
// Each node runs its steps as they are written, on its own copy of a mailbox variable.
// The copy holds the messages that have arrived. Whatever a step adds for another node is
// taken out again and sent, so no way of writing a send or a receive has to be recognised.
//
// Compile gives the design that runs, in terms of standard links and timers. Model gives the
// design that is checked: its steps see the same copies, and messages take time to arrive.
// Both rest on one analysis of how steps use a variable, which is in usage.go.
package plain

import (
	"cmp"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// Settings is the part of instep.toml that is about plain processes.
type Settings struct {
	// Mailboxes declares the variables that hold messages. With one, every plain process is a node.
	Mailboxes map[string]Mailbox `toml:"mailbox,omitempty" json:",omitempty"`
	// Timeouts makes a label, or a branch of an either, wait that long between its runs.
	Timeouts map[string]string `toml:"timeout,omitempty" json:",omitempty"`
	// Clients has the processes in whose place real clients decide.
	Clients map[string]Client `toml:"client,omitempty" json:",omitempty"`
	// Ghosts lists variables that are only for properties, as the mark @ghost does.
	Ghosts []string `toml:"ghosts,omitempty" json:",omitempty"`
	// Durable keeps all of a node's state on disk, so that it goes on after a restart as if nothing had happened.
	Durable bool `toml:"durable,omitempty" json:",omitempty"`
}

// Mailbox is the settings of one variable that holds messages.
type Mailbox struct {
	// Kind is "set", "bag" or "sequence".
	Kind string `toml:"kind"`
	// To is TLA+ text that gives the process for which the message m is.
	To string `toml:"to,omitempty"`
	// Forget has, for a process, TLA+ text that says whether its node may drop the message m of a set that only grows.
	Forget map[string]string `toml:"forget,omitempty"`
	// Refines, if false, lets a step do with a part of such a set what it could not do with the whole.
	Refines *bool `toml:"refines,omitempty"`
	// Capacity is how many messages may wait at one node, or for one node.
	Capacity int `toml:"capacity,omitempty"`
}

// Options is Settings, and what the other settings say about processes and variables.
type Options struct {
	Settings
	Nodes     [][]string // the processes that share a node
	Single    []string   // the processes whose instances are all on one node
	ModelOnly []string
	Never     []string          // branches that are not compiled, as LABEL/N
	Links     []string          // variables that are declared as links, and are mailboxes if plain processes use them
	Private   []string          // variables of which each node is to have its own copy
	Resources []string          // variables that are declared to be resources of any kind
	Periods   map[string]string // of resources, by variable
	// TrackAll lets every message take time in the model, also where no step can tell. Tests compare the two models.
	TrackAll bool
	// KeepCopies makes the model keep each copy of a message to a set, even if that makes it infinite.
	KeepCopies bool
	// Edges makes the model's clients choose among the extremes of their values.
	Edges bool
	// ForTLC leaves out the search for late messages, since that asks whether expressions have values.
	ForTLC bool
	// Filled, if set, is a probe that the model evaluates where a box holds as many messages as its capacity.
	Filled *ir.Expr
}

var settingsFile = diag.Pos{File: "instep.toml"}

// design is a lowered design while it is being transformed.
type design struct {
	*lower.Loaded
	Options
	machine   *eval.Machine
	roles     [][]*ir.Process // the plain processes that share a node
	instances []instance      // of those processes, by node
	boxes     []*mailbox
	ports     []*port
	asked     []*ir.Var // the globals of which keepsItsKeys is finding out
	repeats   repeats
	settling  map[*ir.Process][]*ir.Var // the variables that a process changes only so often
	errs      diag.List

	// What the model adds to its next-state action.
	arrivals []arrival
	actions  []*ir.Expr
}

// instance is a process with one of its ids.
type instance struct {
	process *ir.Process
	id      value.Value
	node    int // counted from 0, over all roles
}

// Place marks the plain processes that are nodes, and the ghosts. Compile and Model do that too.
func Place(d *ir.Design, o Options) {
	o = o.withLinks(d)
	for _, p := range d.Processes {
		grouped := slices.Contains(slices.Concat(o.Nodes...), p.Name)
		p.Placed = p.Archetype == "" && p.IDs != nil && !slices.Contains(o.ModelOnly, p.Name) && (grouped || len(o.Mailboxes) > 0)
	}
	for _, v := range d.Vars {
		v.Ghost = v.Ghost || slices.Contains(o.Ghosts, v.Name)
	}
}

// withLinks takes the links of a design that has no archetypes to be mailboxes.
func (o Options) withLinks(d *ir.Design) Options {
	if slices.ContainsFunc(d.Processes, func(p *ir.Process) bool { return p.Archetype != "" }) {
		return o
	}
	all := map[string]Mailbox{}
	for _, name := range o.Links {
		all[name] = Mailbox{}
	}
	maps.Copy(all, o.Mailboxes)
	o.Mailboxes = all
	return o
}

// Compile turns a design, in place, into the one that nodes run. The error is a diag.List.
func Compile(loaded *lower.Loaded, o Options) error {
	d := open(loaded, o)
	d.checkNames()
	d.ruleOut()
	d.expandBells()
	d.boxes = d.mailboxes()
	if len(d.errs) == 0 || len(d.boxes) > 0 && len(d.boxes) == len(d.Mailboxes) {
		d.separateState()
	}
	if len(d.errs) > 0 {
		return d.errs.Distinct()
	}
	d.addTimeouts()
	d.ports = d.openPorts()
	if len(d.roles) > 0 && len(d.errs) == 0 {
		d.evenChoices()
		d.connect()
	}
	for _, p := range d.ports {
		p.undoRefused()
	}
	return d.finish()
}

// Model turns a design, in place, into the one that is checked. The error is a diag.List.
func Model(loaded *lower.Loaded, o Options) error {
	if len(o.withLinks(loaded.Design).Mailboxes)+len(o.Clients) == 0 {
		return nil
	} else if err := loaded.RequireOwnAlgorithm(); err != nil {
		return err
	}
	d := open(loaded, o)
	if o.Edges {
		d.chooseEdges()
	}
	d.addRounds()
	d.boxes = d.mailboxes()
	watched := d.auditClients()
	if len(d.errs) > 0 {
		return d.errs.Distinct()
	}
	if !o.KeepCopies {
		d.repeats = d.findRepeats()
	}
	for _, a := range watched {
		a.findUnasked()
		a.addShadows()
	}
	d.watchBoxes()
	for _, b := range d.boxes {
		d.delay(b)
	}
	for _, a := range watched {
		a.traceCauses()
	}
	d.addActions()
	return d.finish()
}

func open(loaded *lower.Loaded, o Options) *design {
	Place(loaded.Design, o)
	d := &design{Loaded: loaded, Options: o.withLinks(loaded.Design)}
	if !slices.ContainsFunc(d.Design.Processes, func(p *ir.Process) bool { return p.Placed }) && len(d.Single) == 0 {
		return d
	}
	d.machine = eval.New(d.Design).Machine()
	d.makeTwins()
	for _, p := range d.Design.Processes {
		if p.Placed && !slices.Contains(slices.Concat(d.roles...), p) {
			d.roles = append(d.roles, d.roleOf(p))
		}
	}
	d.findInstances()
	return d
}

func (d *design) finish() error {
	for _, p := range d.Design.Processes {
		for _, step := range p.Steps {
			ir.NumberSites(step)
		}
	}
	return d.errs.Distinct().Err()
}

// roleOf lists the processes that share a node with p, in the order of the settings.
func (d *design) roleOf(p *ir.Process) []*ir.Process {
	i := slices.IndexFunc(d.Nodes, func(names []string) bool { return slices.Contains(names, p.Name) })
	if i < 0 {
		return []*ir.Process{p}
	}
	var role []*ir.Process
	for _, name := range d.Nodes[i] {
		if q := d.process(name); q != nil && q.Placed {
			role = append(role, d.Design.WithTwins(q)...)
		} else if q != nil && q.Archetype != "" {
			d.errorf(settingsFile, "%s is a plain process and %s an archetype instance, so they cannot share a node", p.Name, q.Name)
		}
	}
	return role
}

// findInstances pairs ids into nodes as package layout does, which also reports a role whose processes differ in number.
func (d *design) findInstances() {
	first := 0
	for _, role := range d.roles {
		nodes := 0
		for _, p := range role {
			ids := d.constant(p.IDs)
			if ids.Kind() != value.KindSet {
				continue
			}
			for n, id := range ids.Items() {
				d.instances = append(d.instances, instance{p, id, first + n})
			}
			nodes = max(nodes, ids.Len())
		}
		first += nodes
	}
	slices.SortStableFunc(d.instances, func(a, b instance) int { return cmp.Compare(a.node, b.node) })
}

// constant evaluates e. It reports a failure, and then gives value.None.
func (d *design) constant(e *ir.Expr) value.Value {
	v, err := d.machine.Const(e)
	if err == nil {
		return value.Keep(v)
	}
	known := len(d.errs)
	ir.Reach(func(e *ir.Expr) {
		if e.Op == ir.OpCall && e.Def.Body == nil {
			hint(d.errorf(e.Def.Pos, "the constant %s has no value", e.Def.Name),
				"the .cfg file is only for the model: put %s = \"VALUE\" under [constants] in instep.toml; `instep propose` prints them all", e.Def.Name)
		}
	}, e)
	if failure, ok := err.(*eval.Error); ok && len(d.errs) == known {
		d.errs = append(d.errs, failure.Diag())
	}
	return value.None
}

// checkNames refuses settings that name nothing, or that nothing can follow.
func (d *design) checkNames() {
	for _, name := range d.Ghosts {
		if d.variable(name) == nil {
			d.errorf(settingsFile, "ghosts: the design has no variable %s", name)
		}
	}
	if d.Durable && len(d.roles) == 0 {
		hint(d.errorf(settingsFile, "durable is for nodes of plain processes, and this design has none"), "mark an archetype's variables with @durable")
	}
}

func (d *design) process(name string) *ir.Process {
	return find(d.Design.Processes, func(p *ir.Process) bool { return p.Name == name })
}

func (d *design) variable(name string) *ir.Var {
	return find(d.Design.Vars, func(v *ir.Var) bool { return v.Name == name })
}

func find[T any](list []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(list, match); i >= 0 {
		return list[i]
	}
	return nil
}

// placed lists the plain processes that are nodes.
func (d *design) placed() []*ir.Process { return slices.Concat(d.roles...) }

func (d *design) instancesOf(p *ir.Process) []instance {
	return slices.DeleteFunc(slices.Clone(d.instances), func(in instance) bool { return in.process != p })
}

// mistake is an error that has been reported, and can still be given notes.
type mistake struct{ err *diag.Error }

func (d *design) errorf(pos diag.Pos, format string, args ...any) mistake {
	err := diag.Errorf(pos, format, args...)
	d.errs = append(d.errs, err)
	return mistake{err}
}

// note adds a related place.
func (m mistake) note(pos diag.Pos, format string, args ...any) {
	_ = m.err.Notef(pos, format, args...)
}

// hint adds advice.
func hint(m mistake, format string, args ...any) { m.note(diag.Pos{}, format, args...) }

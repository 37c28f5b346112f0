package redis

import (
	"slices"
	"strconv"

	"instep/gateway/respio"
	"instep/runtime/declare"
	"instep/runtime/schema"
)

// Codec turns a port's declared commands into its requests, and its replies into RESP.
type Codec struct {
	schema *schema.Schema
	// commands is searched in order: the declared ones, and then the gateway's own.
	commands []*command
	call     *command // FCALL, which is among them
	// shortcuts is searched in order too.
	shortcuts []shortcut
	nodes     map[string]int // the index of the node that has each id, as TLA+ text
	ids       []nodeID       // those that are integers
}

type nodeID struct {
	id    int64
	index int
}

// command is all that goes by one name.
type command struct {
	name      string
	forms     []*form    // of a declared command
	functions []*command // of FCALL, which has no forms

	// The rest is for one that the gateway answers by itself. Its args include its name.
	arity int // the number of args, or minus the least number
	local func(c *conn, e *respio.Encoder, args [][]byte)
	open  bool // allowed before AUTH
	// endsMulti says that it is allowed after MULTI.
	endsMulti bool
}

// form is a compiled declare.Command.
type form struct {
	syntax  *declare.Syntax
	keys    []int // among the fixed arguments
	inGroup []int // the offsets of the keys among the arguments that repeat
	refusal string
	writes  bool
	term    *declare.Term
	request *declare.Template
	answers []answer
	usual   []usual
	// wrapped has, for a form that takes a command, what each form of that becomes in it.
	wrapped map[*form]*form
	// setsID says that an argument goes in its request's idField, and hasID that this is never empty.
	setsID, hasID bool
	// needsID says that it would take effect twice if it were resent. The steps of a backup or a restore would not.
	needsID bool
	// lifetime is the place of the argument that says how long the design keeps its id, or -1.
	lifetime int
	// groups is that of the declaration.
	groups string
	// rewrite, if not nil, edits each reply before it is written. Such a form is a copy that belongs to one command.
	rewrite func(reply *respio.Encoder)
	// large says that its reply may be as large as a value: it reads, or has had such a reply.
	large  bool
	work   int  // what a request costs beyond its bytes and its keys
	isBare bool // no form wraps it
}

// NewCodec compiles the declarations of a design's port. A mistake in one is a *declare.Error.
func NewCodec(s *schema.Schema, port schema.Resource, declared declare.Port) (*Codec, error) {
	c := &Codec{schema: s, nodes: map[string]int{}, call: &command{name: Call, arity: -CallKey}}
	for index, n := range s.Nodes {
		for _, text := range n.IDs {
			c.nodes[text] = index
			if id, err := strconv.ParseInt(text, 10, 64); err == nil {
				c.ids = append(c.ids, nodeID{id, index})
			}
		}
	}
	shared, err := c.compileAnswers(port.Write, declared.Answers)
	if err != nil {
		return nil, err
	}
	forBackups, err := declared.Backup.Commands()
	if err != nil {
		return nil, err
	}
	hasIDs := slices.ContainsFunc(declared.Commands, givesID)
	var forms []*form
	for i, d := range slices.Concat(declared.Commands, forBackups) {
		f, err := c.compile(port, d, shared, hasIDs)
		if err == nil && declared.RoutedBy != "" && i < len(declared.Commands) && f.term != nil &&
			(f.writes || f.groups == "") {
			err = f.term.CheckRoutedBy(declared.RoutedBy, f.writes)
		}
		if err != nil {
			return nil, err
		}
		f.needsID = f.writes && (!f.hasID || f.lifetime >= 0) && i < len(declared.Commands)
		forms = append(forms, f)
		c.add(f)
	}
	for _, f := range forms {
		if err := c.compileWrapped(port, f, forms); err != nil {
			return nil, err
		}
	}
	for _, cmd := range c.commands {
		c.shortcuts = append(c.shortcuts, cmd.shortcuts()...)
	}
	c.commands = slices.Concat(c.commands, []*command{c.call}, localCommands())
	return c, nil
}

func (c *Codec) compile(port schema.Resource, d declare.Command, shared []answer, hasIDs bool) (*form, error) {
	syntax, err := declare.ParseSyntax(d.Syntax)
	if err != nil {
		return nil, err
	}
	at := declare.Place{Source: d.Syntax}
	if slices.ContainsFunc(localCommands(), func(local *command) bool { return local.name == syntax.Name }) {
		return nil, at.Errorf("the gateway answers this command by itself, so a design cannot declare it")
	} else if (d.Request == "") == (d.Refuse == "") {
		return nil, at.Errorf("a command needs either `request` or `refuse`")
	}
	f := &form{syntax: syntax, refusal: d.Refuse, writes: !d.Reads, large: d.Reads, groups: d.Groups, isBare: !d.MayBeWrapped(syntax)}
	if f.lifetime, err = d.LifetimeIndex(syntax); err != nil {
		return nil, err
	}
	for i, p := range syntax.Params {
		if p.Key && i < syntax.Fixed {
			f.keys = append(f.keys, i)
		} else if p.Key {
			f.inGroup = append(f.inGroup, i-syntax.Fixed)
		}
	}
	if err := f.checkGroups(); err != nil || f.refusal != "" {
		return f, err
	}
	f.term, err = declare.ParseTerm(d.Request, syntax)
	if err != nil {
		return nil, err
	} else if id, isGiven := f.term.Argument(idField); isGiven && f.writes && (syntax.Wraps || hasIDs) {
		f.setsID, f.hasID = true, id.Kind != declare.Bytes || id.Min > 0
	}
	if syntax.Wraps {
		return f, nil
	}
	if f.request, err = declare.NewTemplate(c.schema, port.Read, f.term); err != nil {
		return nil, err
	}
	own, err := c.compileAnswers(port.Write, d.Answers)
	f.answers = append(own, shared...)
	if err == nil && len(f.answers) == 0 {
		f.answers, err = c.compileAnswers(port.Write, []declare.Answer{{Send: "value reply"}})
	}
	f.usual = c.usualOf(f.answers)
	return f, err
}

// compileWrapped gives a form that takes a command its request for each one that writes.
func (c *Codec) compileWrapped(port schema.Resource, outer *form, all []*form) error {
	if !outer.syntax.Wraps || outer.refusal != "" {
		return nil
	}
	outer.wrapped = map[*form]*form{}
	for _, inner := range all {
		if inner.isBare || inner.setsID && outer.setsID {
			continue
		}
		term, err := outer.term.Wrap(inner.term)
		if err != nil {
			return err
		}
		both := *inner
		both.setsID = outer.setsID || inner.setsID
		both.needsID = outer.needsID && inner.needsID
		both.lifetime = outer.lifetime
		if both.request, err = declare.NewTemplate(c.schema, port.Read, term); err != nil {
			return err
		}
		outer.wrapped[inner] = &both
	}
	return nil
}

// find gives nil if no command has the name.
func (c *Codec) find(name []byte) *command {
	for _, cmd := range c.commands {
		if respio.Is(name, cmd.name) {
			return cmd
		}
	}
	return nil
}

// index is the place in its group of the node with an id, or -1.
func (c *Codec) index(id int64, replicas int) int {
	if len(c.nodes) == 0 && id >= 1 && id <= int64(replicas) {
		return int(id - 1)
	}
	for _, n := range c.ids {
		if n.id == id {
			return n.index
		}
	}
	return -1
}

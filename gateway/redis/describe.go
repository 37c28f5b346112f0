package redis

import (
	"cmp"
	"slices"
	"strconv"

	"instep/gateway/respio"
)

// This file answers COMMAND.

func (c *conn) command(e *respio.Encoder, args [][]byte) {
	switch codec := c.router.codec; {
	case len(args) == 1 || len(args) == 2 && respio.Is(args[1], "info"):
		e.Array(len(codec.commands))
		for _, cmd := range codec.commands {
			cmd.describe(e)
		}
	case respio.Is(args[1], "info"):
		e.Array(len(args) - 2)
		for _, name := range args[2:] {
			if cmd := codec.find(name); cmd != nil {
				cmd.describe(e)
			} else {
				e.Null()
			}
		}
	case respio.Is(args[1], "getkeys") && len(args) > 2:
		codec.listKeys(e, args[2:])
	case respio.Is(args[1], "count"):
		e.Int(len(codec.commands))
	default:
		e.Error(respio.ErrSubcommand(args))
	}
}

// listKeys answers COMMAND GETKEYS.
func (c *Codec) listKeys(e *respio.Encoder, args [][]byte) {
	var keys []string
	r := request{noteKey: func(key []byte) { keys = append(keys, string(key)) }}
	switch cmd := c.find(args[0]); {
	case cmd == nil:
		e.Error("ERR Invalid command specified")
	case cmd == c.call && CountedKeys(args) != nil:
		e.Array(len(CountedKeys(args)))
		e.Words(CountedKeys(args))
	case cmd != c.call && !slices.ContainsFunc(cmd.forms, (*form).hasKeys):
		e.Error("ERR The command has no key arguments")
	case r.fill(c, cmd, args) == respio.ErrArity(cmd.name):
		e.Error("ERR Invalid number of arguments specified for command")
	case keys == nil:
		e.Error("ERR Invalid arguments specified for command")
	default:
		e.Array(len(keys))
		e.Bulks(keys...)
	}
}

func (f *form) hasKeys() bool { return len(f.keys)+len(f.inGroup) > 0 }

// describe writes a command's entry in the reply to COMMAND, from which clients learn where its keys are.
func (cmd *command) describe(e *respio.Encoder) {
	arity := cmd.arity
	var first, last, step int
	if cmd.forms != nil {
		arity = cmd.declaredArity()
	}
	for _, f := range cmd.forms {
		if first == 0 {
			first, last, step = f.keyRange()
		}
	}
	if cmd.name == Call || cmd.forms != nil && cmd.forms[0].syntax.IsFunction() {
		first, last, step = CallKey, CallKey, 1
	}
	e.Array(10)
	e.Bulk(cmd.name)
	e.Int(arity)
	flags := append(cmd.flags(), cmd.anyKeyFlags()...)
	e.Array(len(flags))
	for _, flag := range flags {
		e.Line('+', flag)
	}
	e.Int(first)
	e.Int(last)
	e.Int(step)
	e.Raw("*0\r\n*0\r\n*0\r\n")
	e.Array(len(cmd.functions))
	for _, function := range cmd.functions {
		function.describe(e)
	}
}

// Flags in the reply to COMMAND that Redis does not have. They tell a proxy how to send a command.
const (
	// WrapsFlag says that it has an id, or gives one to another command.
	WrapsFlag = "wraps"
	// BareFlag says that no other command can give it an id.
	BareFlag = "bare"
	// UncountedFlag is followed by the place of its `lifetime` among those arguments that are no keys.
	UncountedFlag = "uncounted_"
	// LifetimeFlag is followed by the place of its `lifetime` among the arguments, where that of the first is 0.
	LifetimeFlag = "lifetime_"
	// WaitsFlag says that it has an id and names a key of any slot, so its reply may wait for another group.
	WaitsFlag = "waits"
	// AnyKeyFlag is followed by the place of an argument that is a key of any slot. With a "+" after it, each later one may be too.
	AnyKeyFlag = "anykey_"
	// GroupsFlag is followed by the `groups` of a command without a key, or by FirstGroup if it declares none.
	GroupsFlag = "groups_"
	FirstGroup = "first"
)

func (cmd *command) flags() []string {
	if cmd.local != nil {
		return []string{"fast"}
	} else if cmd.name == Call {
		return []string{"write"}
	}
	some := func(holds func(*form) bool) bool { return slices.ContainsFunc(cmd.forms, holds) }
	flags := []string{"readonly"}
	if some(func(f *form) bool { return f.writes }) {
		flags[0] = "write"
	}
	groups := cmd.forms[0].groups
	if at := cmd.forms[0].lifetime; at >= 0 && !some(func(f *form) bool { return f.lifetime != at }) {
		if cmd.forms[0].hasAnyKey() {
			flags = append(flags, WaitsFlag)
		}
		uncounted := slices.DeleteFunc(slices.Clone(cmd.forms[0].syntax.Params[:at]), isKey)
		return append(flags, LifetimeFlag+strconv.Itoa(at), UncountedFlag+strconv.Itoa(len(uncounted)))
	} else if !some(func(f *form) bool { return !f.hasID || f.needsID }) {
		return append(flags, WrapsFlag)
	} else if flags[0] == "write" && !some(func(f *form) bool { return !f.isBare && !f.setsID }) {
		flags = append(flags, BareFlag)
	}
	if !some(func(f *form) bool { return f.hasKeys() || f.groups != groups }) {
		return append(flags, GroupsFlag+cmp.Or(groups, FirstGroup))
	}
	return flags
}

func (cmd *command) anyKeyFlags() (flags []string) {
	for _, f := range cmd.forms {
		for i, p := range f.syntax.Params {
			if p.AnyKey && i < f.syntax.Fixed {
				flags = append(flags, AnyKeyFlag+strconv.Itoa(i))
			} else if p.AnyKey {
				flags = append(flags, AnyKeyFlag+strconv.Itoa(f.syntax.Fixed)+"+")
			}
		}
	}
	return flags
}

func (cmd *command) declaredArity() int {
	fewest, _ := cmd.forms[0].syntax.Arity()
	varies := false
	for _, f := range cmd.forms {
		least, more := f.syntax.Arity()
		varies = varies || more || least != fewest
		fewest = min(fewest, least)
	}
	fewest += len(cmd.forms[0].syntax.Head())
	if varies {
		return -fewest
	}
	return fewest
}

// keyRange gives the positions of a form's keys, if they are evenly spaced, and otherwise of the first. -1 is the end.
func (f *form) keyRange() (first, last, step int) {
	var at []int
	for _, i := range f.keys {
		at = append(at, 1+i)
	}
	for repeat := range 2 {
		for _, offset := range f.inGroup {
			at = append(at, 1+f.syntax.Fixed+repeat*f.syntax.Group()+offset)
		}
	}
	if len(at) == 0 {
		return 0, 0, 0
	} else if len(at) == 1 {
		return at[0], at[0], 1
	}
	for i := range at {
		if at[i] != at[0]+i*(at[1]-at[0]) {
			return at[0], at[0], 1
		}
	}
	last = at[len(at)-1]
	if len(f.inGroup) > 0 {
		last = -1
	}
	return at[0], last, at[1] - at[0]
}

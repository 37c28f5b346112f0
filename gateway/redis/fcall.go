package redis

import (
	"slices"
	"strings"

	"instep/gateway/respio"
	"instep/runtime/declare"
)

// Call is the command that reaches the declared functions, and each other command that begins with a key.
// It is followed by a name and a number of keys, so the first key is its argument CallKey.
const (
	Call    = "fcall"
	CallKey = 3
)

// add puts a form among those of its name.
func (c *Codec) add(f *form) {
	list := &c.commands
	if f.syntax.IsFunction() {
		list = &c.call.functions
	}
	i := slices.IndexFunc(*list, func(cmd *command) bool { return cmd.name == f.syntax.Name })
	if i < 0 {
		i = len(*list)
		*list = append(*list, &command{name: f.syntax.Name})
	}
	(*list)[i].forms = append((*list)[i].forms, f)
}

// resolve gives the command that some args stand for, and its own args. The first of those is no name if it was called.
func (c *Codec) resolve(cmd *command, args [][]byte) (_ *command, own [][]byte, refusal string) {
	if cmd != c.call {
		return cmd, args, ""
	} else if len(args) < CallKey {
		return nil, nil, respio.ErrArity(Call)
	}
	switch cmd = c.callee(args[1]); {
	case cmd == nil:
		return nil, nil, respio.ErrFunction
	case view(args[2]) == "1":
		return cmd, args[CallKey-1:], ""
	}
	keys := CountedKeys(args)
	if own = c.placeKeys(cmd, keys, args[CallKey+len(keys):]); own == nil {
		return nil, nil, errKeyCount
	}
	return cmd, slices.Insert(own, 0, args[1]), ""
}

// callee gives nil if FCALL reaches nothing by the name.
func (c *Codec) callee(name []byte) *command {
	for _, function := range c.call.functions {
		if respio.Is(name, strings.TrimPrefix(function.name, declare.FunctionPrefix)) {
			return function
		}
	}
	cmd := c.find(name)
	if cmd == nil || cmd.forms == nil || slices.ContainsFunc(cmd.forms, func(f *form) bool { return !f.syntax.BeginsWithKey() }) {
		return nil
	}
	return cmd
}

// hasID reports whether the request has an id that the design will remember.
func (r *request) hasID() bool {
	return r.form.lifetime >= 0 && view(r.values[r.form.lifetime]) != "0"
}

package redis

import (
	"fmt"
	"strconv"
)

// command is one line of the table. Its args include its name.
type command struct {
	name  string
	arity int // the number of args, or minus the least number
	step  int // 0 for one key, or the distance between keys that go on to the end
	op    Op
	shape func(r *request, args [][]byte) (refusal string) // if the args are not the op's as they are
	local func(c *conn, e *encoder, args [][]byte)         // if the gateway answers by itself
	open  bool                                             // allowed before AUTH
}

// commands is searched in order, so the commonest come first.
var commands []command

func init() {
	commands = []command{
		{name: "get", arity: 2, op: OpGet},
		{name: "set", arity: -3, op: OpSet, shape: setOptions},
		{name: "incr", arity: 2, op: writes("incrby"), shape: byOne},
		{name: "incrby", arity: 3, op: writes("incrby")},
		{name: "decr", arity: 2, op: writes("decrby"), shape: byOne},
		{name: "decrby", arity: 3, op: writes("decrby")},
		{name: "del", arity: -2, step: 1, op: writes("del")},
		{name: "exists", arity: -2, step: 1, op: reads("exists")},
		{name: "mget", arity: -2, step: 1, op: OpMget},
		{name: "mset", arity: -3, step: 2, op: writes("mset")},
		{name: "once", arity: -6, op: OpSet, shape: once},
		{name: "ticket", arity: 2, op: reads("ticket")},
		{name: "setnx", arity: 3, op: OpSetIf, shape: setNX},
		{name: "getset", arity: 3, op: OpSetIf, shape: getSet},
		{name: "unlink", arity: -2, step: 1, op: writes("del")},
		{name: "ping", arity: -1, local: (*conn).ping},
		{name: "echo", arity: 2, local: (*conn).ping},
		{name: "hello", arity: -1, local: (*conn).hello, open: true},
		{name: "auth", arity: -2, local: (*conn).auth, open: true},
		{name: "quit", arity: -1, local: (*conn).quit, open: true},
		{name: "cluster", arity: -2, local: (*conn).cluster},
		{name: "client", arity: -2, local: (*conn).client},
		{name: "command", arity: -1, local: (*conn).command},
		{name: "config", arity: -3, local: (*conn).config},
		{name: "info", arity: -1, local: (*conn).info},
		{name: "select", arity: 2, local: (*conn).selectDB},
		{name: "asking", arity: 1, local: (*conn).agree},
		{name: "readonly", arity: 1, local: (*conn).agree},
		{name: "readwrite", arity: 1, local: (*conn).agree},
		{name: "multi", arity: 1, local: (*conn).transaction},
		{name: "exec", arity: 1, local: (*conn).transaction},
		{name: "discard", arity: 1, local: (*conn).transaction},
	}
}

const (
	errSyntax    = "ERR syntax error"
	errCrossSlot = "CROSSSLOT Keys in request don't hash to the same slot"
)

var (
	errKey     = fmt.Sprintf("ERR key is longer than %d bytes", MaxKey)
	errValue   = fmt.Sprintf("ERR value is longer than %d bytes", MaxValue)
	errRequest = fmt.Sprintf("ERR request is longer than %d bytes or has more than %d arguments", MaxRequest, MaxArgs)
	errID      = fmt.Sprintf("ERR a request id has from 1 to %d bytes", MaxID)

	wordOne, wordNX, wordXX, wordIfEq, wordGet = []byte("1"), []byte("nx"), []byte("xx"), []byte("ifeq"), []byte("get")
)

func errUnknown(name []byte) string { return "ERR unknown command " + quote(name) }

// lookup finds the command and checks the number of its arguments.
func lookup(args [][]byte) (cmd *command, refusal string) {
	for i := range commands {
		if cmd = &commands[i]; !is(args[0], cmd.name) {
			continue
		}
		if n := len(args); n != cmd.arity && (cmd.arity > 0 || n < -cmd.arity) || cmd.step == 2 && n%2 == 0 {
			return nil, "ERR wrong number of arguments for '" + cmd.name + "' command"
		}
		return cmd, ""
	}
	return nil, errUnknown(args[0])
}

// request is a command on its way to becoming a body.
type request struct {
	op     Op
	key    []byte
	args   [][]byte
	id     []byte
	ticket int64
	slot   int
	asFlag bool // ok and nil are to be sent as 1 and 0
	spare  [4][]byte
}

// fill turns a command of the store into r.
func (r *request) fill(cmd *command, args [][]byte) (refusal string) {
	r.op, r.key, r.args, r.id, r.ticket, r.asFlag = cmd.op, args[1], args[2:], nil, 0, false
	if len(r.key) > MaxKey {
		return errKey
	}
	r.slot = Slot(r.key)
	for i := 1 + cmd.step; cmd.step > 0 && i < len(args); i += cmd.step {
		if len(args[i]) > MaxKey {
			return errKey
		} else if Slot(args[i]) != r.slot {
			return errCrossSlot
		}
	}
	if cmd.shape != nil {
		return cmd.shape(r, args)
	}
	return ""
}

func byOne(r *request, _ [][]byte) string {
	r.args = append(r.spare[:0], wordOne)
	return ""
}

func setNX(r *request, args [][]byte) string {
	r.args, r.asFlag = append(r.spare[:0], args[2], wordNX, nil, nil), true
	return ""
}

func getSet(r *request, args [][]byte) string {
	r.args = append(r.spare[:0], args[2], nil, nil, wordGet)
	return ""
}

func setOptions(r *request, args [][]byte) string {
	var cond, compare, get []byte
	for i := 3; i < len(args); i++ {
		switch option := args[i]; {
		case is(option, "nx") && (cond == nil || is(cond, "nx")):
			cond = wordNX
		case is(option, "xx") && (cond == nil || is(cond, "xx")):
			cond = wordXX
		case is(option, "ifeq") && cond == nil && i+1 < len(args):
			i++
			cond, compare = wordIfEq, args[i]
		case is(option, "get"):
			get = wordGet
		case is(option, "keepttl"):
		case is(option, "ex"), is(option, "px"), is(option, "exat"), is(option, "pxat"):
			return "ERR keys do not expire in this store, so SET takes no " + quote(option)
		default:
			return errSyntax
		}
	}
	if r.args = args[2:3]; cond != nil || get != nil {
		r.op, r.args = OpSetIf, append(r.spare[:0], args[2], cond, compare, get)
	}
	return ""
}

// once is ONCE key ticket id COMMAND args...
func once(r *request, args [][]byte) string {
	slot, id, inner := r.slot, args[3], args[4:]
	ticket, err := strconv.ParseInt(view(args[2]), 10, 64)
	cmd, refusal := lookup(inner)
	switch {
	case err != nil || ticket < 0:
		return "ERR the ticket is not an integer that TICKET gave"
	case len(id) == 0 || len(id) > MaxID:
		return errID
	case cmd == nil:
		return refusal
	case !cmd.op.Writes() || cmd.name == "once":
		return "ERR ONCE takes a write, and " + quote(inner[0]) + " is not one"
	}
	if refusal = r.fill(cmd, inner); refusal == "" && r.slot != slot {
		return errCrossSlot
	}
	r.id, r.ticket = id, ticket
	return refusal
}

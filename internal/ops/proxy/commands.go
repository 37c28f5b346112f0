package proxy

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"instep/gateway/redis"
	"instep/gateway/respio"
	"instep/internal/ops/resp"
	"instep/runtime/declare"
)

// command is what the cluster's reply to COMMAND says of a declared command.
type command struct {
	arity  int
	key    int // the place of its first key, or 0
	effect effect
	// lifetime, if not 0, is the place of the argument that says how long its id lasts, as if it were not called by FCALL.
	lifetime  int
	uncounted int    // that place among the arguments that are no keys
	waits     bool   // its reply may wait for another group
	groups    string // for one without a key: as it was declared, redis.FirstGroup, or empty if that is not known
	anyKeys   []places
	// otherSlots has the slots of those keys, in one use of it.
	otherSlots []uint16
}

// places is a run of a command's arguments, as if it were not called by FCALL.
type places struct{ from, to int }

// allArguments is taken for the keys of a command that does not say where they are.
var allArguments = []places{{1, math.MaxInt}}

// redisGroups has the meaning of two commands in Redis. Hosts of release 0.4.0 say nothing of a command's groups.
var redisGroups = map[string]string{"dbsize": declare.Sum, "scan": declare.Scan}

// subcommandsAt is where the entry of FCALL has those of the functions.
const subcommandsAt = 9

var errCommands = errors.New("its reply to COMMAND is not a list of commands")

// parseCommands gives the declared commands, by their lower-case names.
func parseCommands(reply resp.Reply) (map[string]command, error) {
	commands := map[string]command{}
	entries := slices.Clone(reply.Items)
	for _, entry := range reply.Items {
		if len(entry.Items) > subcommandsAt {
			entries = append(entries, entry.Items[subcommandsAt].Items...)
		}
	}
	for _, entry := range entries {
		if len(entry.Items) < 4 {
			return nil, errCommands
		}
		name := content(entry.Items[0])
		cmd := command{arity: integer(entry.Items[1]), key: max(integer(entry.Items[3]), 0), groups: redisGroups[name]}
		var flags []string
		for _, flag := range entry.Items[2].Items {
			flags = append(flags, content(flag))
			if err := cmd.takeFlag(content(flag)); err != nil {
				return nil, errCommands
			}
		}
		if cmd.waits = slices.Contains(flags, redis.WaitsFlag); cmd.waits && cmd.anyKeys == nil {
			cmd.anyKeys = allArguments // a host of release 0.5.0
		}
		switch {
		case slices.Contains(flags, redis.WrapsFlag), cmd.lifetime > 0:
			cmd.effect = writesOnce
		case slices.Contains(flags, redis.BareFlag) && !strings.HasPrefix(name, "session."): // the group refuses those with a number
			cmd.effect = writesUnnumbered
		case slices.Contains(flags, "write"):
			cmd.effect = writes
		case !slices.Contains(flags, "readonly"):
			continue // it is the gateway's own, and may change the connection that all clients share
		}
		commands[name] = cmd
	}
	if len(commands) == 0 {
		return nil, errCommands
	}
	commands["command"] = command{arity: -1, groups: redis.FirstGroup}
	return commands, nil
}

// takeFlag reads a flag that has a value.
func (cmd *command) takeFlag(flag string) error {
	name, value, _ := strings.Cut(flag, "_")
	digits, goesOn := strings.CutSuffix(value, "+")
	n, err := strconv.ParseUint(digits, 10, 16)
	place := 1 + int(n)
	switch name += "_"; {
	case name == redis.GroupsFlag:
		cmd.groups = value
		return nil
	case name == redis.LifetimeFlag:
		cmd.lifetime = place
	case name == redis.UncountedFlag:
		cmd.uncounted = place
	case name == redis.AnyKeyFlag && goesOn:
		cmd.anyKeys = append(cmd.anyKeys, places{place, math.MaxInt})
	case name == redis.AnyKeyFlag:
		cmd.anyKeys = append(cmd.anyKeys, places{place, place + 1})
	default:
		return nil
	}
	return err
}

// run carries out a command, or starts to. It reports false if the command must be given again later.
func (c *client) run(args [][]byte) (taken bool) {
	p := c.proxy
	name := appendLower(make([]byte, 0, 32), args[0])
	cmd, isDeclared := p.declared(name, args)
	var own local
	if !isDeclared {
		own = locals[string(name)]
		cmd.arity = own.arity
	}
	if c.awaitsSequel(cmd.effect, args) {
		return false
	}
	isSuspect := c.mayBeResend(cmd.effect, args)
	switch {
	case c.overruns(cmd.effect, isSuspect):
	case !isDeclared && respio.IsHTTP(name):
		c.reject(respio.Malformed, nil)
	case !isDeclared && own.run == nil:
		p.isOutdated = true
		c.refuse(respio.ErrUnknown(args[0]))
	case !respio.Fits(cmd.arity, args):
		c.refuse(respio.ErrArity(string(name)))
	case !c.isKnown && !own.isOpen:
		c.refuse(respio.ErrNoAuth)
	case c.InMulti && !own.endsMulti:
		c.say([]byte(respio.Queued))
	case !isDeclared:
		e := p.encoder(c.RESP3)
		if own.run(c, e, args); c.login != nil {
			return false
		}
		c.say(e.Buf)
	case isSuspect:
		c.refuse(c.recode(cmd.effect, errSuspect))
	case cmd.effect.mayDouble() && c.heard < p.drainsUntil:
		c.deny(cmd, errStalled)
	case p.isStopping:
		c.deny(cmd, errStopping)
	default:
		c.route(cmd, args)
	}
	return true
}

func (c *client) deny(cmd command, refusal string) {
	c.refuse(c.recode(cmd.effect, cmd.effect.denial(refusal)))
}

// denial gives the error for a command that was not run. One with an id may be the retry of one that was.
func (e effect) denial(refusal string) string {
	if e.hasID() {
		return respio.LeftOpen(refusal)
	}
	return refusal
}

func appendLower(to, word []byte) []byte {
	for _, b := range word {
		if b-'A' <= 'Z'-'A' {
			b += 'a' - 'A'
		}
		to = append(to, b)
	}
	return to
}

// route makes the requests of a declared command. It goes by the first key, whose group refuses keys of other slots.
func (c *client) route(cmd command, args [][]byte) {
	groups := c.proxy.groups
	switch {
	case cmd.key > 0 && cmd.key < len(args):
		q := c.enqueue(args, redis.Slot(args[cmd.key]), cmd)
		if q.isCall = respio.Is(args[0], redis.Call); cmd.waits {
			q.weight, q.farSlots = apart, farSlots(q)
		}
	case cmd.groups == declare.Sum:
		total := &respio.Total{Left: len(groups)}
		for _, g := range groups {
			c.enqueue(args, g.firstSlot, cmd).rewrite = total.Add
		}
	case cmd.groups == declare.Scan && len(args) > 1:
		c.scan(cmd, args)
	case cmd.groups == redis.FirstGroup || cmd.groups == declare.Any:
		c.enqueue(args, 0, cmd)
	default:
		c.deny(cmd, errNoRoute)
	}
}

// scan asks one group for one page. The bits above the group's own cursor say which, so the proxy keeps nothing.
func (c *client) scan(cmd command, args [][]byte) {
	groups := c.proxy.groups
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	group := cursor >> redis.CursorBits
	if err != nil || group >= uint64(len(groups)) {
		c.refuse(respio.ErrCursor)
		return
	}
	args[1] = strconv.AppendUint(nil, cursor%(1<<redis.CursorBits), 10)
	q := c.enqueue(args, groups[group].firstSlot, cmd)
	q.weight = heavy
	q.rewrite = func(page *respio.Encoder) {
		page.ChangeCursor(func(place uint64) uint64 {
			if place == 0 {
				return (group + 1) % uint64(len(groups)) << redis.CursorBits
			}
			return group<<redis.CursorBits | place
		})
	}
}

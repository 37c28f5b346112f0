package proxy

import (
	"strconv"
	"time"

	"instep/gateway/redis"
	"instep/runtime/declare"
)

// This file reads from a command's arguments what it touches, and whether it may be sent twice.

// idMargin is how long an id must outlast the proxy's timeout for its write to be resent. A slow node may take the resend that late.
const idMargin = 30 * time.Second

// declared gives the declared command that args stand for, with what they make of it. The name is their first, in lower case.
func (p *proxy) declared(name []byte, args [][]byte) (cmd command, ok bool) {
	cmd, ok = p.commands[string(name)]
	if ok && string(name) == redis.Call && len(args) > redis.CallKey {
		function := appendLower(append(make([]byte, 0, 32), declare.FunctionPrefix...), args[1])
		callee, isKnown := p.commands[string(function)]
		if !isKnown {
			callee, isKnown = p.commands[string(function[len(declare.FunctionPrefix):])]
		}
		if !isKnown {
			p.isOutdated = true
			callee = command{effect: writesUnnumbered, anyKeys: allArguments}
		}
		callee.arity, callee.key = cmd.arity, cmd.key
		cmd = callee
		if counted := len(redis.CountedKeys(args)); counted > 1 {
			cmd.anyKeys = []places{{2, 1 + counted}}
			if cmd.lifetime > 0 {
				cmd.lifetime = counted + cmd.uncounted
			}
		}
		args = args[redis.CallKey-1:]
	}
	for _, places := range cmd.anyKeys {
		for _, key := range args[min(places.from, len(args)):min(places.to, len(args))] {
			cmd.otherSlots = append(cmd.otherSlots, uint16(redis.Slot(key)))
		}
	}
	if cmd.lifetime > 0 && cmd.lifetime < len(args) {
		cmd.effect = p.effectOfLifetime(args[cmd.lifetime])
	}
	return cmd, ok
}

// effectOfLifetime gives that of a write with an id. One that lasts until a set time is refused from then on, and so is never run again.
func (p *proxy) effectOfLifetime(lifetime []byte) effect {
	if len(lifetime) == 0 || lifetime[0] == '@' {
		return writesOnce
	}
	switch seconds, err := strconv.Atoi(string(lifetime)); {
	case err != nil, float64(seconds) > (p.Timeout + idMargin).Seconds():
		return writesOnce
	case seconds == 0:
		return writesUnnumbered
	}
	return writesBriefly
}

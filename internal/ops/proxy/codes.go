package proxy

import (
	"slices"
	"strings"

	"instep/gateway/redis"
	"instep/gateway/respio"
)

// phpredis gives its caller false for an error whose code is ERR, as it does for a missing key or a SET with NX that has lost.
// It throws at other codes, and names no library. So such a client gets another code when a command fails for a reason that may pass.
//
// A write of unknown outcome keeps ERR, unless its client has said that it is phpredis: a program that knows only that
// error would take any other to say that the write had no effect.

var (
	// notRun begins the errors with which the proxy itself says so.
	notRun = []string{errLate, errPassed, errNoRoom, errStopping, errStalled, errOverrun}
	// passingFaults begin the errors that say nothing of a command or its key, and that it had no effect.
	passingFaults = slices.Concat(notRun, []string{respio.ErrTimeout, respio.ErrInterrupted, respio.ErrAnswered,
		errDisabled, "ERR the node is overloaded", "ERR a restore is loading"})
)

// recode gives an error the code that the client gets.
func (c *client) recode(effect effect, text string) string {
	begins := func(starts ...string) bool {
		return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(text, start) })
	}
	switch {
	case c.raisesErrors:
	case begins(notRun...), (effect == reads || c.isPHP) && begins(passingFaults...), effect == reads && begins(respio.ErrDropped):
		return respio.Unavailable + strings.TrimPrefix(text, "ERR ")
	case c.isPHP && begins("ERR outcome unknown"):
		return "UNKNOWN " + strings.TrimPrefix(text, "ERR ")
	}
	return text
}

// client answers CLIENT.
func (c *client) client(e *respio.Encoder, args [][]byte) {
	if c.prefix.Take(args) {
		e.OK()
		return
	}
	if len(args) == 4 && respio.Is(args[1], "setinfo") && respio.Is(args[2], "lib-name") {
		c.isPHP = strings.HasPrefix(strings.ToLower(string(args[3])), "phpredis")
		c.raisesErrors = !c.isPHP
		c.prefix = redis.PrefixingOf(string(args[3]))
		c.resendsAnew = redis.ResendsOnANewConnection(string(args[3]))
		c.isTimedWhole = redis.TimesPipelinesWhole(string(args[3]))
	}
	c.Client(e, args)
}

package proxy

import (
	"slices"
	"strings"

	"instep/gateway/redis"
	"instep/gateway/respio"
)

// phpredis gives its caller false for an error whose code is ERR, as it does for a missing key, and throws at other codes.
// It names no library. So such a client gets another code when a read fails for a reason that may pass.

// passingFaults begin the errors that say nothing of a command or its key.
var passingFaults = []string{respio.ErrTimeout, respio.ErrInterrupted, respio.ErrDropped, respio.ErrAnswered,
	errLate, errNoRoom, errStopping, errDisabled, "ERR the node is overloaded", "ERR a restore is loading"}

// recode gives an error the code that the client gets.
func (c *client) recode(effect effect, text string) string {
	if c.raisesErrors || effect != reads || !slices.ContainsFunc(passingFaults, func(start string) bool { return strings.HasPrefix(text, start) }) {
		return text
	}
	return respio.Unavailable + strings.TrimPrefix(text, "ERR ")
}

// client answers CLIENT.
func (c *client) client(e *respio.Encoder, args [][]byte) {
	if c.prefix.Take(args) {
		e.OK()
		return
	}
	if len(args) == 4 && respio.Is(args[1], "setinfo") && respio.Is(args[2], "lib-name") {
		c.raisesErrors = !strings.HasPrefix(strings.ToLower(string(args[3])), "phpredis")
		c.prefix = redis.PrefixingOf(string(args[3]))
		c.isTimedWhole = redis.TimesPipelinesWhole(string(args[3]))
	}
	c.Client(e, args)
}

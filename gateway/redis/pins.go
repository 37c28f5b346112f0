package redis

import (
	"maps"
	"time"

	"instep/gateway/respio"
)

// Libraries sort a pipeline's redirected commands by where they are sent, and resend those parts side by side. So all
// of a pipeline's redirects for a group must be the same, whatever has become of the lead: the first pins the rest.
//
// The protocol does not mark the end of a pipeline. A connection is at rest when it is owed nothing and has sent no part
// of a command. A long pipeline may come to rest between two of its pieces, but libraries write no short piece before the last.
// So pins end at a rest that follows a short stretch of bytes, or a silence in which the client waited for its replies.
const (
	longStretch = 2 << 10
	// A pin that has not been used for pinLife ends at any rest. An outdated one costs go-redis two of its four tries.
	pinLife = 250 * time.Millisecond
)

// way is where a redirect sends its client. It has no address if none could be opened.
type way struct{ code, addr string }

// noWay is that of a command whose group waits for more of its nodes. A connection that has been redirected
// goes on getting redirects, and so does a request with an id, whose outcome a refusal would leave open.
var noWay = way{"CLUSTERDOWN", "the key's group has no leader, and waits for more of its nodes"}

// pin is the way of a pipeline's commands for one group.
type pin struct {
	way
	view   leadView
	usedAt time.Duration
	sentOn sentOn
}

// leadView is what a way was chosen by.
type leadView struct {
	master int
	isHere bool // the host's own node serves
}

// hear counts the bytes that have come, of which the first are those of the partial command.
func (c *conn) hear(size int) {
	if c.owed+c.partial == 0 {
		if len(c.pins) > 0 {
			maps.DeleteFunc(c.pins, func(_ int, p pin) bool { return c.stretch < longStretch || c.heard >= p.usedAt+pinLife })
		}
		c.stretch = 0
	}
	c.stretch += size - c.partial
}

// mayGoOn reports whether more of the client's last pipeline may be on its way.
func (c *conn) mayGoOn() bool { return c.stretch >= longStretch || c.partial > 0 }

// awaitsEnd reports whether a redirect should wait, to learn whether its pipeline has ended. A client
// that never falls silent has many callers and no pipeline, so that loses the group's pin after a while.
func (c *conn) awaitsEnd(e *entry, group int) bool {
	switch now := c.router.net.Now(); {
	case c.stretch < longStretch || c.partial > 0 || c.isHeldUp() || c.ending || c.door.shut:
		return false
	case now >= c.heard+drainQuiet:
	case now >= e.arrived+drainHold:
		delete(c.pins, group)
	default:
		return true
	}
	c.stretch = 0
	return false
}

// redirect writes the redirect of a command, and gives its way: that of the group's pin, if it has one.
func (c *conn) redirect(out *respio.Encoder, f *form, slot int, to way, view leadView) way {
	group := c.router.cluster.GroupOf(slot)
	p, isPinned := c.pins[group]
	if !c.wasRedirected && !f.mayBeRetry() && !c.reloadsOnClose() && c.router.outage().waits(group) {
		to = noWay
	}
	if !isPinned && to.addr == "" {
		out.Error(f.denial(errBusy))
		return to
	} else if !isPinned {
		p = pin{way: to, view: view}
	}
	if c.pins == nil {
		c.pins = map[int]pin{}
	}
	p.usedAt = c.router.net.Now()
	isAdmitted := p.way == noWay || !c.resendsApart() || p.sentOn.admit(f, slot)
	if !c.isNodeRedis() { // it ignores the address, and must not be kept waiting; see mapHold
		c.pins[group] = p
	}
	if p.way == noWay {
		out.Error(c.safeError(f.denial(p.code + " " + p.addr)))
		return noWay
	} else if !isAdmitted {
		out.Error(whyNotSentOn(f))
		return way{}
	}
	c.wasRedirected = true
	c.router.stats.Redirects++
	out.Redirect(p.code, slot, p.addr)
	return p.way
}

package proxy

import (
	"crypto/rand"
	"slices"
	"strconv"
	"time"

	"instep/gateway/respio"
)

// A design offers numbered writes by three commands, which docs/store.md describes. A write runs only if its
// number is above all that its session has used or settled, and a repeat gets the first reply.

const (
	// A session is settled once its group may keep settleBytes for it, counting perReply for each reply, and after settleEvery.
	settleBytes = 16 << 10
	perReply    = 60
	settleEvery = time.Second
	// plainFor is how long a node that opens no session is not asked again.
	plainFor = time.Second

	errDisabled = "ERR command is not enabled"
)

// What a group says of a session or a number. A code alone would not tell these from the errors of the write itself.
const (
	saysNoSession = "NOSESSION the session is not open"
	saysSkipped   = "SKIPPED the write was not run"
	saysForgotten = "FORGOTTEN the number is settled"
)

// session is a lane's numbering of writes.
type session struct {
	name      string // empty if there is none
	prefix    string // the words before a write's number
	last      int64  // the last number that was given out
	settled   int64  // the group has confirmed that no number up to this one runs any more
	kept      int    // the bytes of replies since the last SESSION.SETTLE
	settledAt time.Duration
	looseWrites
}

// wrap writes what comes before the words of a numbered write.
func (s *session) wrap(e *respio.Encoder, q *request) {
	e.Array(int(q.words) + 3)
	e.Raw(s.prefix)
	e.Words([][]byte{strconv.AppendInt(make([]byte, 0, 20), q.number, 10)})
}

// offersSessions reports whether the cluster's design has the three commands.
func (p *proxy) offersSessions() bool {
	return p.commands["numbered"].effect == writesOnce && p.commands["session.open"].arity == 3 && p.commands["session.settle"].arity == 4
}

// number gives a write its number, if the group takes those. It reports false while that is not known.
func (l *lane) number(q *request) (isReady bool) {
	k := l.link
	switch {
	case q.number != 0:
	case l.name != "":
		l.last++
		q.number = l.last
	case k.opening != "":
		return false
	case l.proxy.net.Now() < k.plainUntil:
	case !l.proxy.offersSessions():
		l.proxy.isOutdated = true // an upgrade may have brought them
		k.plainUntil = l.proxy.net.Now() + plainFor
	default:
		// A name is never opened twice: a late copy could bring back a session that the group has forgotten.
		name := make([]byte, 16)
		_, _ = rand.Read(name) // it cannot fail
		k.opening = string(name)
		l.sendOwn(0, "SESSION.OPEN", l.group.key, k.opening)
		return false
	}
	return true
}

// settleIfDue tells the group which numbers will not be sent again.
func (l *lane) settleIfDue() {
	k := l.link
	age := l.proxy.net.Now() - l.settledAt
	isDue := l.kept >= settleBytes || l.kept > 0 && age >= settleEvery || l.hasLooseWrite() && age >= tickEvery
	if !isDue || k.isSettling {
		return
	}
	if upTo := l.mayBeSettled(); upTo > l.settled {
		l.kept = 0
		l.settledAt = l.proxy.net.Now()
		k.isSettling = true
		l.sendOwn(upTo, l.settleCommand(upTo)...)
	}
}

// mayBeSettled gives the number before the first that still needs its reply.
func (l *lane) mayBeSettled() int64 {
	queues := []queue{l.waiting}
	if l.link != nil {
		queues = []queue{l.link.flight, l.waiting}
	}
	for _, requests := range queues {
		if i := slices.IndexFunc(requests, func(q *request) bool { return q.client != nil && q.number != 0 && !q.isDone }); i >= 0 {
			return requests[i].number - 1
		}
	}
	return l.last
}

func (l *lane) settleCommand(upTo int64) []string {
	return []string{"SESSION.SETTLE", l.group.key, l.name, strconv.FormatInt(upTo, 10)}
}

func (l *lane) hasSettled(upTo int64) {
	l.settled = max(l.settled, upTo)
	l.release(upTo)
}

func (l *lane) sendOwn(number int64, words ...string) {
	var e respio.Encoder
	e.Bulks(words...)
	l.link.send(&request{text: e.Buf, words: int16(len(words)), number: number})
}

// takeOwn takes the reply to a SESSION.SETTLE, which has a number, or to a SESSION.OPEN.
func (l *lane) takeOwn(q *request, reply []byte) {
	k := l.link
	if q.number != 0 {
		k.isSettling = false
		if reply[0] == '+' {
			l.hasSettled(q.number)
		}
		return
	}
	name := k.opening
	k.opening = ""
	switch {
	case reply[0] == '+':
		var e respio.Encoder
		e.Bulks("NUMBERED", name)
		l.session = session{name: name, prefix: string(e.Buf), settledAt: l.proxy.net.Now()}
	case isError(reply, "ERR unknown command", errDisabled):
		k.plainUntil = l.proxy.net.Now() + plainFor
	default:
		for _, q := range l.waiting {
			if !q.isDone && q.effect == writes {
				q.fail(errNotRun + errorText(reply))
			}
		}
	}
}

// endsSession reports whether the error for a numbered write or a SESSION.SETTLE says that no number of its session runs any more.
func endsSession(q *request, reply []byte) bool {
	if q.client == nil {
		return isError(reply, saysNoSession, "ERR unknown command", errDisabled)
	}
	return isError(reply, saysNoSession, respio.ErrUnknown([]byte("NUMBERED")))
}

// forget ends the lane's session.
func (l *lane) forget() {
	l.release(l.last)
	l.session = session{}
}

package proxy

import (
	"fmt"
	"strings"
	"time"

	"instep/gateway/redis"
	"instep/gateway/respio"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/internal/ops/resp"
)

// leastSilence is more than a node keeps a request that waits for a lock, or for its group.
const leastSilence = 2 * time.Second

// openEnded begins the errors with which a node says that it has lost the lead, or waited in vain.
var openEnded = []string{respio.ErrOutcome, respio.ErrInterrupted, respio.ErrTimeout}

// link is a lane's connection to a node's address. It takes requests once the
// node has answered its greeting, so that a silent node leaves no write in doubt.
type link struct {
	lane     *lane
	addr     string
	stream   netio.Conn
	greeting *script       // nil once it has been answered
	flight   queue         // the requests that the node has not answered
	bytes    int           // of those
	hog      *client       // see noteSize
	heard    time.Duration // when it last answered, or began to be owed an answer

	opening    string          // the name in a SESSION.OPEN that has no reply
	prefix     redis.Prefixing // as the node was last told
	isSettling bool            // a SESSION.SETTLE has none
	plainUntil time.Duration   // until then, the node is taken to number no writes
}

func (l *lane) dial() {
	p := l.proxy
	greeting := p.loggedIn().add("CLUSTER", "MYID").add("HELLO", "3").add(resp.NoResend...)
	l.link = &link{lane: l, addr: l.group.leader, greeting: &greeting, heard: p.net.Now()}
	l.link.stream = p.net.Dial(l.link.addr, l.link)
	netio.Urgent(l.link.stream)
	l.link.stream.Write([]byte(greeting.text))
}

// isOpen and hasRoom are false of nil.
func (k *link) isOpen() bool { return k != nil && k.greeting == nil }

func (k *link) hasRoom() bool { return k.isOpen() && len(k.flight) < laneWindow && k.bytes < laneBytes }

// isDead reports whether the link has long owed a reply. Its node may still lead, and be reached by another.
func (k *link) isDead() bool {
	p := k.lane.proxy
	return (!k.isOpen() || len(k.flight) > 0) && p.net.Now() > k.heard+max(2*p.Timeout, leastSilence)
}

func (k *link) send(q *request) {
	l := k.lane
	if q.client != nil && q.isCall && q.client.prefix != k.prefix {
		k.tellPrefix(q.client.prefix)
	}
	e := l.proxy.encoder(false)
	if q.client != nil && q.number != 0 {
		l.wrap(e, q)
	} else {
		e.Array(int(q.words))
	}
	k.stream.Write(e.Buf)
	k.stream.Write(q.text)
	if len(k.flight) == 0 {
		k.heard = l.proxy.net.Now()
	}
	q.inFlight = true
	k.flight = append(k.flight, q)
	k.bytes += int(q.size)
}

// tellPrefix tells the node of the next call's client. A node that does not know the command checks no prefixes.
func (k *link) tellPrefix(prefix redis.Prefixing) {
	k.prefix = prefix
	var e respio.Encoder
	e.Bulks(prefix.Command()...)
	k.send(&request{text: e.Buf, words: 3, isAside: true})
}

// Received implements netio.Handler.
func (k *link) Received(in []byte) (used int) {
	l := k.lane
	k.heard = l.proxy.net.Now()
	if !k.isOpen() {
		return k.greeted(in)
	}
	for l.link == k {
		end, outcome := respio.ReplyEnd(in, used)
		if outcome == respio.Incomplete {
			return used
		} else if outcome != respio.Complete || len(k.flight) == 0 {
			k.Closed(nil)
		} else if reply := in[used:end]; reply[0] != '-' || !k.endsWith(reply) {
			k.take(reply)
		}
		used = end
	}
	return len(in)
}

// greeted opens the link, if its node is one of the group.
func (k *link) greeted(in []byte) (used int) {
	l := k.lane
	replies, used, err := k.greeting.replies(in)
	switch {
	case used == 0:
	case err != nil || l.proxy.byNode[content(parse(replies[0]))] != l.group || replies[1][0] != '%':
		k.Closed(err)
	default:
		k.greeting = nil
		l.wake()
	}
	return used
}

// Closed implements netio.Handler.
func (k *link) Closed(error) {
	l := k.lane
	l.proxy.isOutdated = true
	l.group.passOver(k.addr)
	l.drop(mayHaveRun)
}

// endsWith drops the link if an error for its first request calls for another attempt. No later reply
// counts then, since it would be that of a request which had gone ahead.
func (k *link) endsWith(reply []byte) bool {
	l := k.lane
	q := k.flight[0]
	switch {
	case isError(reply, "MOVED ", "ASK ") && k.isAboutGroup(reply):
		// A node redirects only once it knows that it runs nothing later of the connection.
		_, leader := resp.Classify(errorText(reply))
		l.group.follow(leader)
		l.drop(wereRefused)
	case isError(reply, "CLUSTERDOWN "):
		l.group.passOver(k.addr)
		l.drop(func(*request) bool { return q.isKeyless }) // a host of release 0.5.0 may have relayed that, and run the rest
	case q.number != 0 && endsSession(q, reply):
		l.forget()
		l.drop(haveNoSession)
	case isError(reply, openEnded...) && (l.name != "" || q.client == nil):
		l.drop(mayHaveRun)
	default:
		return false
	}
	return true
}

// isAboutGroup reports whether a redirect is for a slot of the lane's group. A command may have its key elsewhere than COMMAND says.
func (k *link) isAboutGroup(redirect []byte) bool {
	var code string
	var slot uint
	_, err := fmt.Sscan(errorText(redirect), &code, &slot)
	return err == nil && slot < deploy.Slots && k.lane.proxy.bySlot[slot] == k.lane.group
}

// take gives the first request its last reply.
func (k *link) take(reply []byte) {
	l := k.lane
	q := k.flight.pop()
	k.bytes -= int(q.size)
	q.inFlight = false
	if q.isAside {
		return
	}
	k.noteSize(q, len(reply))
	l.progress()
	if q.client == nil {
		l.takeOwn(q, reply)
		return
	} else if q.number != 0 {
		l.kept += len(reply) + perReply
	}
	if q.isDone {
		return
	} else if reply[0] == '-' {
		l.takeError(q, reply)
	} else {
		q.answer(reply)
	}
}

// unremembered begins the errors for a write with an id that say nothing of an earlier attempt, which may not have arrived yet.
var unremembered = []string{"OOM ", "IDEXPIRED ", errDisabled, "ERR unknown command", respio.ErrFunction}

// takeError passes on an error, so that it is true of all the request's attempts.
func (l *lane) takeError(q *request, reply []byte) {
	refusal, isRefusal := strings.CutPrefix(errorText(reply), respio.ErrEarlier)
	switch {
	case isError(reply, "MOVED "):
		q.fail(q.effect.denial(errNoRoute))
	case q.effect.hasID() && (isError(reply, "TRYAGAIN", respio.ErrAnswered+"TRYAGAIN") || q.inDoubt && isError(reply, unremembered...)):
		q.fail(respio.LeftOpen(strings.TrimPrefix(refusal, respio.ErrAnswered)))
	case q.number == 0:
		q.answer(reply)
	case isRefusal && !q.inDoubt:
		q.fail(respio.WithCode(refusal))
	case isError(reply, saysSkipped):
		q.fail(errPassed)
	case isError(reply, saysForgotten):
		q.fail(errForgot)
	default:
		if isError(reply, "ERR outcome unknown") {
			l.abandon(q)
		}
		q.answer(reply)
	}
}

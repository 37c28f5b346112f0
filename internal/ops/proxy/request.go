package proxy

import (
	"bytes"
	"slices"
	"time"

	"instep/gateway/respio"
)

// No library resends a command after an error that begins so.
const (
	errNotRun   = "ERR the command was not run: "
	errLate     = errNotRun + "its group did not take it in time"
	errPassed   = errNotRun + "its group changed its leader"
	errStopping = errNotRun + "the proxy is stopping"
	errNoRoute  = errNotRun + "the proxy cannot tell which group it is for"
	errNoRoom   = errNotRun + "the proxy has no room for another large request"
	errForgot   = "ERR outcome unknown: the group no longer knows whether the write took effect"
)

// effect is what sending a command twice would do.
type effect uint8

const (
	reads            effect = iota
	writes                  // it would take effect twice, unless it is numbered
	writesOnce              // it has an id of its client's
	writesBriefly           // it has one that may end first
	writesUnnumbered        // it would take effect twice, and cannot be numbered
)

// hasID reports whether the command may be its client's retry of one that has run.
func (e effect) hasID() bool { return e == writesOnce || e == writesBriefly }

// mayDouble reports whether nothing would keep its client's resend from running too.
func (e effect) mayDouble() bool { return e != reads && !e.hasID() }

// request is a command for one group, or a reply of the proxy's own that waits for its turn.
type request struct {
	client   *client // nil for a command about a session
	lane     *lane   // nil until it has left its client's queue
	text     []byte  // its words as bulk strings; once it is done, its reply if that waits
	rewrite  func(reply *respio.Encoder)
	deadline time.Duration
	number   int64 // in its lane's session, or 0
	size     int32 // of its words
	cost     int32 // that, and the expected size of its reply
	words    int16
	slot     uint16
	effect   effect
	weight   weight // the least that it has
	resp3    bool
	inFlight bool // on the lane's present link
	inDoubt  bool // it is a write, and an attempt on an earlier link may run
	isDone   bool // it has its reply, and is never sent again

	isCall     bool     // it is an FCALL, whose keys a node checks for a prefix
	isAside    bool     // it is the proxy's own, and its reply does not matter
	isKeyless  bool     // it is about its whole group
	otherSlots []uint16 // of the keys that it touches in any group, such as a transfer's payee
	farSlots   []uint16 // those of them that a transfer has beside its own
}

func (q *request) expire() { q.giveUp(respio.ErrTimeout, errLate) }

// giveUp fails a request, given the errors for a read, and for a write of which no attempt can run.
func (q *request) giveUp(ofRead, notRun string) {
	switch {
	case q.effect == reads:
		q.fail(ofRead)
	case q.inFlight || q.inDoubt:
		q.lane.abandon(q)
		q.fail(respio.ErrOutcome)
	default:
		q.fail(q.effect.denial(notRun))
	}
}

func (q *request) fail(text string) {
	var e respio.Encoder
	e.Error(q.client.recode(q.effect, text))
	q.client.finish(q, e.Buf)
}

// answer gives a request its group's reply, which is in RESP3.
func (q *request) answer(reply []byte) {
	q.client.excuseHeld(q)
	switch mark := reply[0]; {
	case mark == '-':
		q.fail(respio.ForCaller(errorText(reply)))
	case !q.resp3 && (mark == '_' || mark == '*' || mark == '%'):
		q.client.finish(q, toRESP2(reply))
	default:
		q.client.finish(q, reply)
	}
}

// isError reports whether a reply is an error with one of some beginnings.
func isError(reply []byte, starts ...string) bool {
	return reply[0] == '-' && slices.ContainsFunc(starts, func(start string) bool { return bytes.HasPrefix(reply[1:], []byte(start)) })
}

func errorText(reply []byte) string { return string(bytes.TrimSuffix(reply[1:], []byte("\r\n"))) }

// toRESP2 rewrites the nulls and maps of a whole reply.
func toRESP2(reply []byte) []byte {
	e := respio.Encoder{Buf: make([]byte, 0, len(reply)+8)}
	for at := 0; at < len(reply); {
		count, end, _ := respio.Header(reply, at, reply[at])
		switch reply[at] {
		case '%':
			e.Pairs(count)
		case '*':
			e.Array(count)
		case '_':
			end, _ = respio.ReplyEnd(reply, at)
			e.Null()
		default:
			end, _ = respio.ReplyEnd(reply, at)
			e.Buf = append(e.Buf, reply[at:end]...)
		}
		at = end
	}
	return e.Buf
}

// queue is requests, the oldest first.
type queue []*request

func (q *queue) pop() *request {
	first := (*q)[0]
	(*q)[0] = nil
	if len(*q) == 1 {
		*q = (*q)[:0] // which keeps its room
	} else {
		*q = (*q)[1:]
	}
	return first
}

// Package proxy serves a cluster as one plain Redis server, so that a client library has no reason to resend a write.
//
// A client's command becomes a request, which waits in its client's queue, and then in a lane to its group. A lane
// merges many clients into one pipelined link to the leader, and numbers their writes in a session, so that it can
// send them again on another link. Each request is answered by its deadline, with an error if need be.
//
// Everything belongs to the thread that polls the Net. Time decides when to give up, and never what is safe to send.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
)

const (
	tickEvery        = 20 * time.Millisecond
	maxClients       = 10_000
	spareDescriptors = 64
	// Once the clients' buffers hold maxHeld bytes, each client has much smaller bounds.
	maxHeld = 512 << 20
	// A batch costs a group much the same whatever its size, so lanes gather requests between two sends. Each active client
	// adds to that time, and each further command of its pipeline, but less than it takes to serve them. See journal/proxy.md.
	pacePerCommand = 2 * time.Microsecond
	pacePerClient  = 6 * time.Microsecond
	slowestPace    = 5 * time.Millisecond
)

// Options says what a proxy serves, and where.
type Options struct {
	Seeds    []string // addresses of any nodes or hosts
	Listen   string
	Password string        // the cluster's; if it is not empty, clients must log in too
	Timeout  time.Duration // the longest that a command waits for its reply
	Dir      string        // a folder in memory, for a file that tells the next proxy of this one's last writes
	// Log is told when the proxy serves, and of what an operator should know later.
	Log func(format string, args ...any)
}

// ErrUnreachable says that no node answered.
var ErrUnreachable = errors.New("no node answers")

// proxy is the state of one Run.
type proxy struct {
	Options
	net      netio.Net
	listener netio.Listener // nil until the cluster is known
	failure  error          // why it could not start

	*layout
	surveyor
	suspicion
	passwords []string // the two that the cluster last accepted
	logins    []*login // under way
	inquiries []*inquiry
	due       []*lane // those that may have something to send

	clients     []*client
	lastClient  int64
	descriptors int // that the process may have
	isCrowded   bool
	isClogged   bool // unfinished requests alone take maxHeld
	// large has, for each slot, the size of its last reply to a read, in units of largeSize.
	large [deploy.Slots]uint16
	// heldUntil has, for each slot, the time until which its requests go apart.
	heldUntil [deploy.Slots]time.Duration

	sentAt, pace time.Duration // when lanes last sent, and how long they then gather

	tickedAt time.Duration
	// lookedAt is the tick before that. What is read now may have been sent then, if the proxy itself has been held up.
	lookedAt time.Duration

	isStopping bool
	stoppedAt  time.Duration

	args [][]byte
	out  respio.Encoder
}

// Run serves clients on front, and reaches the cluster through back, whose Poll and Flush must serve both.
// Once ctx is done it runs no new command, answers those that it has, and returns.
func Run(ctx context.Context, front, back netio.Net, o Options) error {
	at, err := net.ResolveTCPAddr("tcp", o.Listen)
	if err != nil {
		return fmt.Errorf("cannot listen: %w", err)
	} else if o.Password == "" && !at.IP.IsLoopback() {
		return fmt.Errorf("%s is beyond loopback, where only a cluster with a password is served", o.Listen)
	}
	p := start(front, back, o)
	for p.failure == nil && !p.hasStopped() {
		if ctx.Err() != nil && !p.isStopping {
			p.stop()
		}
		wait := p.sentAt + p.pace - back.Now()
		if wait <= 0 || len(p.due) == 0 {
			p.send()
			wait = tickEvery
		}
		back.Flush()
		back.Poll(wait)
		p.tick()
	}
	back.Flush()
	return errors.Join(p.failure, p.end())
}

// end leaves the record of recent writes behind only if some are suspect, or a cut pipeline may be resent.
func (p *proxy) end() error {
	recent := p.recent
	if recent == nil {
		return nil
	}
	p.listOverdue(p.net.Now())
	if p.recent = nil; p.suspectUntil == 0 && len(p.cutUntil) > 0 {
		clear(recent.cells[:])
	}
	err := recent.close(p.suspectUntil != 0 || len(p.cutUntil) > 0)
	for _, old := range p.predecessors {
		err = errors.Join(err, old.close(true))
	}
	p.predecessors = nil
	return err
}

func start(front, back netio.Net, o Options) *proxy {
	p := &proxy{Options: o, net: back, layout: new(layout), descriptors: quota.Descriptors()}
	if o.Password != "" {
		p.passwords = []string{o.Password}
	}
	p.isSurveying = true
	p.discover(func(err error) {
		if err == nil {
			p.listener, err = front.Listen(o.Listen, p.accept)
		}
		if err == nil { // only now is it sure that every other proxy of the address is stopping
			err = p.recall()
		}
		if p.failure = err; err == nil {
			p.Log("Serving the cluster at %s.", o.Listen)
			p.endSurvey(nil)
		}
	})
	return p
}

// tick does what time makes due.
func (p *proxy) tick() {
	now := p.net.Now()
	if now < p.tickedAt+tickEvery {
		return
	}
	p.tickSuspicion(now)
	p.lookedAt, p.tickedAt = p.tickedAt, now
	p.tickClients()
	for _, g := range p.groups {
		for _, l := range g.lanes {
			l.tick()
		}
	}
	p.tickInquiries()
	p.tickLogins()
	p.surveyIfDue()
}

// encoder is the shared encoder, emptied.
func (p *proxy) encoder(resp3 bool) *respio.Encoder {
	p.out = respio.Encoder{Buf: p.out.Buf[:0], RESP3: resp3}
	return &p.out
}

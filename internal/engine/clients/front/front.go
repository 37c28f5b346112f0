// Package front lets a loop hand its clients to a second thread while it cannot keep up.
//
// The clients' sockets and front ends have one owner at a time. While the two sides are
// joined it is the loop, and a request costs no wake-up. While they are apart it is the
// clients' thread, and requests and replies cross in batches, in order.
package front

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/network/netio"
)

// maxBacklog is the size of the replies that may wait for the clients' thread. At that the loop writes them itself.
const maxBacklog = 16 << 20

// Front is the Net that a loop polls and flushes. Only the loop's thread may call its methods, and those of its ports.
type Front struct {
	netio.Net              // the loop's own
	sockets   *netio.Epoll // the clients'
	clients   netio.Net    // sockets, or a layer over it
	ports     []*proxy

	apart   bool
	leaving atomic.Bool
	thread  sync.WaitGroup
	written letters // since the last Flush
	taken   int64   // requests so far

	mu   sync.Mutex // for sent, and each port's arrived
	sent letters
}

// New joins the clients' sockets to a loop. Their front ends use clients, which is sockets or a layer over it.
func New(loop, sockets *netio.Epoll, clients netio.Net) (*Front, error) {
	return &Front{Net: loop, sockets: sockets, clients: clients}, sockets.Nest(loop)
}

// Port gives the loop's end of a front end. Call it only while the sides are joined.
func (f *Front) Port(inner port.Frontend) port.Frontend {
	f.ports = append(f.ports, &proxy{front: f, inner: inner})
	return f.ports[len(f.ports)-1]
}

// Taken is the number of requests that the loop has taken from its ports.
func (f *Front) Taken() int64 { return f.taken }

// Apart reports whether the clients have a thread of their own.
func (f *Front) Apart() bool { return f.apart }

// Part gives the clients a thread of their own, if they have none.
func (f *Front) Part() {
	if !f.apart {
		f.apart = true
		f.leaving.Store(false)
		f.sockets.Detach(true)
		f.thread.Go(f.serve)
	}
}

// Join ends the clients' thread, if there is one. The loop may then use the front ends
// themselves. They have had every reply, and their requests are kept for the loop.
func (f *Front) Join() {
	if !f.apart {
		return
	}
	f.leaving.Store(true)
	f.sockets.Wake()
	f.thread.Wait()
	f.sockets.Detach(false)
	f.apart = false
	f.collect()
	f.sent.deliver()
	f.written.deliver()
	f.Wake() // for the Flush of those
}

// Poll implements netio.Net.
func (f *Front) Poll(timeout time.Duration) {
	if !f.apart {
		f.clients.Poll(timeout)
		return
	}
	f.Net.Poll(timeout)
	f.collect()
}

// Flush implements netio.Net.
func (f *Front) Flush() {
	if f.apart && len(f.written.all) > 0 && f.send() > maxBacklog {
		f.Join()
	}
	f.Net.Flush()
	if !f.apart {
		f.clients.Flush()
	}
}

// send passes what the loop has written to the clients' thread, and gives the size of all that waits for it.
func (f *Front) send() int {
	defer f.sockets.Wake()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sent.take(&f.written)
	return len(f.sent.bodies)
}

// collect takes what the clients' thread has gathered.
func (f *Front) collect() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.ports {
		p.ready.take(&p.arrived)
	}
}

// serve is the clients' thread. Replies go before requests, since they make room for more.
func (f *Front) serve() {
	runtime.LockOSThread() // or each preemption could move it to a cold core
	defer runtime.UnlockOSThread()
	var due letters
	for timeout := time.Duration(0); !f.leaving.Load(); timeout = time.Second {
		f.clients.Poll(timeout)
		f.mu.Lock()
		due.take(&f.sent)
		f.mu.Unlock()
		due.deliver()
		if f.gather() {
			f.Wake()
		}
		f.clients.Flush()
	}
}

// gather leaves the front ends' requests for the loop, and reports whether there were any.
func (f *Front) gather() (found bool) {
	for _, p := range f.ports {
		if requests, closed := p.inner.Requests(); len(requests)+len(closed) > 0 {
			if p.prepare != nil {
				p.prepare(p.gathered, requests)
			}
			p.gathered += uint64(len(requests))
			f.mu.Lock()
			p.arrived.add(requests, closed)
			f.mu.Unlock()
			found = true
		}
	}
	return found
}

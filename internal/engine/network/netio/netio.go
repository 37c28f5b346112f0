// Package netio is the byte streams under links and ports. One thread owns a
// Net and everything made from it; only Wake may be called from another.
// The kernel, TLS and the simulator each implement these interfaces.
package netio

import "time"

// Net makes connections and delivers their events.
type Net interface {
	// Listen calls accept for each connection to addr.
	Listen(addr string, accept func(Conn) Handler) (Listener, error)
	// Dial starts to connect. A failure arrives as Closed. Writes may begin at once.
	Dial(addr string, h Handler) Conn
	// Flush hands to the network what was written since the last Flush.
	// Nothing leaves before it, so the caller decides what must happen first.
	Flush()
	// Poll calls the handlers of connections that have events. It waits up to
	// timeout for the first, or until Wake.
	Poll(timeout time.Duration)
	// Wake ends the current or next Poll.
	Wake()
	// Now is the time on a clock that never goes back, as of the last Poll.
	Now() time.Duration
}

// Listener is an open listening socket.
type Listener interface {
	// Port is the one that was asked for or, if that was 0, the one that was chosen.
	Port() int
	Close()
}

// Conn is one end of a byte stream.
type Conn interface {
	// Write copies p to the connection's queue. It never blocks or fails; the caller bounds Queued.
	Write(p []byte)
	// Queued is the number of bytes written that the network has not taken.
	Queued() int
	// Pause stops or resumes calls of Received.
	Pause(paused bool)
	// Close ends the stream once a Flush has offered the queue to the network. Closed is not called.
	// What the network does not take at once is lost; see Finish.
	Close()
}

// Lender is a Conn that can be written without a copy.
type Lender interface {
	// AvailableBuffer is the empty room after the queue. It may be appended to, and given to the very next Write.
	AvailableBuffer() []byte
}

// Handler receives one connection's events.
type Handler interface {
	// Received is given all bytes not yet used, and returns how many it used.
	// The bytes are valid only during the call. The handler bounds what it leaves.
	Received(p []byte) (used int)
	// Closed says that the other end, or an error, ended the stream.
	Closed(err error)
}

// Prefetcher is a Handler that can have its memory loaded while the kernel receives for it.
type Prefetcher interface {
	Prefetch()
}

// Rationer is a Handler that sometimes has no room for much.
type Rationer interface {
	// Ration is about the most that it should be given in addition to what it has left, or 0 for no limit.
	Ration() int
}

// Finisher is a Handler that goes on writing after the other end has sent its last byte.
type Finisher interface {
	Handler
	// Ended is called, once or more, in place of Closed. The handler must Close the connection
	// when it is done. Closed is still called if the stream breaks before that.
	Ended()
}

package proxy

import "time"

// If a connection ends before the last reply to a pipeline, some libraries send all of that again, with the writes that ran.
// The protocol does not mark a pipeline's end, and a client can pause anywhere in it. So a proxy that stops runs nothing new,
// and goes on answering a client until its last write is well in the past.
const (
	// longestPipeline is the time that a client has after a write, to send the rest of its pipeline.
	longestPipeline = 5 * time.Second
	// stopQuiet is the silence at which a connection can end without failing a command.
	stopQuiet = 100 * time.Millisecond
	// stopPatience is how much longer the proxy waits for a client that is slow to read, or is within a command.
	stopPatience = 15 * time.Second
)

func (p *proxy) stop() {
	p.isStopping, p.stoppedAt = true, p.net.Now()
	if p.listener != nil {
		p.listener.Close()
	}
}

func (p *proxy) hasStopped() bool { return p.isStopping && len(p.clients) == 0 }

// isOutOfPatience reports whether a proxy that stops waits for nothing more.
func (p *proxy) isOutOfPatience() bool {
	return p.isStopping && p.net.Now() >= p.stoppedAt+p.Timeout+longestPipeline+stopPatience
}

// mayBeLetGo reports whether a proxy that stops may end the connection. The replies that it has written are still delivered.
func (c *client) mayBeLetGo() bool {
	p := c.proxy
	now := p.net.Now()
	isQuiet := now > c.heard+stopQuiet || now >= p.stoppedAt+longestPipeline
	// By lookedAt, since what came while the proxy itself was held up may be unread.
	return isQuiet && p.lookedAt >= c.needsUntil && c.isAtRest() && !c.isPaused || p.isOutOfPatience()
}

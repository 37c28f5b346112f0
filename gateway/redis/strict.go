package redis

import "instep/gateway/respio"

// A server cannot tell a resent write from a new one, unless it has an id. So a cluster with strict_writes
// takes one without an id only from a client that has promised never to resend a write that may have run.
// With strict_writes=libraries, that holds only for the clients that name a library.

const errResends = "ERR this client's library may resend a write in a failover, and so apply it twice: " +
	"connect through instep proxy, give the write an id if the design has them, or accept that with instep set strict_writes=false"

const errStrict = "ERR this cluster has strict_writes: give the write an id, send it through instep proxy, " +
	"or say CLIENT NO-RESEND ON if this client never resends a write"

// promise answers CLIENT NO-RESEND.
func (c *conn) promise(e *respio.Encoder, word []byte) {
	if !respio.Is(word, "on") && !respio.Is(word, "off") {
		e.Error(respio.ErrSyntax)
		return
	}
	c.neverResends = respio.Is(word, "on")
	e.OK()
}

// isStrict reports whether strict_writes is other than false.
func (r *Router) isStrict() bool { return r.cluster.StrictWrites || r.cluster.StrictLibraries }

// isShutOut reports whether strict_writes forbids the connection a command.
func (c *conn) isShutOut(f *form) bool {
	cluster := c.router.cluster
	return f.needsID && !c.neverResends && (cluster.StrictWrites || cluster.StrictLibraries && c.mayResend)
}

// whyShutOut is the error for such a command.
func (c *conn) whyShutOut() string {
	if c.router.cluster.StrictWrites {
		return errStrict
	}
	return errResends
}

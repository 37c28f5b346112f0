package redis

// There are no transactions, but MULTI itself is not refused. A library sends a whole transaction before it reads,
// and some stop reading at an error for MULTI, so that their next command takes one of the later replies. All of
// them know the way in which Redis gives up a transaction: errors for its commands, and EXECABORT.

const (
	errTransaction = "ERR transactions are not supported; commands are refused until EXEC or DISCARD"
	errAborted     = "EXECABORT Transaction discarded because transactions are not supported."
)

func (c *conn) multi(e *encoder, _ [][]byte) {
	c.inMulti = true
	e.ok()
}

func (c *conn) exec(e *encoder, _ [][]byte) {
	if c.inMulti {
		e.error(errAborted)
	} else {
		e.error("ERR EXEC without MULTI")
	}
	c.inMulti = false
}

func (c *conn) discard(e *encoder, _ [][]byte) {
	if c.inMulti {
		e.ok()
	} else {
		e.error("ERR DISCARD without MULTI")
	}
	c.inMulti = false
}

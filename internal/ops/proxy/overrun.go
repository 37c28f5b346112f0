package proxy

import "time"

// go-redis has one timeout for a whole pipeline, at which it sends all of that again, with the writes that ran. It gives a
// connection one pipeline at a time, so one begins with the bytes that come when nothing is owed.
// In its full-duplex mode, many callers' commands stream in while replies are owed. Those come in short pieces that end with a
// command, which only the last of a pipeline does.
// Once a pipeline has overrun its time, the rest is read as fast as it comes, and refused. So is that of any library's long resend.

// pipelineTime is the least that a pipeline has. With the default timeout, it ends within the 3 s of go-redis's older releases.
const pipelineTime = 2 * time.Second

// shortPiece is less than the buffer through which the library writes a pipeline.
const shortPiece = 2 << 10

const (
	errOverrun = errNotRun + "its pipeline took too long"
	errResent  = errNotRun + "its pipeline repeats a write of one that was interrupted or is under way, so it may be its library's resend"
)

// pipeline is what a client is sending, if its library is such a one.
type pipeline struct {
	isTimedWhole bool
	beganAt      time.Duration
	piece        int      // the bytes that have been taken since some last ended with a command
	lastPiece    int      // those of the piece before
	mayDouble    bool     // it has a write that a resend would repeat
	firstWrite   uint32   // the hash of its first write without an id, or 0
	overrun      []effect // of the commands that are yet to be refused. Their errors would take too much room.
}

func (c *client) isAtRest() bool { return len(c.owed) == 0 && len(c.overrun) == 0 && !c.isMidway }

// hearMore notes that bytes have come, which may begin a pipeline.
func (c *client) hearMore(sentAt time.Duration) {
	if c.isMidway {
		return
	} else if len(c.overrun) == 0 && (len(c.owed) == 0 || c.piece < shortPiece) && !c.awaitsReplies() {
		c.keepLoneWrite()
		c.beganAt, c.mayDouble, c.firstWrite = sentAt, false, 0
	}
	c.lastPiece, c.piece = c.piece, 0
}

func (c *client) overrunsAt() time.Duration { return c.beganAt + max(c.proxy.Timeout, pipelineTime) }

// hasOverrun reports whether no more of the client's pipeline is run. A login or a transaction is first let to end.
func (c *client) hasOverrun() bool {
	return (c.isLongResend() || c.mayDouble && c.proxy.net.Now() >= c.overrunsAt()) &&
		c.login == nil && !c.InMulti
}

// overruns counts a command in its pipeline, and reports whether it has been put among those to refuse.
func (c *client) overruns(e effect, mayHaveRun bool) bool {
	c.mayDouble = c.mayDouble || c.isTimedWhole && e != reads && e != writesOnce
	if mayHaveRun {
		e = writesOnce // whose error denies no earlier attempt
	}
	if len(c.overrun) > 0 || c.hasOverrun() {
		c.overrun = append(c.overrun, e)
	}
	return len(c.overrun) > 0
}

// refuseOverrun writes the errors, once silence shows that the pipeline has ended. Earlier ones could bring the client to rest within it.
func (c *client) refuseOverrun() {
	if c.isClosed || c.proxy.isOutOfPatience() {
		c.overrun = nil
	}
	isSilent := c.proxy.lookedAt >= c.heard+stopQuiet
	if len(c.owed) > 0 || c.hasOverrun() && !isSilent {
		return
	}
	refusal := errResent
	if c.mayDouble && c.refusedFrom == 0 {
		refusal = errOverrun
	}
	for ; len(c.overrun) > 0 && !c.isBehind(); c.overrun = c.overrun[1:] {
		e := c.proxy.encoder(false)
		e.Error(c.recode(c.overrun[0], c.overrun[0].denial(refusal)))
		c.stream.Write(e.Buf)
	}
	if isSilent && c.isAtRest() && !c.isPaused {
		c.refusedFrom = 0 // or a client that is always held up would be refused for good
	}
}

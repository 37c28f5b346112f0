package mirror

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"instep/internal/engine/disk/record"
)

// A stream is read in pieces of between minRead and busyRead bytes, or more for a larger frame.
const minRead, busyRead = 16 << 10, 512 << 10

var (
	errMalformed = errors.New("the stream is not the log that the copy has")
	errAfresh    = errors.New("the copy needs its bases again")
	errPaused    = errors.New("the stream has waited, so it cannot show that it is live")
)

// intake is the part of a Copier that stores a stream.
type intake struct {
	receiving *stored // nil between streams; the mutex guards it
	arrived   []byte  // what has been read and not stored
	scanned   int     // the part of that whose bodies have been taken
	excerpts  []byte  // that are about to be written
	starved   bool    // the next excerpt needs a message that has not come from its sender
	// paused says that the stream has been left unread. The host may then be far ahead of its notices.
	paused bool
}

// Receive reads once from the stream, stores what it can, and gives the number of bytes.
// An error in storing is the keeper's own, and comes before any in reading.
func (c *Copier) Receive(stream io.Reader) (n int, readErr, storeErr error) {
	if len(c.arrived) == 0 && cap(c.arrived) > 4*busyRead {
		c.arrived = nil
		c.excerpts = nil
	}
	c.arrived = slices.Grow(c.arrived, minRead)
	room := c.arrived[len(c.arrived):cap(c.arrived)]
	n, readErr = stream.Read(room)
	c.arrived = c.arrived[:len(c.arrived)+n]
	if n == len(room) && n < busyRead {
		c.arrived = slices.Grow(c.arrived, 2*n)
	}
	return n, readErr, c.store()
}

// Starved reports whether the stream waits for a message that another stream should bring. The caller ends it if that lasts.
func (c *Copier) Starved() bool { return c.starved }

// scan finds the frames that are whole, and takes the bodies among them. Other streams may be waiting for those.
func (c *Copier) scan() error {
	for len(c.arrived)-c.scanned >= record.FrameSize {
		rest := c.arrived[c.scanned:]
		frame, ok := record.ReadFrame(rest)
		if !ok {
			return errMalformed
		}
		if frame.Size > len(rest) {
			break
		}
		if frame.Kind == kindBody {
			c.Bodies.add(rest[record.FrameSize:frame.Size])
		}
		c.scanned += frame.Size
	}
	return nil
}

func (c *Copier) store() error {
	if err := c.scan(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.afresh {
		return errAfresh
	}
	used := 0
	var err error
	for used < c.scanned && err == nil {
		frame, _ := record.ReadFrame(c.arrived[used:])
		if err = c.take(frame, c.arrived[used:used+frame.Size]); err == nil {
			used += frame.Size
		}
	}
	if c.starved = errors.Is(err, errNoBody); c.starved {
		err = nil
	}
	if used > 0 {
		c.arrived = c.arrived[:copy(c.arrived, c.arrived[used:])]
		c.scanned -= used
	}
	return cmp.Or(c.writeExcerpts(), err)
}

func (c *Copier) take(frame record.Frame, data []byte) error {
	p := c.receiving
	switch frame.Kind {
	case kindBody:
		return nil
	case kindNotice:
		return c.takeNotice(data[record.FrameSize:])
	case record.KindHeader:
		return c.takeHeader(data)
	case record.KindCopy:
		c.excerpts = append(c.excerpts, data...)
		p.block.Place = record.Place{Position: p.block.Place.Position + int64(frame.Size), Sum: frame.Sum}
		return nil
	case kindThin:
		excerpts, err := c.Bodies.fill(c.excerpts, data[record.FrameSize:])
		if err != nil {
			return err
		}
		return c.takeExcerpt(excerpts)
	}
	return c.takeExcerpt(append(c.excerpts, data...))
}

// takeExcerpt takes the excerpts that are about to be written with one more, if that is whole and comes next.
func (c *Copier) takeExcerpt(excerpts []byte) error {
	p := c.receiving
	if len(p.folder.Segments) == 0 || !p.block.OpenExcerpt(excerpts[len(c.excerpts):], len(p.last().Nodes)) {
		return errMalformed
	}
	c.excerpts = excerpts
	return nil
}

func (c *Copier) takeHeader(data []byte) error {
	p := c.receiving
	s, err := record.ParseSegment(data)
	if err != nil || s.Host != c.Host || s.Start != p.block.Place {
		return errMalformed
	}
	if err := c.writeExcerpts(); err != nil {
		return err
	}
	p.closeFile()
	p.folder.Segments = append(p.folder.Segments, *s)
	if err := p.write(data); err != nil {
		p.closeFile()
		p.folder.Segments = p.folder.Segments[:len(p.folder.Segments)-1]
		return err
	}
	p.block.Place = s.Body
	p.block.Clock = s.Clock
	return errors.Join(c.writeExcerpts(), c.endFilling(p))
}

func (c *Copier) takeNotice(text []byte) error {
	var n notice
	if json.Unmarshal(text, &n) != nil {
		return errMalformed
	}
	if err := c.writeExcerpts(); err != nil {
		return err
	}
	if c.paused && n.Clock > 0 {
		return errPaused
	}
	c.offered = append(c.offered, n.Checkpoints...)
	c.grant.State = n.State
	p := c.receiving
	p.status.State = Behind
	if n.Clock > 0 {
		p.status.State = Live
		p.status.Clock = max(p.status.Clock, n.Clock)
	}
	return p.note(false)
}

// writeExcerpts writes the excerpts so far, and moves the part's End past them.
func (c *Copier) writeExcerpts() error {
	p := c.receiving
	if len(p.folder.Segments) == 0 {
		return nil
	}
	err := p.write(c.excerpts)
	c.excerpts = c.excerpts[:0]
	if err != nil {
		p.block.Place = p.status.End.Place
		p.block.Clock = p.status.End.Clock
		return err
	}
	p.status.End = record.Cursor{Segment: p.last().Number, Place: p.block.Place, Clock: p.block.Clock}
	p.status.Branch = p.last().BranchID()
	p.status.Clock = max(p.status.Clock, p.block.Clock)
	return nil
}

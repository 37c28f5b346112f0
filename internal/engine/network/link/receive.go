package link

import (
	"strings"
	"unsafe"

	"instep/runtime/wire"
)

const (
	// The messages of a frame of at most sharedFrame bytes share one copy of it. Those of
	// a larger frame get a copy each, so that a node which keeps one does not keep the others.
	sharedFrame = 2 << 10
	// maxReserved is how many bytes a connection sets aside for parts that have not arrived.
	maxReserved = 2 * MaxMessage
)

// assembly is a message that is arriving in parts.
type assembly struct {
	body strings.Builder
	size int
}

// openFrame starts to read a frame's body. Its strings are valid only until the handler returns, unless copied is true.
func (c *conn) openFrame(body []byte, copied bool) wire.Reader {
	text := unsafe.String(unsafe.SliceData(body), len(body))
	if copied {
		text = strings.Clone(text)
	}
	r := wire.NewReader(text)
	c.mesh.clock = max(c.mesh.clock, wire.ReadWord(&r))
	c.mesh.stats.ReceivedBytes += int64(frameHead + 1 + len(body))
	return r
}

// data takes a frame of whole messages.
func (c *conn) data(body []byte) error {
	shared := len(body) <= sharedFrame
	r := c.openFrame(body, shared)
	for r.Offset() < len(body) {
		message := readMessage(&r, &c.envelope)
		if r.Bad() {
			return errMalformed
		}
		if !shared {
			message = strings.Clone(message)
		}
		if err := c.deliver(message); err != nil {
			return err
		}
	}
	return nil
}

// part takes a frame with the next part of a message.
func (c *conn) part(body []byte) error {
	r := c.openFrame(body, false)
	size := r.Uint()
	part := readMessage(&r, &c.envelope)
	if r.Bad() || r.Offset() < len(body) || size > MaxMessage {
		return errMalformed
	}
	id := c.envelope.stream()
	a := c.assemblies[id]
	if a == nil {
		a = c.beginAssembly(id, int(size))
	}
	if a.size != int(size) || a.body.Len()+len(part) > a.size {
		return errMalformed
	}
	a.body.WriteString(part)
	if a.body.Len() < a.size {
		return nil
	}
	delete(c.assemblies, id)
	c.announced -= a.size
	return c.deliver(a.body.String())
}

func (c *conn) beginAssembly(id streamID, size int) *assembly {
	if c.assemblies == nil {
		c.assemblies = map[streamID]*assembly{}
	}
	a := &assembly{size: size}
	c.assemblies[id] = a
	c.announced += size
	if c.announced <= maxReserved {
		a.body.Grow(size)
	}
	return a
}

func (c *conn) deliver(message string) error {
	if !c.mesh.Receiver.Receive(c.peer.host, &c.envelope, message) {
		return errMalformed
	}
	c.mesh.stats.Received++
	return nil
}

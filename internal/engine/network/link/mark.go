package link

import "instep/runtime/wire"

// Mark is how far a host has come with its epochs, in which hosts send and flush together. It only says when work
// is worth doing, and nothing relies on it. A frame of kindMark has
//
//	Uint begun, Uint stored, Bool needs
type Mark struct {
	// Begun is the sender's epoch. The messages of that epoch's writes precede the mark.
	Begun uint64
	// Stored is the last epoch whose flush has ended there.
	Stored uint64
	// Needs says that the sender's nodes wait for the receiver's, so that it wants the receiver's marks.
	Needs bool
}

// marks are the last that each end of a connection has sent.
type marks struct{ heard, told Mark }

func (m *Mesh) marksWith(host int) *marks {
	if p := m.byHost[host]; p != nil && p.connected() {
		return p.conn.marks
	}
	return nil
}

// Mark is the last that a host has sent on its present connection. It reports false if the host can send none.
func (m *Mesh) Mark(host int) (Mark, bool) {
	if last := m.marksWith(host); last != nil {
		return last.heard, true
	}
	return Mark{}, false
}

// Marked reports whether any mark has come since the last call.
func (m *Mesh) Marked() bool {
	marked := m.marked
	m.marked = false
	return marked
}

// Tell sends a host a new mark, if either of the two needs the other or has just ceased to. Call it after Flush.
func (m *Mesh) Tell(host int, mark Mark) {
	last := m.marksWith(host)
	if last == nil || last.told == mark || !mark.Needs && !last.told.Needs && !last.heard.Needs {
		return
	}
	last.told = mark
	frame := wire.AppendUint(wire.AppendUint(beginData(m.markFrame, kindMark), mark.Begun), mark.Stored)
	m.markFrame = wire.AppendBool(frame, mark.Needs)
	m.write(m.byHost[host], m.markFrame)
}

// takeMark takes a frame of kindMark.
func (c *conn) takeMark(body []byte) error {
	r := c.openFrame(body, false)
	c.marks.heard = Mark{Begun: r.Uint(), Stored: r.Uint(), Needs: r.Bool()}
	c.mesh.marked = true
	if r.Bad() || r.Offset() < len(body) {
		return errMalformed
	}
	return nil
}

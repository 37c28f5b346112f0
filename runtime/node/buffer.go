package node

// A buffer of more than keptBytes is let go once it has been mostly unused from one Attest to the next. To judge by a
// single use would not do: a busy node's large turns alternate with small ones, and it would grow the buffer again for each.
const keptBytes = 1 << 20

// highWater is the most of a buffer that has been used since it was last trimmed.
type highWater int

// reuse empties a buffer.
func (h *highWater) reuse(b []byte) []byte {
	*h = max(*h, highWater(len(b)))
	return b[:0]
}

// trim gives b, or a smaller copy if a burst has made it far larger than is needed.
func (h *highWater) trim(b []byte) []byte {
	used := max(int(*h), len(b))
	*h = 0
	if cap(b) > keptBytes && used < cap(b)/16 {
		return append([]byte(nil), b...)
	}
	return b
}

// trimBuffers gives back the memory of a burst that has passed.
func (n *Node) trimBuffers() {
	n.tx.recyclePrepared()
	n.tx.Rec = n.used.rec.trim(n.tx.Rec)
	n.tx.bodies = n.used.bodies.trim(n.tx.bodies)
	n.heldBodies = n.used.held.trim(n.heldBodies)
}

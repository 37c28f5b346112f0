package node

// Pressure says how near a host is to its memory budget. Designs read it through the macro MemoryPressure.
type Pressure int64

// The levels of pressure.
const (
	// MemoryAmple is the level at which a node may keep what it likes.
	MemoryAmple Pressure = iota
	// MemoryTight asks a node to give up what it keeps only for convenience.
	MemoryTight
	// MemoryFull asks a node to refuse work that would make it grow.
	MemoryFull
)

func (p Pressure) String() string { return [...]string{"ample", "tight", "full"}[p] }

// SetPressure changes what the node's steps read as their host's pressure, and wakes those that wait for it.
func (n *Node) SetPressure(p Pressure) {
	n.pressure = p
	for res, r := range n.design.Schema.Resources {
		if r.Kind == KindMemory {
			n.Notify(res)
		}
	}
}

// Pressure reads the host's memory pressure.
func (tx *Tx) Pressure(res int) int64 {
	if tx.replay != nil {
		return tx.replay.Int()
	}
	tx.touch(res)
	return tx.answerInt(int64(tx.node.pressure))
}

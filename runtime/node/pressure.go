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
	// MemorySpent says that half of the spare memory, which lies beyond MemoryFull, is in use too. No step reads this value.
	MemorySpent
)

func (p Pressure) String() string { return [...]string{"ample", "tight", "full", "spent"}[p] }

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
	p := tx.node.pressure
	if p == MemorySpent {
		p = MemoryFull
	} else if tx.node.design.Settings[res].Spare {
		p = min(p, MemoryTight)
	}
	return tx.answerInt(int64(p))
}

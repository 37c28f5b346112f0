package host

import "instep/runtime/node"

// SetPressure tells the nodes how near the host is to its memory budget.
func (h *Host) SetPressure(p node.Pressure) {
	h.memoryPressure = p
	h.passPressure()
}

// watchDisk notices when the nodes' state reaches what the disk budget can hold, or falls below that again.
func (h *Host) watchDisk() {
	full := h.log.Full()
	if full == h.diskFull {
		return
	}
	h.diskFull = full
	if budget := h.log.Stats().Budget >> 20; full {
		h.Log.Warn("the disk has no room for more data; the nodes are told that memory is full", "budget_mib", budget)
	} else {
		h.Log.Info("the disk has room for more data again", "budget_mib", budget)
	}
	h.passPressure()
}

// passPressure gives the nodes their input. A node's state is both in memory
// and in its checkpoints, so it must stop growing when either has no room.
func (h *Host) passPressure() {
	p := h.memoryPressure
	if h.diskFull {
		p = max(p, node.MemoryFull)
	}
	if p == h.pressure {
		return
	}
	h.pressure = p
	h.mesh.Tight = p != node.MemoryAmple
	for _, m := range h.members {
		m.SetPressure(p)
		m.activate()
	}
}

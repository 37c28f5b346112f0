package host

import "instep/runtime/node"

// SetPressure tells the nodes how near the host is to its memory budget.
func (h *Host) SetPressure(p node.Pressure) {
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

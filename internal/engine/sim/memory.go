package sim

import "instep/runtime/node"

// Press sets the memory pressure of the host that is running, if one is.
func (m *Machine) Press(p node.Pressure) {
	if m.Host != nil {
		m.Host.SetPressure(p)
		m.wake(m.process, 0)
	}
}

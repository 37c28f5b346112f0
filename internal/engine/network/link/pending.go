package link

// Pending reports whether the next Flush has messages to send.
func (m *Mesh) Pending() bool { return len(m.pending) > 0 || len(m.congested) > 0 }

package record

import "instep/runtime/wire"

// Sighting is a fence's answer: the nodes that were seen to publish the reader's value after its requests arrived.
type Sighting struct {
	Nodes uint64 // with a bit for each, by its index in the group
	// Since is the Lamport clock at which the last request arrived. Whatever a host records after it has
	// answered a later question has a higher one.
	Since uint64
}

// Append appends Uint nodes and, unless that is 0, Uint since.
func (s Sighting) Append(b []byte) []byte {
	b = wire.AppendUint(b, s.Nodes)
	if s.Nodes == 0 {
		return b
	}
	return wire.AppendUint(b, s.Since)
}

// ReadSighting reads what Append wrote.
func ReadSighting(r *wire.Reader) Sighting {
	s := Sighting{Nodes: r.Uint()}
	if s.Nodes != 0 {
		s.Since = r.Uint()
	}
	return s
}

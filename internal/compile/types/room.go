package types

// WaitsForRoom reports whether s is a send that blocks while a reliable link is full.
func (s *Stmt) WaitsForRoom() bool {
	return s.Kind == Write && s.Resource.Kind.WaitsForRoom(s.View)
}

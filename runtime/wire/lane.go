package wire

// Lane says whether an output waits for a flush.
type Lane uint8

// The lanes.
const (
	Held Lane = iota
	Early
)

package wire

// Lane says whether an output waits for a flush.
type Lane uint8

// The lanes.
const (
	Held Lane = iota
	Early
)

// MaxMessage is the size of the largest message that a link carries.
const MaxMessage = 64 << 20

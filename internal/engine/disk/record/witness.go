package record

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Witness is what a host keeps outside its data folder, in memory that outlives
// its process. The file has two halves, written in turn, so that a kill leaves one whole:
//
//	XXH3 of the rest, seeded with witnessVersion | log | position | sum | a bit for each slot
type Witness struct {
	Log   uint64
	Place Place  // the last block that was stored
	Armed []byte // bit i%8 of byte i/8 is for slot i
}

const witnessVersion, witnessFixed = 1, 32

// WitnessSize is the size of the file for a host with this many nodes.
func WitnessSize(nodes int) int { return 2 * (witnessFixed + (nodes+7)/8) }

// IsArmed reports whether a slot's bit is set.
func (w *Witness) IsArmed(slot int) bool {
	return slot/8 < len(w.Armed) && w.Armed[slot/8]>>(slot%8)&1 != 0
}

// Names reports whether the witness, which may be nil, is of a place in a segment.
func (w *Witness) Names(s *Segment, p Place) bool { return w != nil && w.Place == p && w.Log == s.Log }

// Store writes one half, 0 or 1, of the file.
func (w *Witness) Store(file []byte, half int) {
	b := file[half*len(file)/2:][:len(file)/2]
	binary.LittleEndian.PutUint64(b[8:], w.Log)
	binary.LittleEndian.PutUint64(b[16:], uint64(w.Place.Position))
	binary.LittleEndian.PutUint64(b[24:], w.Place.Sum)
	copy(b[witnessFixed:], w.Armed)
	binary.LittleEndian.PutUint64(b, xxh3.HashSeed(b[8:], witnessVersion))
}

// ReadWitness gives the later of the file's whole halves, or nil if it has none.
func ReadWitness(file []byte) *Witness {
	var latest *Witness
	for _, b := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		if len(b) < witnessFixed || binary.LittleEndian.Uint64(b) != xxh3.HashSeed(b[8:], witnessVersion) {
			continue
		}
		w := &Witness{
			Log:   binary.LittleEndian.Uint64(b[8:]),
			Place: Place{int64(binary.LittleEndian.Uint64(b[16:])), binary.LittleEndian.Uint64(b[24:])},
			Armed: append([]byte(nil), b[witnessFixed:]...),
		}
		if latest == nil || w.Place.Position > latest.Place.Position {
			latest = w
		}
	}
	return latest
}

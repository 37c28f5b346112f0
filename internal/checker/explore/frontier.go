package explore

import "encoding/binary"

// origin says how a state was first reached: from the state with that index
// one level up, as its successor with that ordinal.
type origin struct{ parent, ordinal uint32 }

// chunkStates is the number of states that a worker takes at a time.
const chunkStates = 512

// chunk is a run of states of one level. Each is written as its differences
// from the one before: pairs of a distance between slots and a value's number, then a 0.
type chunk struct {
	data    []byte
	origins []origin
	first   uint32 // the index of its first state in the level
}

// chunkWriter collects the new states that one worker finds.
type chunkWriter struct {
	done    []chunk
	data    []byte
	origins []origin
	last    []uint32
}

func (w *chunkWriter) add(ids []uint32, from origin) {
	data := w.data
	last := w.last[:len(ids)]
	previous := -1
	for slot, id := range ids {
		if id != last[slot] {
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(slot-previous)), uint64(id))
			last[slot] = id
			previous = slot
		}
	}
	w.data = append(data, 0)
	w.origins = append(w.origins, from)
	if len(w.origins) == chunkStates {
		w.flush()
	}
}

func (w *chunkWriter) flush() {
	if len(w.origins) > 0 {
		w.done = append(w.done, chunk{data: append([]byte(nil), w.data...), origins: append([]origin(nil), w.origins...)})
		w.data = w.data[:0]
		w.origins = w.origins[:0]
		clear(w.last)
	}
}

// readState makes v the state at the start of data, and returns the rest.
// v must be the state before it, unless it is a chunk's first.
func readState(data []byte, v *vector) []byte {
	for slot := -1; ; {
		distance, n := binary.Uvarint(data)
		if distance == 0 {
			return data[1:]
		}
		id, m := binary.Uvarint(data[n:])
		slot += int(distance)
		data = data[n+m:]
		v.set(change{uint32(slot), uint32(id)})
	}
}

// count is the number of states collected for this level.
func (w *chunkWriter) count() int { return len(w.done)*chunkStates + len(w.origins) }

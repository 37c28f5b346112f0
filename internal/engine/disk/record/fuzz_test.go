package record

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/fstest"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

var design = &schema.Schema{Design: "d", Hash: "1"}

// segmentOf is a whole segment of two nodes, and its end.
func segmentOf(t testing.TB, number int, start Place) ([]byte, Place) {
	h := Header{Version: Version, Number: number, Start: start, Checks: make([]uint32, 2), Schema: design}
	h.Nodes = make([]NodeID, 2)
	file, place, err := h.Blocks()
	if err != nil {
		t.Fatal(err)
	}
	for i := range 4 {
		block := BeginBlock(nil, KindEvents, 1, 0)
		block = h.AppendChunk(block, i%2, AppendEvent(nil, Event{Tag: TagChain, Value: 7}), &h.Checks[i%2])
		place = h.Seal(block, place)
		file = append(file, block...)
	}
	return file, place
}

// resealed gives a file's blocks their right sums, so that the fuzzer reaches what lies behind those.
func resealed(file []byte) []byte {
	file = slices.Clone(file)
	var h Header
	var place Place
	for rest := file; ; {
		size := blockSize(string(rest[:min(len(rest), frameSize)]))
		if size == 0 || size > len(rest) {
			return file
		}
		if kind := Kind(rest[frameSize]); kind == KindHeader || kind == KindCopy {
			place.Sum = seal(rest[:size], 0)
			_, _ = readJSONBlock(bytes.NewReader(file), int64(len(file)), &h, &h.Schema) // a bad header is as good an input
			place.Position = h.Start.Position + int64(len(file)-len(rest)+size)
		} else {
			place = h.Seal(rest[:size], place)
		}
		rest = rest[size:]
	}
}

// Whatever two segments hold, reading them ends, moves forward and names only their own slots.
func FuzzLog(f *testing.F) {
	first, end := segmentOf(f, 1, Place{})
	second, _ := segmentOf(f, 2, end)
	f.Add(first, second, true)
	f.Add(first[:len(first)-20], second[1:], false)
	f.Fuzz(func(t *testing.T, first, second []byte, reseal bool) {
		if reseal {
			first, second = resealed(first), resealed(second)
		}
		folder, err := List(fstest.MapFS{SegmentName(1): {Data: first}, SegmentName(2): {Data: second}})
		if err != nil || folder.Salvage("") != nil || len(folder.Segments) == 0 {
			return
		}
		for in, at := folder.Read(0), int64(-1); in != nil; {
			for in.Next() {
				if in.Place.Position <= at {
					t.Fatalf("a block ends at %d, after one that ended at %d", in.Place.Position, at)
				}
				at = in.Place.Position
				readChunks(t, in)
			}
			if in.Err() != nil {
				return
			}
			if _, err := in.End(); err != nil {
				t.Fatal(err)
			}
			checks := make([]uint32, len(in.Segment.Nodes))
			var hole Hole
			if hole, in, err = in.Skip(folder); err != nil {
				t.Fatal(err)
			}
			for c := range hole.Chunks(checks) {
				checks[c.Slot] = c.Check
			}
		}
	})
}

func readChunks(t *testing.T, in *Reader) {
	if _, err := in.Bytes(); err != nil {
		t.Fatal(err)
	}
	for _, c := range in.Chunks {
		if c.Slot < 0 || c.Slot >= len(in.Segment.Nodes) {
			t.Fatalf("a chunk has slot %d", c.Slot)
		}
		for events := wire.NewReader(c.Events); events.Left() > 0; {
			ReadEvent(&events)
		}
	}
}

// A checkpoint gives the same state, or is refused, whether it is read whole or as a stream.
func FuzzCheckpoint(f *testing.F) {
	name := CheckpointFile{Slot: 1, Position: 9}
	var file bytes.Buffer
	err := WriteCheckpoint(&file, &Checkpoint{Version: Version, Slot: 1, Place: Place{Position: 9}, Schema: design}, func(w io.Writer) error {
		_, err := io.WriteString(w, "state")
		return err
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes(), false)
	f.Add(file.Bytes(), true)
	f.Fuzz(func(t *testing.T, file []byte, reseal bool) {
		if reseal {
			file = resealed(file)
		}
		dir := fstest.MapFS{name.Name(): {Data: file}}
		_, whole, wholeErr := ReadCheckpoint(dir, name)
		var streamed string
		err := StreamCheckpoint(dir, name, func(_ *Checkpoint, state *wire.Reader) error {
			streamed = state.Rest()
			return nil
		})
		if (err == nil) != (wholeErr == nil) || streamed != whole {
			t.Fatalf("read whole it is %q, %v; as a stream, %q, %v", whole, wholeErr, streamed, err)
		}
	})
}

// A witness that is believed is one of its file's halves, exactly.
func FuzzWitness(f *testing.F) {
	file := make([]byte, WitnessSize(9))
	(&Witness{Log: 1, Place: Place{2, 3}, Armed: []byte{4, 1}}).Store(file, 1)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		w := ReadWitness(file)
		if w == nil {
			return
		}
		w.IsArmed(100)
		again := make([]byte, 2*(witnessFixed+len(w.Armed)))
		w.Store(again, 0)
		if !bytes.Contains(file, again[:len(again)/2]) {
			t.Fatalf("%+v is not in the file", w)
		}
	})
}

package record

import (
	"encoding/binary"
	"testing"
	"testing/fstest"
)

// A follower has read ahead into bytes from the file's earlier use, which look like the frame of a long block.
// The host then writes a short block there.
func TestStaleFrameAheadOfAFollower(t *testing.T) {
	whole, end := segmentOf(t, 1, Place{})
	file := make([]byte, 4*windowSize)
	copy(file, whole)
	follow := func() *Reader {
		folder, err := List(fstest.MapFS{SegmentName(1): {Data: file}})
		if err != nil {
			t.Fatal(err)
		}
		return folder.Read(0)
	}
	first := follow()
	for first.Next() {
	}
	lastBlock := first.Start
	stale := file[lastBlock:]
	binary.LittleEndian.PutUint32(stale, 2*windowSize)
	stale[frameSize-1] = parity(stale)

	r := follow()
	for r.Place.Position < lastBlock && r.Next() {
	}
	copy(file, whole)
	if !r.Next() || r.Place != end {
		t.Fatalf("the follower is at %+v, and the log ends at %+v", r.Place, end)
	}
}

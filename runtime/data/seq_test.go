package data

import (
	"runtime"
	"testing"
	"weak"
)

// A node whose memory is full appends nothing more, so the drop itself must free the entries.
func TestALogThatWasSharedFreesWhatItDrops(t *testing.T) {
	var log Log[*[1024]byte]
	for range 100 {
		log.Append(new([1024]byte))
	}
	dropped, kept := weak.Make(log.At(50)), weak.Make(log.At(99))
	snapshot := log.Share()
	log.Drop(97)
	if snapshot.At(50) != dropped.Value() || snapshot.Last() != 100 {
		t.Fatal("the drop changed the snapshot")
	}
	runtime.GC()
	if dropped.Value() != nil {
		t.Error("a dropped entry is still reachable")
	}
	if log.At(99) != kept.Value() {
		t.Error("the log lost an entry that it should have kept")
	}
}

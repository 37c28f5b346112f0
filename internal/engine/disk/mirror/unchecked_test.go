package mirror_test

import (
	"testing"

	"instep/internal/engine/disk/mirror"
)

func TestACopyThatNobodyChecksIsNotSentItsPastAgain(t *testing.T) {
	h := startHost(t, machine(t), 0, 0)
	k := openKeeper(t, machine(t), h, new(mirror.Bodies))
	k.Unchecked = true
	k.subscribe()
	h.write(4*retain, k.pump)
	start := k.parts()[0].folder.Segments[0].Start.Position
	carried := k.pipe.carried
	const rests = 10
	for range rests {
		k.pump()
	}
	if now := k.parts()[0].folder.Segments[0].Start.Position; start == 0 || now < start {
		t.Errorf("the copy began at %d after a burst, and at %d after a rest", start, now)
	}
	if more := k.pipe.carried - carried; more > rests*200 {
		t.Errorf("an idle host sent %d bytes", more)
	}
}

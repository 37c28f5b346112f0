package verify

import "testing"

func TestOutputsThatWereHeldAtABaseAreComparedOnceAllHaveLeft(t *testing.T) {
	first := &node{}
	first.boot, first.left = &boot{nonce: 7}, outflow{sum: 1}
	first.held = []output{{digest: 10}, {digest: 100, postmark: 1000}}
	first.noteUnattested(50)

	next := &node{}
	next.boot, next.left, next.held = first.boot, outflow{partial: true}, make([]output, 2)
	next.unattested = first.unattested
	next.takeUnattested(51)
	next.release(1)
	next.compareLeft(11)
	next.release(1)
	if want := (outflow{sum: 1100}); next.left != want || next.failure != nil {
		t.Errorf("got %+v and %v, want %+v", next.left, next.failure, want)
	}
}

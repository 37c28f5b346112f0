package node_test

import (
	"bytes"
	"slices"
	"testing"

	"instep/internal/engine/clients/port"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/wire"
)

// taker is a node whose step takes batches of integers, each of which must be its request's number.
type taker struct {
	*rig
	prepare port.Prepare
	singly  int   // requests that it takes one at a time first
	sizes   []int // of its batches; negative for one that it decoded itself
	next    int64
}

func decodeInts(tx *node.Tx, count int, memory *[]int64) []int64 {
	for range count {
		_, _, in := tx.Next()
		*memory = append(*memory, in.Int())
	}
	return *memory
}

func newTaker(t *testing.T) *taker {
	k := &taker{next: 1}
	withDecoder := func(d *node.Design) {
		d.Decoders = node.Decoders{nodetest.Port: node.DecodersOf(func(memory *[]int64) { *memory = (*memory)[:0] }, decodeInts)}
	}
	k.rig, _ = scriptedWith(withDecoder, 1, func(tx *node.Tx) bool {
		numbers := k.take(tx)
		for _, number := range numbers {
			if number != k.next && number != 0 {
				t.Fatalf("request %d came in the place of %d", number, k.next)
			}
			k.next++
		}
		return numbers != nil
	})
	k.prepare = k.Preparer(nodetest.Port)
	return k
}

func (k *taker) take(tx *node.Tx) []int64 {
	if k.singly > 0 {
		if _, _, in := tx.Request(nodetest.Port); in != nil {
			k.singly--
			return []int64{in.Int()}
		}
		return nil
	}
	count := tx.Batch(nodetest.Port)
	if count == 0 {
		return nil
	} else if numbers := node.Decoded[int64](tx); numbers != nil {
		k.sizes = append(k.sizes, count)
		return numbers
	}
	k.sizes = append(k.sizes, -count)
	return decodeInts(tx, count, new([]int64))
}

func numbered(count int) (requests []port.Request) {
	for seq := range int64(count) {
		requests = append(requests, port.Request{Conn: 1, Seq: seq + 1, Body: string(wire.AppendInt(nil, seq+1))})
	}
	return requests
}

func TestPreparedBatchesAreUsedOnlyWhole(t *testing.T) {
	requests := numbered(5000)
	for name, c := range map[string]struct {
		from, singly int   // the requests before the first that is prepared, and those taken one at a time
		submits      []int // where each ends
		want         []int
	}{
		"all":                   {submits: []int{5000}, want: []int{2048, 2048, 904}},
		"after others":          {from: 850, submits: []int{5000}, want: []int{-850, 2048, 2048, -54}},
		"one read singly":       {singly: 3, submits: []int{5000}, want: []int{-2045, 2048, 904}},
		"one admitted in parts": {submits: []int{3000, 5000}, want: []int{2048, -952, -1096, 904}},
	} {
		k := newTaker(t)
		k.singly = c.singly
		k.prepare(uint64(c.from), requests[c.from:])
		from := 0
		for _, to := range c.submits {
			k.Submit(nodetest.Port, requests[from:to], nil)
			k.turn(t, 0)
			from = to
		}
		if !slices.Equal(k.sizes, c.want) || k.next != 5001 {
			t.Errorf("%s: batches of %v up to request %d, want %v", name, k.sizes, k.next, c.want)
		}
	}
}

func TestAPreparedBatchIsNotUsedOnceARequestHasOvertakenSomeOfIt(t *testing.T) {
	requests := numbered(600)
	k := newTaker(t)
	k.prepare(0, requests[:300])
	k.prepare(300, requests[300:])
	k.Submit(nodetest.Port, requests[:290], nil)
	k.Overtaken(nodetest.Port, 10)
	k.Submit(nodetest.Port, requests[290:], nil)
	k.turn(t, 0)
	if want := []int{-300, 300}; !slices.Equal(k.sizes, want) {
		t.Errorf("batches of %v, want %v", k.sizes, want)
	}
}

func TestAPreparedBatchIsRecordedLikeAnyOther(t *testing.T) {
	requests := numbered(300)
	plain := newTaker(t)
	ahead := newTaker(t)
	ahead.prepare(0, requests)
	for _, k := range []*taker{plain, ahead} {
		k.Submit(nodetest.Port, requests, nil)
		k.turn(t, 0)
	}
	if !bytes.Equal(plain.log, ahead.log) || plain.sizes[0] != -300 || ahead.sizes[0] != 300 {
		t.Errorf("batches of %v and %v were recorded as\n%x\n%x", plain.sizes, ahead.sizes, plain.log, ahead.log)
	}
}

func TestAMalformedRequestFailsItsStepAlthoughItWasPrepared(t *testing.T) {
	requests := numbered(300)
	requests[299].Body = ""
	k := newTaker(t)
	k.prepare(0, requests)
	k.Submit(nodetest.Port, requests, nil)
	if err := k.Run(0); err == nil {
		t.Error("the step took a request that is not of its port's type")
	}
}

func TestBatchesArePreparedWhileOthersAreTaken(t *testing.T) {
	requests := numbered(60_000)
	k := newTaker(t)
	gathered := make(chan []port.Request, 4)
	go func() {
		defer close(gathered)
		for from := 0; from < len(requests); from += 200 {
			k.prepare(uint64(from), requests[from:from+200])
			gathered <- requests[from : from+200]
		}
	}()
	for some := range gathered {
		k.Submit(nodetest.Port, some, nil)
		k.turn(t, 0)
		k.Attest()
	}
	if !slices.Equal(k.sizes, slices.Repeat([]int{200}, 300)) {
		t.Errorf("batches of %v", k.sizes)
	}
}

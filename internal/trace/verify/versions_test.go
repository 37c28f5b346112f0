package verify

import (
	"bytes"
	"math"
	"sync"
	"testing"

	"instep/internal/front/value"
	"instep/runtime/schema"
)

// A message is converted for the version that its receiver runs, which is the first whose span has not ended.
func TestALostLogsVersionEndsWithIt(t *testing.T) {
	t.Parallel()
	old, next := &schema.Schema{Hash: "old"}, &schema.Schema{Hash: "next"}
	v := &lineage{models: []*model{{schema: old}, {schema: next}}}
	v.spans = map[int][]span{0: {{schema: old, until: 10}, {schema: next, from: 10, until: math.MaxUint64}}}
	if !v.foresees(0, span{schema: next, until: math.MaxUint64}) || v.foresees(0, span{schema: old, until: math.MaxUint64}) {
		t.Error("only a new disk with the lost one's last version lets the check go on as it is")
	}
	if endSpans(v.spans[0], 20); v.spans[0][0].until != 10 || v.spans[0][1].until != 20 {
		t.Errorf("the spans are %+v", v.spans[0])
	}
}

// Workers share the encoders that convert messages for another version.
func TestWorkersMayShareAnEncoderOfSymbols(t *testing.T) {
	t.Parallel()
	var symbols []value.Value
	for i := range 8 {
		symbols = append(symbols, value.Int(int64(i)))
	}
	for range 5000 {
		shared := symbolEncoder(symbols)
		var workers sync.WaitGroup
		for i, symbol := range symbols {
			workers.Go(func() {
				var e encoding
				shared(&e, symbol)
				if e.unfit || !bytes.Equal(e.bytes, []byte{byte(i)}) {
					t.Errorf("symbol %d was encoded as %v", i, e.bytes)
				}
			})
		}
		workers.Wait()
	}
}

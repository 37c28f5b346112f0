package wire

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestAStreamReadsTheSameAcrossItsWindows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var data []byte
	const items = 20000
	for range items {
		data = AppendUint(data, random.Uint64()>>random.IntN(64))
		data = AppendBool(data, random.IntN(2) == 0)
		data = AppendInt(data, -random.Int64()>>random.IntN(64))
		data = AppendString(data, strings.Repeat("x", random.IntN(2*streamWindow)>>random.IntN(200)))
	}
	for _, size := range []int{len(data), len(data) / 2} {
		whole, stream := NewReader(string(data[:size])), NewStream(bytes.NewReader(data), size)
		for i := range items {
			if whole.Uint() != stream.Uint() || whole.Bool() != stream.Bool() || whole.Int() != stream.Int() || whole.Text() != stream.Text() {
				t.Fatalf("item %d differs", i)
			}
			if len(stream.data) > 2*streamWindow {
				t.Fatalf("the stream holds %d bytes", len(stream.data))
			}
		}
		if stream.Bad() != (size < len(data)) || stream.Left() != 0 {
			t.Errorf("of %d bytes, %d are left, and Bad is %v", size, stream.Left(), stream.Bad())
		}
	}
}

package verify

import (
	"bytes"
	"strconv"
	"testing"

	"instep/internal/front/value"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

func TestAStreamedVariableIsTheOneThatWasStored(t *testing.T) {
	t.Parallel()
	text, number := &schema.Type{Kind: schema.Bytes}, &schema.Type{Kind: schema.Int}
	for _, size := range []int{0, 3, 20 * largeTable} {
		var keys, texts, numbers []value.Value
		for i := range size {
			keys = append(keys, value.String("key "+strconv.Itoa(i)))
			texts = append(texts, value.String(strconv.Itoa(i*i)))
			numbers = append(numbers, value.Int(int64(i)))
		}
		items := value.Keep(new(value.Arena).Seq(texts))
		for stored, typ := range map[value.Value]*schema.Type{
			value.Func(keys, texts):   {Kind: schema.Func, Key: text, Elem: text},
			value.Func(keys, numbers): {Kind: schema.Func, Key: text, Elem: number},
			items:                     {Kind: schema.Seq, Elem: text},
			value.Func(logShape.Items(), []value.Value{value.Int(7), items}): {Kind: schema.Log, Elem: text},
		} {
			var e encoding
			newEncoder(typ, nil)(&e, stored)
			stream := func() *wire.Reader { return new(wire.NewStream(bytes.NewReader(e.bytes), len(e.bytes))) }
			whole, digested := stream(), stream()
			if got := readVariable(whole, schema.Var{Type: typ}, nil, nil); !value.Equal(got, stored) || wholeState(whole) != nil {
				t.Errorf("%s of %d: got %s", typ.Kind, size, got.Brief(brief))
			}
			if readDigest(digested, value.NewArena(64), typ, nil) != stored.Digest() || wholeState(digested) != nil {
				t.Errorf("%s of %d has another digest", typ.Kind, size)
			}
		}
	}
}

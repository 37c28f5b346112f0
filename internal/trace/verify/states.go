package verify

import (
	"errors"

	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/runtime/digest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// This file reads the variables in a checkpoint as they stream by. A table
// or a log may fill much of the memory, so there is no room for a second copy.

// errMisshapen says that a checkpoint's bytes are whole, but are not the variables of its schema.
var errMisshapen = errors.New("does not hold the node's variables")

// largeTable is the number of entries from which a stored function on strings is read straight into a table.
const largeTable = 1024

// readVariable gives the value of a stored variable, for one Slot.
func readVariable(r *wire.Reader, t *schema.Type, symbols []value.Value) value.Value {
	a := new(value.Arena)
	if t.Kind != schema.Func || t.Key.Kind != schema.Bytes {
		return value.Keep(newDecoder(t, symbols)(r, a))
	}
	count := r.Count()
	elem := newDecoder(t.Elem, symbols)
	if count < largeTable {
		return value.Keep(readEntries(r, a, count, readBytes, elem))
	}
	table := eval.NewTableBuilder()
	for range count {
		table.Put(readBytes(r, a), elem(r, a))
	}
	if table.Owned().Len() != count {
		r.Fail()
	}
	return table.Owned()
}

// readDigest gives the digest of a stored variable. It builds one entry of a function or a log at a time.
func readDigest(r *wire.Reader, a *value.Arena, t *schema.Type, symbols []value.Value) uint64 {
	mark := a.Mark()
	next := func(decode decoder) uint64 {
		defer a.Release(mark)
		return decode(r, a).Digest()
	}
	h := digest.EmptyFunc
	switch t.Kind {
	case schema.Func:
		key := newDecoder(t.Key, symbols)
		elem := newDecoder(t.Elem, symbols)
		for range r.Count() {
			h += digest.Entry(next(key), next(elem))
		}
	case schema.Seq:
		elem := newDecoder(t.Elem, symbols)
		for i := range int64(r.Count()) {
			h += digest.Entry(digest.Int(i+1), next(elem))
		}
	case schema.Log:
		h += digest.Entry(digest.String("base"), next(readInt))
		h += digest.Entry(digest.String("items"), readDigest(r, a, &schema.Type{Kind: schema.Seq, Elem: t.Elem}, symbols))
	default:
		return next(newDecoder(t, symbols))
	}
	return h
}

package data

import (
	"cmp"
	"iter"
	"slices"
)

// These functions extend an order of items to the order of values in docs/values.md.

// CompareSeqs orders by length, then item by item.
func CompareSeqs[T any](a, b Seq[T], compare func(T, T) int) int {
	if a.Len() != b.Len() {
		return cmp.Compare(a.Len(), b.Len())
	}
	return slices.CompareFunc(a.Items(), b.Items(), compare)
}

// Members is a set, or the domain of a function.
type Members[K any] interface {
	Len() int64
	Keys() iter.Seq[K]
}

// CompareSets orders by size, then member by member.
func CompareSets[K any, S Members[K]](a, b S, compare func(K, K) int) int {
	if a.Len() != b.Len() {
		return cmp.Compare(a.Len(), b.Len())
	}
	return slices.CompareFunc(slices.Collect(a.Keys()), slices.Collect(b.Keys()), compare)
}

// CompareFuncs orders by domain, then value by value. It takes the values by position, since a lookup compares the
// keys again, which is exponential in their depth where keys are themselves functions.
func CompareFuncs[K, V any, F interface {
	Members[K]
	Sorted() iter.Seq2[K, V]
}](a, b F, keys func(K, K) int, values func(V, V) int) int {
	if order := CompareSets(a, b, keys); order != 0 {
		return order
	}
	return slices.CompareFunc(valuesOf(a.Sorted()), valuesOf(b.Sorted()), values)
}

func valuesOf[K, V any](entries iter.Seq2[K, V]) (values []V) {
	for _, value := range entries {
		values = append(values, value)
	}
	return values
}

// Package prefetch starts to load memory into the cache, without waiting for it. Any address will do.
package prefetch

import "unsafe"

// LineSize is the bytes in a line of the cache.
const LineSize = 64

// Text is the address of a string's bytes.
func Text(s string) uintptr { return uintptr(unsafe.Pointer(unsafe.StringData(s))) }

// Items starts to load all of a slice.
func Items[T any](items []T) {
	Range(uintptr(unsafe.Pointer(unsafe.SliceData(items))), uintptr(len(items))*unsafe.Sizeof(items[0]))
}

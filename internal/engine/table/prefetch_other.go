//go:build !amd64

package table

func prefetch(_, _, _, _ uintptr) {}

func prefetchAll([]uintptr) {}

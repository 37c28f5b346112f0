package table

// prefetch starts to load the cache lines at a, b and d, and the 128 bytes from c. Any address will do.
func prefetch(a, b, c, d uintptr)

// prefetchAll starts to load the cache line at each address.
//
//go:noescape
func prefetchAll(addresses []uintptr)

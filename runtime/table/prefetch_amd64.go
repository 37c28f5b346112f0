package table

// prefetch starts to load the cache lines at a and b, and the 128 bytes from c. Any address will do.
func prefetch(a, b, c uintptr)

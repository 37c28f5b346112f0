package prefetch

// Lines starts to load the lines at a, b and d, and the 128 bytes from c.
func Lines(a, b, c, d uintptr)

// Each starts to load the line at each address.
//
//go:noescape
func Each(addresses []uintptr)

// Range starts to load size bytes from an address, and up to three lines beyond.
func Range(from, size uintptr)

package prefetch

// Spans starts to load the 128 bytes from each address.
//
//go:noescape
func Spans(addresses []uintptr)

// Each starts to load the line at each address.
//
//go:noescape
func Each(addresses []uintptr)

// Range starts to load size bytes from an address, and up to three lines beyond.
func Range(from, size uintptr)

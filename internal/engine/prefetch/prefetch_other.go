//go:build !amd64

package prefetch

// Spans does nothing on this processor.
func Spans([]uintptr) {}

// Each does nothing on this processor.
func Each([]uintptr) {}

// Range does nothing on this processor.
func Range(_, _ uintptr) {}

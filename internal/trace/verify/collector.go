package verify

import (
	"os"

	"instep/internal/engine/process/tune"
)

// TuneCollector is for a process whose job is to check. Most of its heap is tables that the garbage collector
// never scans, and Go's default would double those. GOGC, if set, overrides it.
func TuneCollector(headroom tune.Headroom) {
	if os.Getenv("GOGC") == "" {
		headroom.Start()
		tune.Recovered()
	}
}

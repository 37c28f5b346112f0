package verify

import (
	"os"

	"instep/internal/engine/process/tune"
)

// TuneCollector is for a process whose job is to check. Most of its heap is tables that the garbage collector
// never scans, and Go's default would double those. start is one of package tune's collectors. GOGC, if set, overrides it.
func TuneCollector(start func()) {
	if os.Getenv("GOGC") == "" {
		start()
		tune.Recovered()
	}
}

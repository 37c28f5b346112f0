package balance

import (
	"time"

	"golang.org/x/sys/unix"
)

// CPU is the processor time that this process has used.
func CPU() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ts) // every kernel has this clock
	return time.Duration(ts.Nano())
}

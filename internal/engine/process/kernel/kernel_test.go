package kernel

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnInterruptedCallIsMadeAgain(t *testing.T) {
	results := []error{unix.EINTR, unix.EINTR, unix.ENOSPC}
	err := call("fallocate", os.Stdin, func(int) (err error) {
		err, results = results[0], results[1:]
		return err
	})
	if !errors.Is(err, unix.ENOSPC) {
		t.Errorf("it gave %v", err)
	}
}

func TestSpaceIsCountedInFragments(t *testing.T) {
	if free, total := inBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 512, Bavail: 2, Blocks: 8}); free != 1024 || total != 4096 {
		t.Errorf("%d of %d bytes are free", free, total)
	}
}

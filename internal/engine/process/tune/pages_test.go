package tune

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestHugePagesAreMadeAgainAfterARelease(t *testing.T) {
	var used, made []uintptr
	c := collapser{
		isUsed:   func(page uintptr) bool { return slices.Contains(used, page) },
		collapse: func(page uintptr) { made = append(made, page) },
	}
	for _, step := range []struct {
		name       string
		heap       heap
		used, want []uintptr
	}{
		{"first", heap{pages: []uintptr{1, 2}}, []uintptr{1}, []uintptr{1}},
		{"grown", heap{pages: []uintptr{1, 2, 3}}, []uintptr{1, 2, 3}, []uintptr{2, 3}},
		{"steady", heap{pages: []uintptr{1, 2, 3}}, []uintptr{1, 2, 3}, nil},
		{"releasing", heap{pages: []uintptr{1, 2, 3}, releases: 1}, []uintptr{1, 2, 3}, nil},
		{"idle", heap{pages: []uintptr{1, 2, 3}, releases: 1}, []uintptr{2}, []uintptr{2}},
		{"busy again", heap{pages: []uintptr{1, 2, 3}, releases: 1}, []uintptr{1, 2, 3}, []uintptr{1, 3}},
	} {
		used = step.used
		made = nil
		c.follow(step.heap)
		if !slices.Equal(made, step.want) {
			t.Errorf("%s: made the pages %v, want %v", step.name, made, step.want)
		}
	}
}

func TestReleasedMemoryIsNotResident(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // a kernel without them refuses
	page := uintptr(unsafe.Pointer(&memory[0]))
	for at := 0; at < len(memory); at += os.Getpagesize() {
		memory[at] = 1
	}
	if !isResident(page) {
		t.Error("memory that has been written is not resident")
	}
	if err := unix.Madvise(memory[:hugePage/4], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	if isResident(page) {
		t.Error("memory is resident although a quarter has been released")
	}
}

// Package lever lets the benchmark switch an optimisation on and off inside running processes, to measure it by itself.
//
// A lever stays at its default unless the variable Env names a board that lists it. A board is a file that the
// benchmark and the processes all map. It has 64 bytes for each lever: its state, a mark that some process has
// declared it, and its name.
package lever

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Env is the environment variable that names the board.
const Env = "INSTEP_LEVERS"

type slot struct {
	on       atomic.Bool
	declared atomic.Bool
	name     [56]byte
}

// Lever chooses between two correct ways to do one thing. It can change between any two calls of On.
type Lever struct{ slot *slot }

// New declares a lever, with its default. Levers of one name move together.
func New(name string, on bool) Lever {
	if l, listed := processBoard().Find(name); listed {
		l.slot.declared.Store(true)
		return l
	}
	l := Lever{new(slot)}
	l.Set(on)
	return l
}

// On reports whether the lever is on.
func (l Lever) On() bool { return l.slot.on.Load() }

// Set moves the lever: in every process if it is on a board, and otherwise in this one, as a test of both ways needs.
func (l Lever) Set(on bool) { l.slot.on.Store(on) }

// Declared reports whether some process has taken this lever from its board.
func (l Lever) Declared() bool { return l.slot.declared.Load() }

// Board is a mapped file of levers. It stays mapped until the process ends.
type Board struct{ slots []slot }

var processBoard = sync.OnceValue(func() Board {
	file := os.Getenv(Env)
	if file == "" {
		return Board{}
	}
	board, err := open(file)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s is ignored: %v\n", Env, err)
	}
	return board
})

// Create makes a board of levers that are all off.
func Create(file string, names []string) (Board, error) {
	if err := os.WriteFile(file, make([]byte, len(names)*int(unsafe.Sizeof(slot{}))), 0o600); err != nil {
		return Board{}, err
	}
	board, err := open(file)
	for i := range board.slots {
		if copy(board.slots[i].name[:], names[i]) < len(names[i]) {
			return Board{}, fmt.Errorf("the name of the lever %s is too long", names[i])
		}
	}
	return board, err
}

func open(file string) (Board, error) {
	f, err := os.OpenFile(file, os.O_RDWR, 0)
	if err != nil {
		return Board{}, err
	}
	defer func() { _ = f.Close() }()
	info, err := f.Stat()
	if err != nil {
		return Board{}, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return Board{}, fmt.Errorf("mapping %s: %w", file, err)
	}
	return Board{unsafe.Slice((*slot)(unsafe.Pointer(&memory[0])), len(memory)/int(unsafe.Sizeof(slot{})))}, nil
}

// Find gives the board's lever of that name.
func (b Board) Find(name string) (l Lever, listed bool) {
	for i := range b.slots {
		if string(bytes.TrimRight(b.slots[i].name[:], "\x00")) == name {
			return Lever{&b.slots[i]}, true
		}
	}
	return Lever{}, false
}

package tune

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/lever"
)

// A core can be slow for seconds: it serves interrupts, or shares its hardware with another's work. A loop that is
// pinned there falls behind while the others have time. So it trades cores with the loop that has most to spare, which
// passes the slow core on in its turn. Each then has the cores' mean speed. See journal/slow-turns.md.

const (
	// A loop takes the mean length of its turns over each seatWindow. The less time it has to spare, the longer they are.
	seatWindow = 40 * time.Millisecond
	// It trades if that is at least longTurn, and tradeFactor times another's.
	longTurn    = 250 * time.Microsecond
	tradeFactor = 2
	// A move costs the cache's contents, so a loop keeps a core for this long.
	seatTenure = 3 * seatWindow
)

var (
	tradeLever = lever.New("trade", true)
	eagerLever = lever.New("eager", false)
	Trades     int64
)

// entry is what the loops of a machine know of one of them. It has a line of the cache to itself.
type entry struct {
	core     atomic.Int64 // its place among the allowed cores, from 1; 0 until it has one
	turn     atomic.Int64 // the mean length of its turns
	from, to atomic.Int64 // the wall times between which it may be asked to trade
	_        [32]byte
}

// Seat keeps a loop on a core that no other loop of the machine has.
type Seat struct {
	file    *os.File // locked for a trade
	memory  []byte
	all     []entry
	own     *entry
	allowed unix.CPUSet
	core    int64 // that the thread is on
	undo    func()

	since time.Time // the window began
	busy  time.Duration
	turns int64
}

// TakeSeat pins the calling goroutine, as the n-th of some loops that share a file in memory.
func TakeSeat(path string, n, loops int) (_ *Seat, err error) {
	s := &Seat{}
	if err := unix.SchedGetaffinity(0, &s.allowed); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	if s.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	size := loops * int(unsafe.Sizeof(entry{}))
	if err = unix.Fallocate(int(s.file.Fd()), 0, 0, int64(size)); err == nil {
		s.memory, err = unix.Mmap(int(s.file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		_ = s.file.Close()
		return nil, &os.PathError{Op: "map", Path: path, Err: err}
	}
	s.all = unsafe.Slice((*entry)(unsafe.Pointer(&s.memory[0])), loops)
	s.own = &s.all[n]
	s.own.core.CompareAndSwap(0, int64(n)+1)
	s.core = s.own.core.Load()
	s.undo, err = Pin(int(s.core) - 1)
	return s, err
}

// Close gives the goroutine all cores again.
func (s *Seat) Close() { s.undo() }

// Turned takes the time at which a turn began its work, now that it has ended.
func (s *Seat) Turned(began time.Time) {
	now := time.Now()
	s.busy += now.Sub(began)
	s.turns++
	if now.Sub(s.since) >= seatWindow {
		turn := s.busy / time.Duration(s.turns)
		s.own.turn.Store(int64(turn))
		s.own.to.Store(now.Add(2 * seatWindow).UnixNano())
		s.since = now
		s.busy = 0
		s.turns = 0
		long := longTurn
		if eagerLever.On() {
			long = long * 6 / 10
		}
		if turn >= long && s.own.isOpen(now) && tradeLever.On() {
			s.trade(now, turn)
		}
	}
	if core := s.own.core.Load(); core != s.core {
		s.core = core
		_ = pinTo(&s.allowed, int(core)-1) // the loop then shares a core, and soon trades again
	}
}

func (e *entry) isOpen(now time.Time) bool {
	return e.from.Load() <= now.UnixNano() && now.UnixNano() < e.to.Load()
}

func (s *Seat) trade(now time.Time, turn time.Duration) {
	if unix.Flock(int(s.file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return
	}
	defer unix.Flock(int(s.file.Fd()), unix.LOCK_UN) //nolint:errcheck // the file is open
	var other *entry
	shortest := int64(turn / tradeFactor)
	for i := range s.all {
		if e := &s.all[i]; e.isOpen(now) && e.turn.Load() < shortest {
			other = e
			shortest = e.turn.Load()
		}
	}
	if other == nil {
		return
	}
	Trades++
	s.own.from.Store(now.Add(seatTenure).UnixNano())
	other.from.Store(now.Add(seatTenure).UnixNano())
	s.own.core.Store(other.core.Swap(s.own.core.Load()))
}

package netio

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An experiment. NETIO=batch makes all receives of a Poll, and all sends of a Flush, one call each.
// NETIO=multishot also replaces epoll for accepted connections. NETIO=cooked uses read and write
// through the scheduler, and NETIO=rawwait does not tell the scheduler of waits.
var mode = os.Getenv("NETIO")

type sqe struct {
	op, flags uint8
	prio      uint16
	fd        int32
	off, addr uint64
	len, rw   uint32
	data      uint64
	group, _  uint16
	_         uint32
	_, _      uint64
}

type cqe struct {
	data  uint64
	res   int32
	flags uint32
}

type buf struct {
	addr     uint64
	len      uint32
	id, tail uint16
}

type ring struct {
	fd                     uintptr
	sqTail, cqHead, cqTail *uint32
	sqes                   []sqe
	cqes                   []cqe
	queued                 uint32
	bufs                   []buf
	mem                    []byte
	tail                   uint16
	later                  []cqe
}

const entries, bufSize, nbufs = 4096, 1024, 512

func newRing() *ring {
	runtime.LockOSThread()
	var p [30]uint32
	p[2] = 1<<12 | 1<<13 | 1<<16 | 1<<7
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, entries, uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		panic(errno)
	}
	m, err := unix.Mmap(int(fd), 0, int(p[25]+p[1]*16), 3, unix.MAP_SHARED)
	s, err2 := unix.Mmap(int(fd), 0x10000000, entries*64, 3, unix.MAP_SHARED)
	if err != nil || err2 != nil {
		panic(err)
	}
	w := func(o uint32) *uint32 { return (*uint32)(unsafe.Pointer(&m[o])) }
	r := &ring{fd: fd, sqTail: w(p[11]), cqHead: w(p[20]), cqTail: w(p[21]),
		sqes: unsafe.Slice((*sqe)(unsafe.Pointer(&s[0])), entries), cqes: unsafe.Slice((*cqe)(unsafe.Pointer(&m[p[25]])), p[1]), mem: make([]byte, 1024*bufSize)}
	b, _ := unix.Mmap(-1, 0, nbufs*16, 3, unix.MAP_PRIVATE|unix.MAP_ANON)
	r.bufs = unsafe.Slice((*buf)(unsafe.Pointer(&b[0])), nbufs)
	reg := [5]uint64{uint64(uintptr(unsafe.Pointer(&b[0]))), nbufs}
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, fd, 22, uintptr(unsafe.Pointer(&reg)), 1, 0, 0); errno != 0 {
		panic(errno)
	}
	for i := range nbufs {
		r.give(uint16(i))
	}
	return r
}

func (r *ring) give(id uint16) {
	b := &r.bufs[r.tail%nbufs]
	b.addr, b.len, b.id = uint64(uintptr(unsafe.Pointer(&r.mem[int(id)*bufSize]))), bufSize, id
	r.tail++
	r.bufs[0].tail = r.tail
}

func (r *ring) push(s sqe) {
	r.sqes[*r.sqTail%entries] = s
	*r.sqTail++
	r.queued++
}

func (r *ring) enter(timeout time.Duration, flags uintptr) {
	if timeout > 0 {
		ts := unix.NsecToTimespec(int64(timeout))
		arg := [3]uint64{2: uint64(uintptr(unsafe.Pointer(&ts)))}
		unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(r.queued), 1, 1|8, uintptr(unsafe.Pointer(&arg)), 24)
	} else {
		unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(r.queued), 0, flags, 0, 0)
	}
	r.queued = 0
}

func (r *ring) reap(f func(cqe)) {
	for h, t := *r.cqHead, atomic.LoadUint32(r.cqTail); h != t; h++ {
		f(r.cqes[int(h)%len(r.cqes)])
		atomic.StoreUint32(r.cqHead, h+1)
	}
}

func result(q cqe) (int, unix.Errno) {
	if q.res < 0 {
		return 0, unix.Errno(-q.res)
	}
	return int(q.res), 0
}

func (e *Epoll) batchSend() {
	r := e.ring
	for i, c := range e.dirty {
		if q := c.out[c.sent:]; len(q) > 0 && !c.blocked {
			r.push(sqe{op: 26, fd: int32(c.fd), addr: uint64(uintptr(unsafe.Pointer(&q[0]))), len: uint32(len(q)), rw: unix.MSG_NOSIGNAL | unix.MSG_DONTWAIT, data: uint64(i)})
		}
	}
	if r.queued > 0 {
		r.enter(0, 0)
		r.reap(func(q cqe) {
			if q.data>>32 != 0 {
				r.later = append(r.later, q)
			} else {
				e.dirty[q.data].taken(result(q))
			}
		})
	}
}

func (e *Epoll) batchReceive() {
	r := e.ring
	for i, c := range e.turn {
		if c.readable && !c.closing && c.err == nil && !c.paused && !c.resumed && i < 1024 {
			r.push(sqe{op: 27, fd: int32(c.fd), addr: uint64(uintptr(unsafe.Pointer(&r.mem[i*bufSize]))), len: bufSize, rw: unix.MSG_DONTWAIT, data: uint64(i)})
		} else {
			c.deliver()
		}
	}
	if r.queued > 0 {
		r.enter(0, 0)
		r.reap(func(q cqe) {
			c := e.turn[q.data]
			c.isReady = false
			n, errno := result(q)
			room := c.room()[:bufSize]
			copy(room, r.mem[q.data*bufSize:][:n])
			c.received(room, n, errno)
		})
	}
}

func (e *Epoll) arm(fd int) {
	e.ring.push(sqe{op: 27, flags: 1 << 5, prio: 2, fd: int32(fd), data: 1<<32 | uint64(fd)})
}

// multishot reports whether the epoll descriptor has events.
func (e *Epoll) multishot(timeout time.Duration) (events bool) {
	r := e.ring
	if len(r.later) > 0 {
		timeout = 0
	}
	r.enter(timeout, 1)
	handle := func(q cqe) {
		if q.data>>32 == 2 {
			events = true
			return
		}
		c := e.sockets[uint32(q.data)].(*conn)
		n, errno := result(q)
		if n > 0 {
			room := c.room()
			copy(room, r.mem[int(q.flags>>16)*bufSize:][:n])
			r.give(uint16(q.flags >> 16))
			c.received(room, n, 0)
		} else if errno != unix.ENOBUFS {
			c.received(nil, n, errno)
			return
		}
		if q.flags&2 == 0 {
			e.arm(c.fd)
		}
	}
	for _, q := range r.later {
		handle(q)
	}
	r.later = r.later[:0]
	r.reap(handle)
	return events
}

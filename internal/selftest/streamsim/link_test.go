package streamsim_test

import (
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing/fstest"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/verify"
)

const (
	// window is how many bytes the kernels hold of a connection, and latency how long they are on their way.
	window  = 512 << 10
	latency = 2 * time.Millisecond
	// A host takes a keeper for overdue after ackTime, and hangs up after orphanTime.
	ackTime    = 100 * time.Millisecond
	orphanTime = 3 * time.Second
)

// link is a stream's connection.
type link struct {
	host    *host
	checker *checker
	stream  *mirror.Stream // nil once the host's end has closed
	unsent  []byte
	packets []packet
	// orphaned is when the keeper's machine lost power, or 0. The host notices only that nothing is acknowledged.
	orphaned time.Duration
	held     int           // the bytes of the packets
	detour   time.Duration // added to the latency
	yields   bool          // the host gives the kernel nothing, as when it paces the stream
}

type packet struct {
	data    []byte
	arrives time.Duration
}

// Write implements mirror.Outlet.
func (l *link) Write(p []byte) (int, error) {
	l.unsent = append(l.unsent, p...)
	l.Push()
	return len(p), nil
}

// Push implements mirror.Outlet.
func (l *link) Push() int {
	if l.orphaned > 0 {
		l.unsent = nil // as if the kernel had room for all, which is when a host learns least
	}
	if n := min(len(l.unsent), window-l.held); n > 0 && !l.yields && l.checker.reaches(l.host.id) {
		l.packets = append(l.packets, packet{l.unsent[:n:n], l.host.Now() + latency + l.detour})
		l.unsent = l.unsent[n:]
		l.held += n
	}
	return len(l.unsent)
}

// IsOverdue implements mirror.Outlet.
func (l *link) IsOverdue() bool { return l.orphaned > 0 && l.host.Now()-l.orphaned > ackTime }

// Read gives what has arrived.
func (l *link) Read(p []byte) (int, error) {
	if len(l.packets) == 0 && l.stream == nil {
		return 0, io.EOF
	}
	if len(l.packets) == 0 || l.packets[0].arrives > l.host.Now() {
		return 0, os.ErrDeadlineExceeded
	}
	first := &l.packets[0]
	n := copy(p, first.data)
	l.held -= n
	if first.data = first.data[n:]; len(first.data) == 0 {
		l.packets = l.packets[1:]
	}
	return n, nil
}

// serve is the host's work for a stream.
func (l *link) serve() {
	if l.orphaned > 0 && l.host.Now()-l.orphaned > orphanTime {
		l.closeAtHost(false)
	}
	if l.stream == nil || l.Push() > 0 {
		return
	}
	if _, err := l.stream.CatchUp(); err != nil {
		l.host.say("host %d ends a stream: %v", l.host.id, err)
		l.closeAtHost(false)
	}
}

func (l *link) closeAtHost(losesPackets bool) {
	if l.stream != nil {
		l.stream.Close()
	}
	l.stream = nil
	for losesPackets && len(l.packets) > 0 && l.packets[len(l.packets)-1].arrives > l.host.Now() {
		l.packets = l.packets[:len(l.packets)-1]
	}
}

// remote is another machine's mirror.Files.
type remote struct {
	answers bool
	files   fs.FS
}

func (r remote) Open(name string) (fs.File, error) {
	if !r.answers {
		return nil, mirror.ErrUnavailable
	}
	return r.files.Open(name)
}

func (h *host) filesFor(c *checker) fs.FS {
	return remote{h.isUp() && c.reaches(h.id), h}
}

// Open gives a file of the host's data folder, or the digests of one.
func (h *host) Open(name string) (fs.File, error) {
	base := path.Base(name)
	if path.Dir(name) != mirror.DigestsFolder(h.id) {
		return h.disk.Open(base)
	}
	file, _ := record.CheckpointOf(strings.TrimSuffix(base, path.Ext(base)))
	digests, err := verify.Digest(h.disk, file, h.id)
	if err != nil {
		return nil, err
	}
	return fstest.MapFS{base: {Data: digests}}.Open(base)
}

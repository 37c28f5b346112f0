package mirror

import (
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"instep/internal/engine/disk/record"
)

// Bytes are off their machine once this one's kernel has them. Waking up for each block would cost more than all
// the rest of the copy, so the keeper reads when wakeBytes have arrived, or after busyPause, or after idlePause if little is coming.
// While nothing is, it sleeps until the first byte.
const (
	wakeBytes  = 256 << 10
	busyPause  = 20 * time.Millisecond
	idlePause  = 100 * time.Millisecond
	busyBytes  = 1 << 10
	intakeSize = 256 << 10
	// idleIntake is the size of the buffer until more than that has arrived at once.
	idleIntake = 16 << 10
	// maxHeader bounds a segment's header, which must be in memory whole.
	maxHeader = 16 << 20
)

var errMalformed = errors.New("the stream is not a log")

// intake writes one stream to its copy.
type intake struct {
	keeper     *Keeper
	id         LogID
	dir        string
	conn       net.Conn
	ending     atomic.Bool
	hastyUntil atomic.Int64 // in nanoseconds since 1970; set when a segment has been written at more than hastyRate
	needed     int64        // the first position that the host last asked it to keep; guarded by keeper.mu
	done       chan struct{}

	file   *os.File      // of the last segment
	at     record.Cursor // the end of the block that is arriving
	clock  uint64        // in its header, in microseconds
	offset int64         // the size of the file
	buffer []byte        // what has been read and not written
	left   int           // bytes of that block which have not arrived
}

func (in *intake) isHasty() bool { return time.Now().UnixNano() < in.hastyUntil.Load() }

// end has the intake take what has arrived, and waits until it has.
func (in *intake) end() {
	in.ending.Store(true)
	_ = in.conn.SetReadDeadline(time.Now().Add(busyPause)) // it may be resting
	<-in.done
}

// resume finds the end of the copy, and cuts off what follows. A power cut may have left any segment short.
func (in *intake) resume() copyState {
	dir := os.DirFS(in.dir)
	unfinished, _ := fs.Glob(dir, partial)
	for _, name := range unfinished {
		_ = os.Remove(filepath.Join(in.dir, name))
	}
	segments, _ := listFiles(dir)
	whole := wholeSegments(in.dir, segments)
	for _, f := range segments[whole:] {
		_ = os.Remove(filepath.Join(in.dir, f.Name)) // it is written over if it stays
	}
	if whole > 0 {
		in.reopen(segments[whole-1])
	}
	held := in.keeper.state(in.id)
	held.End = in.at
	in.keeper.mu.Lock()
	defer in.keeper.mu.Unlock()
	in.needed = held.Start
	return held
}

// wholeSegments counts the first segments of a copy that have their headers, and begin where the one before ends.
func wholeSegments(dir string, segments []file) int {
	var end int64
	for i := range segments {
		s := firstHeader(os.DirFS(dir), segments[i:i+1])
		if s == nil || i > 0 && s.Start.Position != end {
			return i
		}
		end = s.Start.Position + segments[i].Size
	}
	return len(segments)
}

// reopen goes on in the last segment. If that fails, the copy starts again.
func (in *intake) reopen(last file) {
	dir := os.DirFS(in.dir)
	header := firstHeader(dir, []file{last})
	end, err := readToEnd(dir, last.number())
	if err != nil || header == nil {
		return
	}
	f, err := os.OpenFile(filepath.Join(in.dir, last.Name), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return
	}
	in.file = f
	in.offset = end.Position - header.Start.Position
	if f.Truncate(in.offset) == nil {
		in.at = end
	}
}

// receive writes what arrives until the stream breaks or is ended.
func (in *intake) receive() error {
	defer in.closeFile()
	wakeAt(in.conn, wakeBytes)
	in.buffer = make([]byte, 0, idleIntake)
	var beat time.Time
	for owed, pause := true, busyPause; ; {
		ending := in.ending.Load()
		if owed && time.Since(beat) >= beatEvery {
			owed = false
			beat = time.Now()
			_ = in.conn.SetWriteDeadline(beat.Add(beatEvery))
			_, _ = in.conn.Write([]byte{0}) // what has arrived is still to be read
		}
		arrived, err := in.readFor(pause)
		if !errors.Is(err, os.ErrDeadlineExceeded) || ending {
			return err
		}
		owed = owed || arrived > 0
		if !owed && pause == idlePause {
			if err := in.rest(); err != nil {
				return err
			}
			owed = true
		}
		pause = idlePause
		if arrived >= busyBytes {
			pause = busyPause
		}
	}
}

// rest sleeps until a byte arrives, or the intake is ended.
func (in *intake) rest() error {
	wakeAt(in.conn, 1)
	defer wakeAt(in.conn, wakeBytes)
	if err := in.conn.SetReadDeadline(time.Time{}); err != nil || in.ending.Load() {
		return err
	}
	_, err := in.readSome(1)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// readFor reads and writes for a while, and gives the number of bytes.
func (in *intake) readFor(pause time.Duration) (arrived int, err error) {
	if err := in.conn.SetReadDeadline(time.Now().Add(pause)); err != nil {
		return 0, err
	}
	for err == nil {
		least := 1
		n := 0
		if arrived >= wakeBytes {
			least = intakeSize // the rest of the page is on its way
		}
		n, err = in.readSome(least)
		arrived += n
		if arrived > cap(in.buffer) && cap(in.buffer) < intakeSize {
			in.grow()
		}
	}
	return arrived, err
}

// readSome reads at least some bytes, but not beyond the end of a large, aligned page of the file,
// which the kernel's cache takes at half the cost. It writes them, and gives their number.
func (in *intake) readSome(least int) (int, error) {
	b := in.buffer
	end := cap(b) - int(in.offset%int64(cap(b)))
	if end <= len(b) {
		end = cap(b)
	}
	n, readErr := io.ReadAtLeast(in.conn, b[len(b):end], min(least, end-len(b)))
	b = b[:len(b)+n]
	used, err := in.take(b)
	if err != nil {
		return n, err
	}
	in.buffer = b[:copy(b, b[used:])]
	if len(in.buffer) == cap(b) {
		in.grow()
	}
	return n, readErr
}

func (in *intake) grow() { in.buffer = append(make([]byte, 0, 2*cap(in.buffer)), in.buffer...) }

// wakeAt asks the kernel to wake a reader only for this many bytes. A read still gets whatever has arrived. It is only advice.
func wakeAt(conn net.Conn, bytes int) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
	}
}

// take writes bytes to the segments that they belong in, and says how many it used. It leaves part of a frame or of a header.
func (in *intake) take(data []byte) (used int, err error) {
	written := 0
	for {
		skipped := min(in.left, len(data)-used)
		in.left -= skipped
		used += skipped
		if len(data)-used < record.FrameSize {
			break
		}
		frame, ok := record.ReadFrame(data[used:])
		isHeader := frame.Kind == record.KindHeader
		if !ok || isHeader && frame.Size > maxHeader || !isHeader && in.at.Position == 0 {
			return 0, errMalformed
		} else if isHeader && frame.Size > len(data)-used {
			break
		} else if isHeader {
			if err := errors.Join(in.write(data[written:used]), in.beginSegment(data[used:])); err != nil {
				return 0, err
			}
			written = used
		}
		in.left = frame.Size
		in.at.Place = record.Place{Position: in.at.Position + int64(frame.Size), Sum: frame.Sum}
	}
	return used, in.write(data[written:used])
}

func (in *intake) write(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	in.offset += int64(len(data))
	_, err := in.file.Write(data)
	return err
}

// beginSegment makes the file for the segment whose header begins data.
func (in *intake) beginSegment(data []byte) error {
	s, err := record.ParseSegment(data)
	if err != nil || s.Host != in.id.Host || s.Log != in.id.Log {
		return errMalformed
	}
	if in.offset >= hastyLeast/16 && float64(in.offset) > hastyRate*float64(s.Clock-in.clock)/1e6 {
		in.hastyUntil.Store(time.Now().Add(hastyTime).UnixNano())
	}
	in.clock = s.Clock
	in.closeFile()
	if s.Start != in.at.Place {
		if err := in.startAgain(s.Start.Position); err != nil {
			return err
		}
	}
	in.keeper.arriving.Store(s.Size)
	if in.isHasty() {
		in.keeper.recycle(in)
	}
	in.keeper.makeRoom()
	if in.keeper.room.Load() < 2*s.Size {
		return errors.New("the disk has no room for a copy")
	} else if err := os.MkdirAll(in.dir, 0o700); err != nil {
		return err
	}
	name := filepath.Join(in.dir, record.SegmentName(s.Number))
	_ = os.Rename(filepath.Join(in.dir, spare), name) // if there is one; its old blocks are valid in no other place
	in.file, err = os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	in.offset = 0
	in.at = record.Cursor{Segment: s.Number, Place: s.Start}
	return err
}

// startAgain empties the copy for a segment that does not follow it: the host has gone back, or deleted what came between.
func (in *intake) startAgain(position int64) error {
	in.keeper.mu.Lock()
	defer in.keeper.mu.Unlock()
	in.needed = position
	return os.RemoveAll(in.dir)
}

func (in *intake) closeFile() {
	if in.file != nil {
		_ = errors.Join(in.file.Truncate(in.offset), in.file.Close()) // a reader checks every block
		in.file = nil
	}
}

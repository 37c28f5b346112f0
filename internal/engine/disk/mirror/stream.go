package mirror

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/disk/record"
)

const (
	// maxQueued is how many bytes may wait in memory for a keeper. The stream then falls behind, and catches up from the files.
	maxQueued = 4 << 20
	// Blocks wait for Send, to share one system call, until they come to maxGathered bytes.
	maxGathered = 32 << 10
	// pieceSize is how much of a log is read from its files at a time.
	pieceSize = 1 << 20
	// While a log grows, its keeper sends a byte each beatEvery, and counts as down after a silence of deadAfter.
	beatEvery = 500 * time.Millisecond
	deadAfter = 2 * time.Second
)

// stream is the connection to one keeper. It is live while the host's loop writes each block as it is stored.
// When it is behind, a goroutine writes from the log's files. Whoever writes holds the mutex, and the loop only tries it.
type stream struct {
	keeper int
	live   atomic.Bool
	behind chan struct{} // the loop has had to leave a block out

	sync.Mutex
	conn     net.Conn // the outlet, or TLS over it; nil between sessions
	outlet   *outlet
	at       record.Cursor // the end of what has been written
	gathered []byte
}

// stored is Sender.Stored for one stream.
func (s *stream) stored(blocks []byte, end record.Cursor) {
	if !s.TryLock() {
		return
	}
	defer s.Unlock()
	if s.conn == nil || s.at.Position >= end.Position {
		return
	}
	if s.at.Position+int64(len(blocks)) != end.Position || s.outlet.queued()+len(blocks) > maxQueued {
		s.live.Store(false)
		select {
		case s.behind <- struct{}{}:
		default:
		}
		return
	}
	s.at = end
	if len(blocks) < maxGathered {
		s.gathered = append(s.gathered, blocks...)
		blocks = nil
	}
	if blocks != nil || len(s.gathered) >= maxGathered {
		_ = s.write(blocks) // an outlet that does not wait has no error
	}
}

// send is Sender.Send for one stream.
func (s *stream) send() {
	if !s.TryLock() {
		return
	}
	defer s.Unlock()
	if s.conn != nil {
		_ = s.write(nil) // as above
	}
}

// write writes what has been gathered, and then blocks.
func (s *stream) write(blocks []byte) error {
	s.outlet.push()
	for _, p := range [][]byte{s.gathered, blocks} {
		if len(p) == 0 {
			continue
		} else if _, err := s.conn.Write(p); err != nil {
			return err
		}
	}
	s.gathered = s.gathered[:0]
	return nil
}

// catchUp writes from the files until the stream has reached the end of the log, and gives that place.
func (s *stream) catchUp(dir fs.FS, end *atomic.Int64) (int64, error) {
	s.Lock()
	defer s.Unlock()
	s.live.Store(false)
	s.outlet.waits = true
	defer func() { s.outlet.waits = false }()
	r, err := record.ReadAfter(dir, s.at, 0)
	if err != nil {
		return 0, err
	}
	defer r.Close()
	for stored := end.Load(); s.at.Position < stored; stored = end.Load() {
		piece, err := r.ReadPiece(pieceSize)
		if err != nil {
			return 0, err
		} else if len(piece.Blocks) == 0 {
			return 0, fmt.Errorf("the log cannot be read beyond position %d", s.at.Position)
		} else if err := s.write(piece.Blocks); err != nil {
			return 0, err
		}
		s.at = r.Cursor()
	}
	s.live.Store(true)
	return s.at.Position, nil
}

// connect asks the keeper for a stream, and gives what it holds of the log already.
func (s *stream) connect(ctx context.Context, calls *client, id LogID) (held copyState, err error) {
	request, err := calls.request(ctx, s.keeper, streamPath, id)
	if err != nil {
		return held, err
	}
	tcp, err := (&net.Dialer{Timeout: deadAfter}).DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return held, err
	}
	context.AfterFunc(ctx, func() { _ = tcp.Close() })
	s.Lock()
	defer s.Unlock()
	if s.outlet, err = newOutlet(tcp.(*net.TCPConn)); err != nil {
		return held, err
	}
	var conn net.Conn = s.outlet
	if calls.secure != nil {
		conn = tls.Client(conn, calls.secure)
	}
	if err := errors.Join(conn.SetReadDeadline(time.Now().Add(deadAfter)), request.Write(conn)); err != nil {
		return held, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err != nil {
		return held, err
	}
	defer func() { _ = response.Body.Close() }()
	if err := refusal(s.keeper, response); err != nil {
		return held, err
	} else if err := json.NewDecoder(response.Body).Decode(&held); err != nil {
		return held, err
	}
	held.conn = conn
	return held, nil
}

// attach lets the stream write after a place, or stops it if conn is nil.
func (s *stream) attach(conn net.Conn, at record.Cursor) {
	s.Lock()
	defer s.Unlock()
	s.live.Store(false)
	s.conn = conn
	s.at = at
	s.gathered = nil
	if conn == nil {
		s.outlet = nil
	} else {
		s.outlet.waits = false
	}
}

// listen returns when the keeper has closed the connection, or has been silent although the end of the log has moved.
func listen(conn net.Conn, end *atomic.Int64) error {
	const period = deadAfter / 2
	var answered int64
	var silence time.Duration
	for beats := make([]byte, 64); ; {
		if err := conn.SetReadDeadline(time.Now().Add(period)); err != nil {
			return err
		}
		_, err := conn.Read(beats)
		if err == nil {
			answered = end.Load()
			silence = 0
			continue
		} else if end.Load() > answered {
			silence += period
		}
		if silence >= deadAfter || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

// missed reports whether the loop stored a block while catchUp, which reached a position, still held the stream.
func (s *stream) missed(reached int64, end *atomic.Int64) bool {
	stored := end.Load()
	if stored == reached {
		return false
	}
	s.Lock()
	defer s.Unlock()
	return s.at.Position < stored
}

// awaitBehind returns when the stream is no longer live, or with the reason for which ctx ended.
func (s *stream) awaitBehind(ctx context.Context) error {
	for s.live.Load() {
		select {
		case <-s.behind:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

package freshness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
)

// A host tells its referees how far it has flushed its log, and they flush that before they answer. Replies wait for it as Hearing says.
// A host that need not wait tells them once in tellEvery. What fails for lack of room is tried again after flushEvery.
const (
	tellEvery  = 100 * time.Millisecond
	flushEvery = time.Second
)

// The paths of a Referee. The first takes a Seat, and the second a Question.
const (
	// KeepPath opens a stream of reports. Each is a stored record.Receipt, padded to reportSize, and is answered with one byte.
	KeepPath     = "/v1/position/keep"
	PositionPath = "/v1/position"
)

// reportSize is within one sector, so a power cut leaves one report or the next.
const reportSize = 128

// contestedAt is a byte of a report's padding. It is set in the stored one for Position.Contested, so the next report clears it.
const contestedAt = reportSize - 1

// Question asks what is known of a host's log.
type Question struct {
	Seat
	// Nodes is those that it is about to run or, if it Packs, to hand over. Release 0.5.0 names none, and does not read Position.Unfit.
	Nodes []int `json:"nodes,omitempty"`
	Packs bool  `json:"packs,omitempty"`
	// Note has the referee note this start, which may be on another computer than that of the last report.
	Note bool `json:"note,omitempty"`
}

// Position is a referee's answer about a host.
type Position struct {
	// Flushed is the host's last report, or nil if the referee has none.
	Flushed *record.Receipt `json:"flushed"`
	// Booted says that the referee's own disk has been accepted, and that Flushed cannot have gone back with it.
	Booted bool `json:"booted"`
	// Contested says that it has noted a start since the last report, or that such a note may have gone back with its disk.
	Contested bool `json:"contested,omitempty"`
	// MayGoBack says that its setting of old_disks is not 0.
	MayGoBack bool `json:"may_go_back,omitempty"`
	// Unfit says why the answer can refute a log, but not vouch for it, or is empty.
	Unfit string `json:"unfit,omitempty"`
}

// Referee keeps other hosts' positions, in a file for each. Any goroutine may use it.
type Referee struct {
	Host
	// Booted is to be set after the host's boot.
	Booted atomic.Bool

	mu     sync.Mutex               // for the files' contents too
	latest map[Seat]io.ReadWriter   // of each host's streams
	told   map[Seat]*record.Receipt // the last that this process has stored, since a logout may take the twins
}

func heardSuffix(of Seat) string { return fmt.Sprintf(".heard-%d.%d", of.Host, of.Generation) }

func (r *Referee) file(of Seat) string { return r.onDisk(heardSuffix(of)) }

// twin has the last report too, in memory. The file is no part of the referee's log, so nothing else shows that it has not gone back.
func (r *Referee) twin(of Seat) string { return r.inMemory(heardSuffix(of)) }

// isCurrent reports whether a stored position is known to be the last that the referee was told. It needs the lock.
func (r *Referee) isCurrent(of Seat, stored *record.Receipt) bool {
	last := r.told[of]
	if last == nil {
		content, _ := os.ReadFile(r.twin(of)) // without it, nothing is known
		last = record.ReadReceipt(content)
	}
	return stored == nil && last == nil || stored != nil && last != nil && *stored == *last
}

// Keep stores each report of a stream in the place of the last, until the stream fails, the host
// opens another, or isAllowed reports false. It answers a report once that is durable.
func (r *Referee) Keep(of Seat, stream io.ReadWriter, isAllowed func() bool) error {
	f, err := os.OpenFile(r.file(of), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// A referee without room for the twin only counts for less.
	twin, _ := os.OpenFile(r.twin(of), os.O_WRONLY|os.O_CREATE, 0o600)
	defer func() { _ = twin.Close() }()
	r.mu.Lock()
	if r.latest == nil {
		r.latest, r.told = map[Seat]io.ReadWriter{}, map[Seat]*record.Receipt{}
	}
	r.latest[of] = stream
	r.mu.Unlock()

	err = deploy.SyncDir(filepath.Dir(f.Name()))
	for report := make([]byte, reportSize); err == nil; {
		if _, broken := io.ReadFull(stream, report); broken != nil || !isAllowed() {
			break
		}
		r.mu.Lock()
		isLatest := r.latest[of] == stream
		if isLatest {
			r.told[of] = record.ReadReceipt(report)
			_, _ = twin.WriteAt(report, 0)
			_, err = f.WriteAt(report, 0)
		}
		r.mu.Unlock()
		if !isLatest || err != nil {
			break
		} else if err = f.Sync(); err == nil {
			_, _ = stream.Write(report[:1]) // the next read fails too
		}
	}
	if errors.Is(err, syscall.EIO) {
		_ = os.Remove(f.Name()) // its sector cannot be read, so the next stream makes another file
	}
	return errors.Join(err, f.Close())
}

// contest notes, durably and in place, a start of a host.
func (r *Referee) contest(of Seat) error {
	f, err := os.OpenFile(r.file(of), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{1}, contestedAt)
	return errors.Join(err, f.Sync(), f.Close(), deploy.SyncDir(filepath.Dir(f.Name())))
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Position answers a host that is starting. An empty disk has forgotten what it heard, so it vouches for nobody until it has been accepted.
// That of a fork which has yet to arrive has forgotten nothing, and the asker may have the data that it waits for.
func (r *Referee) Position(_ context.Context, of Question) (Position, error) {
	unfit := cmp.Or(r.requireRefereeOf(of.Host), r.requireHolder(of))
	if unfit != nil && of.Nodes == nil {
		return Position{}, unfit
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	content, err := readIfAny(r.file(of.Seat))
	p := Position{Flushed: record.ReadReceipt(content), Booted: r.Booted.Load(), MayGoBack: r.Machine.Current().OldDisks != "0"}
	p.Contested = len(content) > contestedAt && content[contestedAt] != 0
	if p.Flushed == nil && !p.Booted && !r.Machine.HasRun(r.ID) && !slices.Contains(r.Machine.Pending(), r.ID) {
		return p, errors.New("its own disk is empty")
	} else if unfit != nil {
		p.Unfit = unfit.Error()
	} else if err == nil && of.Note && !p.Contested {
		err = r.contest(of.Seat)
	}
	if !r.isCurrent(of.Seat, p.Flushed) {
		p.Booted, p.Contested = false, true
	}
	return p, err
}

// requireHolder refuses a host that claims a node which has left it, however whole its log is.
func (r *Referee) requireHolder(q Question) (err error) {
	c := r.Machine.Current()
	if q.Packs {
		c, err = c.BeforeFork(q.Host)
	}
	if err != nil {
		return err
	}
	for _, n := range c.Nodes {
		if n.Host != q.Host && slices.Contains(q.Nodes, n.ID) {
			return fmt.Errorf("node %d is on host %d", n.ID, n.Host)
		}
	}
	return nil
}

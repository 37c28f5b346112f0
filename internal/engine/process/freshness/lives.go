package freshness

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/deploy"
)

// A witness shows only that the host has not run on since on this computer. So a host draws a name for each life, which lasts
// while one computer's memory and the data stay together. Its peers remember the names, tell each other, and take no link from
// a life that has had a successor.

const (
	// namedLives is how many of its own a host names, for a peer that has not heard of the earlier ones.
	namedLives = 4
	// keptLives is how many of each peer's it remembers. They fit in one frame of a link.
	keptLives = 1000
	// roomPerPeer is the most that those take as JSON.
	roomPerPeer = keptLives*len(`"123456789ABCDEFGHIJKLMNOP":false,`) + 32
)

// readLives gives a list with the latest last.
func readLives(name string) ([]string, error) {
	content, err := readIfAny(name)
	return strings.Fields(string(content)), err
}

// dataLives gives the lives that the data names, and whether the memory has the same.
func (h Host) dataLives() (lives []string, areRemembered bool, err error) {
	lives, err = readLives(h.withData(".lives"))
	remembered, unread := readLives(h.inMemory(".lives"))
	return lives, slices.Equal(lives, remembered), errors.Join(err, unread)
}

// drawLife gives a new name. Its time only says which to forget first.
func drawLife() string { return fmt.Sprintf("%09x%.16s", time.Now().Unix(), rand.Text()) }

// renewLife begins another life, unless the memory vouches for the data's last. NoteWitness has then disarmed the witness.
func (h Host) renewLife() error {
	lives, areRemembered, err := h.dataLives()
	isDoubted, unknown := h.IsDoubted()
	if err := errors.Join(err, unknown); err != nil || len(lives) > 0 && areRemembered && !isDoubted {
		return err
	}
	text := strings.Join(append(lives[max(0, len(lives)+1-namedLives):], drawLife()), " ")
	if err := h.noteWithData(".lives", text); err != nil {
		return err
	}
	return deploy.WriteFile(h.inMemory(".lives"), []byte(text), 0o600)
}

// Lives is what a host knows of its own lives and its peers'. It implements link.Lives. Any goroutine may use it.
type Lives struct {
	host    Host
	log     *slog.Logger
	peers   []int // at its start
	own     []string
	changed chan struct{}

	writing    sync.Mutex // to the disk
	spare      *spare
	isUnstored bool // the last flush failed in the spare too

	// learned counts the changes to ended, and stored is how many of them the disk has.
	learned, stored atomic.Int64

	mu    sync.Mutex
	wake  func()                  // nil before Begin
	ended map[int]map[string]bool // by peer and life; an inner map never changes
}

// Lives reads what the host's memory and its disk have of its peers' lives.
func (h Host) Lives(log *slog.Logger) (*Lives, error) {
	spare, err := readSpare(h.onDisk(".met"))
	if err != nil {
		return nil, err
	}
	l := &Lives{host: h, log: log, peers: h.Machine.Peers(h.ID), changed: make(chan struct{}, 1), spare: spare, ended: map[int]map[string]bool{}}
	for _, name := range []string{h.onDisk(".met"), h.inMemory(".met")} {
		content, err := readIfAny(name)
		if err != nil {
			return nil, err
		}
		if l.load(name, content) && name == h.inMemory(".met") {
			l.learned.Add(1)
			signal(l.changed)
		}
	}
	if l.load(spare.file(spare.number), spare.note) || len(l.ended) > 0 && !spare.fits(l.room()) {
		signal(l.changed)
	}
	return l, nil
}

func (l *Lives) load(name string, content []byte) (isNews bool) {
	var stored map[int]map[string]bool
	if content != nil && json.Unmarshal(content, &stored) != nil {
		l.log.Warn("a file is damaged, so its peers must tell it their lives again", "file", name)
	}
	for peer, ended := range stored {
		isNews = l.merge(peer, ended) || isNews
	}
	return isNews
}

// Begin must follow MakeHome, and come before Own. From then on, wake is called when IsStored may have become true.
func (l *Lives) Begin(wake func()) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wake = wake
	l.own, err = readLives(l.host.inMemory(".lives"))
	return err
}

// Own gives the host's last lives, ending with this one.
func (l *Lives) Own() []string { return l.own }

// IsStored reports whether a power cut would leave all that the host has learned.
func (l *Lives) IsStored() bool { return l.stored.Load() >= l.learned.Load() }

// Ended has each life of a peer that the host has heard of, and whether that has had a successor. The caller must not change it.
func (l *Lives) Ended(peer int) map[string]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended[peer]
}

// Learn adds to Ended, and reports whether that has changed. No life that has ended begins again.
func (l *Lives) Learn(peer int, ended map[string]bool) bool {
	if !l.merge(peer, ended) {
		return false
	}
	l.learned.Add(1)
	if err := deploy.WriteFile(l.host.inMemory(".met"), l.text(), 0o600); err != nil {
		l.log.Warn("cannot remember a peer's life", "peer", peer, "reason", err) // as when a logout has taken the witnesses
	}
	signal(l.changed)
	return true
}

func (l *Lives) merge(peer int, ended map[string]bool) (isNews bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	known, all := l.ended[peer], map[string]bool{}
	maps.Copy(all, known)
	for life, hasEnded := range ended {
		all[life] = all[life] || hasEnded
	}
	for _, life := range slices.Sorted(maps.Keys(all))[:max(0, len(all)-keptLives)] {
		delete(all, life)
	}
	l.ended[peer] = all
	return !maps.Equal(all, known)
}

func (l *Lives) text() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	text, _ := json.Marshal(l.ended) // its types cannot fail
	return text
}

// room is how long text can get, with the peers that the host has and has had.
func (l *Lives) room() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	peers := len(l.ended)
	for _, peer := range l.peers {
		if l.ended[peer] == nil {
			peers++
		}
	}
	return peers * roomPerPeer
}

// flush gives an error if the disk is full, even though the spare then has the lives. An earlier release would not read that.
func (l *Lives) flush() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	learned := l.learned.Load()
	err := deploy.WriteFile(l.host.onDisk(".met"), l.text(), 0o600)
	if err == nil {
		l.noteStored(learned)
	}
	unreserved := l.spare.reserve(l.room())
	var unstored error
	if err != nil {
		unstored = l.spare.write(l.text())
	}
	if unstored == nil {
		l.noteStored(learned)
	} else if !l.isUnstored {
		l.log.Warn("cannot store on which computers its peers run", "reason", unstored)
	}
	l.isUnstored = unstored != nil
	return errors.Join(err, unreserved)
}

func (l *Lives) noteStored(learned int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stored.Swap(learned) < learned && l.wake != nil {
		l.wake()
	}
}

// KeepFlushed writes what is learned to the disk, so that no handshake waits for that, until ctx ends. It tries again while the disk is full.
func (l *Lives) KeepFlushed(ctx context.Context) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			if len(l.changed) == 0 {
				return
			}
			<-l.changed
		case <-l.changed:
		case <-again:
		}
		if l.flush() != nil {
			again = time.After(flushEvery)
		}
	}
}

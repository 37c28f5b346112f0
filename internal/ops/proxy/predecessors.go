package proxy

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A proxy that stops frees its address at once, and goes on answering its clients. So each has a record of its own, and the next
// one watches those that it finds. Their writes become suspect only if their proxy dies or stands still before it has removed them.

// predecessor is an earlier proxy that served this cluster at this address.
type predecessor struct {
	*recentWrites
	seenTicks uint32
	seenAt    time.Duration // when those last changed
	isStalled bool
}

// recordPrefix begins the names of the records of those that serve a cluster at this address.
func (p *proxy) recordPrefix(cluster *layout) string {
	hash := sha256.Sum256([]byte(slices.Min(slices.Collect(maps.Keys(cluster.byNode))) + " " + p.Listen))
	return fmt.Sprintf("instep-proxy-%d-%x-", os.Geteuid(), hash[:8])
}

// moveRecord puts the record where the next proxy of another cluster will look.
// One that stops runs nothing there, and its successor would take the move for its end.
func (p *proxy) moveRecord(cluster *layout) error {
	if p.recent == nil || p.isStopping {
		return nil
	} else if err := p.recent.rename(filepath.Join(p.Dir, p.recordPrefix(cluster)+rand.Text())); err != nil {
		return fmt.Errorf("cannot keep a record of recent writes: %w", err)
	}
	return nil
}

// recall makes this proxy's record, and finds those of its predecessors.
func (p *proxy) recall() error {
	prefix := p.recordPrefix(p.layout)
	files, err := os.ReadDir(p.Dir)
	if err == nil {
		p.recent, err = openRecent(filepath.Join(p.Dir, prefix+rand.Text()))
	}
	if err == nil {
		err = p.recent.lock()
	}
	if err != nil {
		return fmt.Errorf("cannot keep a record of recent writes: %w", err)
	}
	now := p.net.Now()
	p.recordTime(now)
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), prefix) {
			continue
		}
		record, err := openRecent(filepath.Join(p.Dir, file.Name()))
		if err != nil {
			return fmt.Errorf("cannot read an earlier proxy's record of recent writes: %w", err)
		}
		p.predecessors = append(p.predecessors, &predecessor{recentWrites: record, seenAt: now})
		if record.isLocked() {
			p.inherit(record, suspect)
		}
	}
	p.watchPredecessors(now)
	return nil
}

// watchPredecessors must be called between reading a write and judging it. A killed process loses its lock before its sockets.
func (p *proxy) watchPredecessors(now time.Duration) {
	p.predecessors = slices.DeleteFunc(p.predecessors, func(old *predecessor) bool {
		hasEnded := !old.isLocked()
		switch {
		case old.isRemoved():
			hasEnded = true
		case hasEnded:
			p.succeed(old.recentWrites)
		case old.ticks != old.seenTicks:
			old.seenTicks, old.seenAt, old.isStalled = old.ticks, now, false
			p.expectPipelines(old.recentWrites)
		case !old.isStalled && now >= old.seenAt+tickEvery+p.Timeout:
			old.isStalled = true
			p.succeed(old.recentWrites)
		}
		if hasEnded {
			if err := old.close(false); err != nil {
				p.Log("An earlier proxy's record of recent writes is left behind: %v", err)
			}
		}
		return hasEnded
	})
}

// succeed expects the resends of the clients of a proxy that was interrupted.
func (p *proxy) succeed(record *recentWrites) {
	p.inherit(record, record.oldest(p.reach()))
	p.expectPipelines(record)
}

// expectPipelines expects the resends of another proxy's long pipelines, which a timeout of their own may end even if that lives.
func (p *proxy) expectPipelines(record *recentWrites) {
	for _, hash := range record.firstWrites {
		if hash != 0 {
			p.noteCut(hash)
		}
	}
}

// inherit makes suspects of another record's writes from some second on.
func (p *proxy) inherit(record *recentWrites, oldest uint32) {
	if p.recent.suspectThoseOf(record, oldest, p.reach()) {
		p.expectResends()
	}
}

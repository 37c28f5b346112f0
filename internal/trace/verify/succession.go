package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
)

// A host that loses its disk begins another log. Where copies keep the earlier ones, a check goes through
// them in turn. Each has a hostLog of its own, and the nodes move on with the round that begins the next.

// quietTime is how long a followed log gives no block before the check asks whether it has a successor.
const quietTime = time.Second

// keeperPatience is how long a follower waits in a lost log for a keeper that does not answer.
const keeperPatience = 10 * time.Second

// openLog opens the first of a host's logs that the check needs.
func openLog(recording Recording, id int, prior *mark, opts Options) (*hostLog, error) {
	dirs, names, err := logsOf(recording.Hosts[id], recording.Sources)
	if err != nil {
		return nil, fmt.Errorf("host %d: %w", id, err)
	}
	marked := -1
	if prior != nil {
		marked = slices.Index(names, prior.Log)
	}
	first := 0
	if opts.Follow {
		first = max(marked, 0)
	}
	l := newLog(recording, id, dirs[first:], prior, opts)
	l.outdated = first < marked
	return l, l.open()
}

// openLogAt opens the log that a host had at a clock, or its last if that is 0.
func openLogAt(recording Recording, id int, clock uint64) (*hostLog, error) {
	dirs, _, err := logsOf(recording.Hosts[id], recording.Sources)
	if err != nil {
		return nil, fmt.Errorf("host %d: %w", id, err)
	}
	at := len(dirs) - 1
	for at > 0 && clock != 0 && firstClock(dirs[at]) > clock {
		at--
	}
	l := newLog(recording, id, dirs[at:], nil, Options{})
	return l, l.open()
}

// firstClock is that of the first events in a folder, or the highest if it has none that can be read.
func firstClock(dir fs.FS) uint64 {
	folder, err := record.List(dir)
	if err != nil || len(folder.Segments) == 0 {
		return math.MaxUint64
	}
	r := folder.Read(0)
	defer r.Close()
	for r.Next() {
		if r.Kind == record.KindEvents {
			return r.Clock
		}
	}
	return math.MaxUint64
}

// logsOf lists a host's logs and their ids, oldest first. Of a log that has forked it gives
// the last branch, and it leaves out those that ended in another design whose sources are not at hand.
func logsOf(h Host, sources func(hash string) string) (dirs []fs.FS, names []uint64, err error) {
	if h.Logs == nil {
		return []fs.FS{h.Dir}, nil, nil
	}
	all, err := h.Logs()
	if err != nil {
		return nil, nil, err
	} else if len(all) == 0 {
		return []fs.FS{h.Dir}, nil, nil
	} else if len(all) == 1 {
		return all, nil, nil
	}
	var next *record.Segment // the first of the log after this one
	for _, dir := range slices.Backward(all) {
		segments, err := segmentsOf(dir)
		if err != nil {
			return nil, nil, err
		} else if len(segments) == 0 || slices.Contains(names, segments[0].Log) {
			continue
		} else if last := segments[len(segments)-1].Schema; next != nil && !record.SameSchema(last, next.Schema) && (sources == nil || sources(last.Hash) == "") {
			break
		}
		next = &segments[0]
		dirs = slices.Insert(dirs, 0, dir)
		names = slices.Insert(names, 0, next.Log)
	}
	if dirs == nil {
		return all[len(all)-1:], nil, nil
	}
	return dirs, names, nil
}

// segmentsOf lists the segments in a folder, which need not exist.
func segmentsOf(dir fs.FS) ([]record.Segment, error) {
	folder, err := record.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return folder.Segments, nil
}

// newLog prepares to open the first of some logs of one host.
func newLog(recording Recording, id int, dirs []fs.FS, prior *mark, opts Options) *hostLog {
	l := &hostLog{
		Host: recording.Hosts[id], id: id, cluster: recording.Cluster, follow: opts.Follow,
		sources: recording.Sources, prior: prior, later: dirs[1:], settled: math.MaxUint64, heard: time.Now(),
	}
	l.Dir = dirs[0]
	l.skips = opts.SkipFailure
	l.floors = make([]int64, len(l.Nodes))
	for _, place := range l.Nodes {
		l.wanted = append(l.wanted, opts.wants(place.Group))
	}
	if len(l.later) > 0 {
		l.Witness = nil // both are of the last log
		l.Mark = nil
	}
	return l
}

// lookAround finds out why a followed log has gone quiet, at most once in a quietTime.
// It gives errReplaced if the check must begin again from its marks.
func (l *hostLog) lookAround() error {
	if !l.dry || time.Since(l.heard) < quietTime || time.Since(l.listed) < quietTime || l.failure != nil || len(l.later) > 0 {
		return nil
	}
	l.listed = time.Now()
	if w := l.readWitness(); w != nil && l.reader != nil && w.Log == l.name() && w.Place == l.reader.Place {
		l.account("") // its host is resting
		return nil
	}
	if l.Logs != nil {
		all, err := l.Logs()
		if err != nil {
			l.accountForEnd(nil) // the log stays quiet until somebody answers
			return nil
		}
		if at := slices.Index(all, l.Dir); at < len(all)-1 {
			return l.expect(all[at+1:])
		}
	}
	if l.replaced() {
		return errReplaced
	}
	l.accountForEnd(l.readWitness())
	return nil
}

// accountForEnd notes whether a quiet log may have lost its end, given its host's witness, which may be nil.
func (l *hostLog) accountForEnd(w *record.Witness) {
	if l.reader != nil && l.reader.Kind != record.KindStop && (w == nil || w.Log != l.name()) {
		l.account(noWitness)
	} else {
		l.account("")
	}
}

// account notes that the log's silence is explained up to the last look: it has no more, or may have lost its end for a reason.
func (l *hostLog) account(unvouched string) {
	l.unvouched = unvouched
	l.accounted = uint64(l.listed.UnixMicro())
}

// expect notes the logs that come after this one, once they have begun.
func (l *hostLog) expect(dirs []fs.FS) error {
	for _, dir := range dirs {
		if segments, err := segmentsOf(dir); err != nil {
			return err
		} else if len(segments) > 0 {
			l.later = append(l.later, dir)
			l.dry = false // this log's last blocks may have come meanwhile
		}
	}
	return nil
}

// hasEnded reports whether all of the log is in rounds, and the host has a later one.
// A follower gives a keeper that is restarting the time to come back with the rest.
func (l *hostLog) hasEnded() bool {
	if len(l.later) == 0 || !l.dry || !l.pending.isEmpty() {
		return false
	}
	if copied, ok := l.Dir.(interface{ Obscured() bool }); ok && l.follow && copied.Obscured() {
		l.obscured = time.Now()
	}
	// The wait counts from here, since a busy check may not have asked for blocks in a long time.
	if l.waiting.Before(l.heard) {
		l.waiting = time.Now()
	}
	return time.Since(l.obscured) >= quietTime || time.Since(l.waiting) >= keeperPatience
}

// successor opens the log after one that has ended. It gives errReplaced if the nodes cannot just move on to that.
func (l *hostLog) successor(recording Recording, opts Options) (*hostLog, error) {
	next := newLog(recording, l.id, l.later, l.prior, opts)
	if l.outdated {
		segments, err := segmentsOf(next.Dir)
		if err != nil {
			return nil, err
		}
		next.outdated = len(segments) > 0 && segments[0].Log != l.prior.Log
	}
	if err := next.open(); err != nil {
		next.close()
		return nil, err
	}
	next.lineage = l.lineage
	isFork := next.name() == l.name()
	isOtherDesign := l.lineage == nil || slices.ContainsFunc(next.spans, func(s span) bool { return !l.lineage.foresees(l.id, s) })
	if l.reader == nil || isFork || isOtherDesign {
		next.close()
		return nil, errReplaced
	}
	l.close()
	return next, nil
}

// moveTo has a node go on in the next log of its host, which began on an empty disk or was put back from an old one.
func (n *node) moveTo(l *hostLog) (err error) {
	n.past = max(n.past, n.log.seen)
	n.unrecordedUntil = max(n.unrecordedUntil, n.past+1)
	n.replayedEarlier += n.events - n.skipped
	if n.log.outdated {
		n.lose(n.diskGap())
	} else {
		n.lose(n.gap(true, replacedDisk))
		n.earlier += n.events
	}
	if n.log.outdated && !l.outdated {
		n.checkedBefore = max(n.earlier-n.replayedEarlier, 0)
	}
	n.log = l
	n.noteCutBack()
	n.events = 0
	n.skipped = 0
	n.from = 0
	n.boot = nil
	n.forgetBoot()
	if n.state, err = n.model.initial(n.member, nil); err != nil {
		return err
	}
	return n.begin()
}

// An old disk brings back a log that begins before the last one ended. Its events from then
// are replayed for the node's state, but they come after reads and boots that really followed them.

// isPast reports whether a clock is from before the end of one of the host's earlier logs.
func (n *node) isPast(clock uint64) bool { return clock <= n.past }

// isRepeat reports whether this check has replayed the event at a clock once before.
func (n *node) isRepeat(clock uint64) bool { return n.repeats && n.isPast(clock) }

// wasJudged reports whether a read at a clock has been judged before, by this check or by an earlier one.
func (n *node) wasJudged(clock uint64) bool {
	return n.isRepeat(clock) || n.log.prior != nil && clock <= n.log.prior.Clock
}

// passOverRead notes that a read is out of order only because its log is.
func (n *node) passOverRead(clock uint64) {
	if !n.wasJudged(clock) {
		n.gapAfter(0, false, "its disk went back to an earlier log, and some reads in that could not be compared")
	}
}

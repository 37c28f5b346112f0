package verify

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
)

const (
	// marksFile, in the checker's cluster folder, holds the marks. It is in no host's data
	// folder, so it outlives their disks and does not go back in time with them.
	marksFile    = "checked.json"
	marksVersion = 1
	// maxPlaces bounds a mark's Places.
	maxPlaces = 64
	// overlap is how much checked log is replayed again, for the messages that were on their way at the mark.
	// It is one segment if those are smaller.
	overlap = 1 << 20

	replacedDisk = "its disk was replaced after it had been checked up to here"
	cutBack      = "it had been checked up to here, and its log has since lost some of that"
)

// mark is how far one host has been checked, and what was found on the way. It is never changed once made.
type mark struct {
	Log uint64 `json:"log"` // 0 if the mark has only gaps
	// Places ends with the last place that was checked. Before it are the starts of recent segments,
	// for a log that is cut back. A place's checksum covers the whole log before it.
	Places []record.Place `json:"places"`
	// Clock is that up to which the host's reads have been judged.
	Clock uint64     `json:"clock"`
	Nodes []nodeMark `json:"nodes"` // by slot
}

type nodeMark struct {
	Events   int64     `json:"events"`            // the last that was checked in this log
	Earlier  int64     `json:"earlier,omitempty"` // how many were checked on disks before it
	Floor    int64     `json:"floor,omitempty"`   // the position from which it is followed, after a failure
	Gaps     []Gap     `json:"gaps,omitempty"`
	Transits []transit `json:"transits,omitempty"`
}

func (m *mark) end() record.Place { return m.Places[len(m.Places)-1] }

func (m *mark) fits(h Host) bool {
	return m != nil && len(m.Places) > 0 && len(m.Nodes) == len(h.Nodes)
}

// marks is a checker's memory of a cluster.
type marks struct {
	Version int     `json:"version"`
	Cluster string  `json:"cluster"`
	Hosts   []*mark `json:"hosts"` // by id; nil if nothing was checked

	file    string // empty if they are not to be saved
	changed bool
	saved   time.Time
}

// loadMarks reads what earlier checks left. A file that is not this cluster's marks vouches for nothing.
func loadMarks(recording Recording, opts Options) (*marks, error) {
	m := &marks{Version: marksVersion, Cluster: recording.Cluster, Hosts: make([]*mark, len(recording.Hosts))}
	if opts.Foreign || recording.Marks == "" {
		return m, nil
	} else if opts.Follow {
		m.file = recording.Marks
	}
	text, err := os.ReadFile(recording.Marks)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var old marks
	if json.Unmarshal(text, &old) == nil && old.Version == m.Version && old.Cluster == m.Cluster {
		for id, h := range old.Hosts[:min(len(old.Hosts), len(m.Hosts))] {
			if h.fits(recording.Hosts[id]) {
				m.Hosts[id] = h
			}
		}
	}
	return m, nil
}

// advance moves a host's mark and gives it the nodes' gaps, unless a read before it is still undecided.
func (m *marks) advance(host int, to mark, nodes []*node) {
	if old := m.Hosts[host]; old != nil {
		to.Clock = max(to.Clock, old.Clock)
	}
	to.Nodes = slices.Clone(to.Nodes)
	for _, n := range nodes {
		if slices.ContainsFunc(n.inboxes, func(in inbox) bool { return len(in.reads) > 0 && in.reads[0].at.clock <= to.Clock }) {
			return
		}
		to.Nodes[n.slot].Gaps = n.allGaps()
	}
	m.Hosts[host], m.changed = &to, true
}

// keepGaps gives a host's mark its nodes' gaps, even if it does not move. Once the marks of other
// hosts have passed the reads of messages that were sent in a gap, nothing else remembers those.
func (m *marks) keepGaps(l *hostLog, nodes []*node) {
	kept := mark{Places: []record.Place{{}}, Nodes: make([]nodeMark, len(l.Nodes))}
	if old := m.Hosts[l.id]; old != nil {
		kept = *old
	}
	for _, n := range nodes {
		// A host that has no log may not have started yet. If its log is lost, the next check sees that too.
		gaps := slices.DeleteFunc(n.allGaps(), func(g Gap) bool { return g.Reason == missingLog && g.Messages == 0 })
		if !slices.Equal(gaps, kept.Nodes[n.slot].Gaps) {
			kept.Nodes = slices.Clone(kept.Nodes)
			kept.Nodes[n.slot].Gaps = gaps
			m.Hosts[l.id] = &kept
			m.changed = true
		}
	}
}

// save writes the marks: about once a second, and at the end.
func (m *marks) save(last bool) error {
	if m.file == "" || !m.changed || !last && time.Since(m.saved) < time.Second {
		return nil
	}
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	m.changed, m.saved = false, time.Now()
	return deploy.WriteFile(m.file, text, 0o600)
}

// recognise finds how much of the log the prior mark vouches for.
func (l *hostLog) recognise() error {
	if l.outdated {
		l.trusted = math.MaxInt64
		return nil
	}
	if l.prior == nil || l.prior.Log != l.folder.Segments[0].Log || l.prior.end().Position < l.folder.Segments[0].Start.Position {
		return nil
	}
	end := l.prior.end()
	for _, s := range l.folder.Segments {
		if slices.Contains(l.prior.Places, s.Start) {
			l.trusted = s.Start.Position
		}
	}
	r := l.folder.Read(end.Position)
	defer r.Close()
	for r.Place.Position < end.Position && r.Next() {
		if r.Place == end {
			l.trusted = end.Position
		}
	}
	l.cutBack = l.trusted < end.Position && l.isFromItsHost()
	return r.Err()
}

// isFromItsHost reports whether the log's host has answered since the log was listed. Only then can it be said to have
// lost something, since a copy may lag behind what was checked. If the host never returns, its end is a lost tail anyway.
func (l *hostLog) isFromItsHost() bool {
	if l.partial {
		return false
	}
	_, _ = fs.ReadDir(l.Dir, ".") // this asks the host again
	l.partial = isPartial(l.Dir)
	return !l.partial
}

// skipChecked starts the log as late as its mark and its checkpoints allow. Its
// oldest segments are the next to be deleted, so a follower must not be sent back there.
func (l *hostLog) skipChecked() {
	latest := make([]int64, len(l.Nodes))
	for _, c := range l.folder.Checkpoints {
		if c.Slot >= 0 && c.Slot < len(latest) && c.Position <= l.trusted-min(overlap, l.folder.Segments[0].Size) {
			latest[c.Slot] = c.Position
		}
	}
	for slot, wanted := range l.wanted {
		if !wanted {
			latest[slot] = l.trusted
		}
	}
	for _, s := range l.folder.Segments {
		if !slices.ContainsFunc(latest, func(at int64) bool { return at <= s.Start.Position }) {
			l.start = max(l.start, s.Start.Position)
		}
	}
}

// reached is a mark, without its nodes' counts, for what has been handed out. It is nil until that is all that was checked before.
func (l *hostLog) reached() *mark {
	if l.handed.Position == 0 || l.handed.Position < l.trusted {
		return nil
	}
	n := 0
	for n < len(l.starts) && l.starts[n].Position < l.handed.Position {
		n++
	}
	l.starts = l.starts[max(n+1-maxPlaces, 0):]
	n = min(n, maxPlaces-1)
	return &mark{Log: l.folder.Segments[0].Log, Places: append(l.starts[:n:n], l.handed), Clock: l.handedClock, Nodes: make([]nodeMark, len(l.Nodes))}
}

// count fills in a new mark's nodes, which have been replayed up to it.
func (m *mark) count(nodes []*node) {
	for _, n := range nodes {
		m.Nodes[n.slot] = nodeMark{Events: n.events, Earlier: n.earlier, Floor: n.log.floors[n.slot]}
	}
}

// carry gives a new mark the messages that are on their way to its nodes, in a check of a number of groups.
func (m *mark) carry(nodes []*node, groups int) {
	for _, n := range nodes {
		m.Nodes[n.slot].Transits = n.transits(max(transitPerCheck/groups, transitPerStream))
	}
}

// recall gives a node what its mark knows, which is all that is known unless its log can be read.
func (n *node) recall() {
	if n.log.prior == nil {
		return
	}
	m := n.log.prior.Nodes[n.slot]
	n.events = m.Events
	n.skipped = m.Events
	n.earlier = m.Earlier
	n.checkedBefore = m.Earlier + m.Events
	n.item.clock = n.log.prior.Clock
	n.recallTransits(m.Transits)
	for _, g := range m.Gaps {
		n.gaps = append(n.gaps, &g)
	}
}

// followsAnother reports whether the prior mark is of another log, so that the host's disk has been replaced.
func (l *hostLog) followsAnother() bool {
	return l.prior != nil && l.prior.Log != 0 && l.prior.Log != l.name() && !l.outdated
}

// rewind goes back from the node's mark to the beginning of its log, and notes what that no longer holds.
func (n *node) rewind() {
	if n.log.followsAnother() {
		n.earlier += n.gap(true, replacedDisk).After
	}
	n.noteCutBack()
	n.events = 0
	n.skipped = 0
	n.checkedBefore = n.earlier
}

func (n *node) noteCutBack() {
	if n.log.cutBack {
		n.gapAfter(n.log.prior.Nodes[n.slot].Events, true, cutBack)
	}
}

// diskGap is the gap before a log that began on an empty disk.
func (n *node) diskGap() *Gap {
	for _, g := range slices.Backward(n.gaps) {
		if g.Reason == replacedDisk {
			return g
		}
	}
	return n.gapAfter(0, true, emptyDisk)
}

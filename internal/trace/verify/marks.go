package verify

import (
	"cmp"
	"encoding/json"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
)

const marksVersion = 3

// mark is how far one host has been checked, and what was found on the way. It is never changed once made.
type mark struct {
	feed.Bookmark
	// Clock is that up to which the host's reads have been judged, but for those that its nodes' marks hold.
	Clock uint64 `json:"clock"`
	// Outgrown says that the Floor is that of a SkipBacklog.
	Outgrown bool       `json:"outgrown,omitempty"`
	Nodes    []nodeMark `json:"nodes"` // by slot
	// Missed and Holds are the host's lateness.
	Missed uint64             `json:"missed,omitempty"`
	Holds  map[int]feed.Place `json:"holds,omitempty"`

	Log uint64 `json:"log,omitempty"` // only in version 1
}

// isOutgrown reports whether a check's floor is for lack of memory. m may be nil.
func (m *mark) isOutgrown(skip Skip) bool {
	return skip == SkipBacklog || skip == SkipNothing && m != nil && m.Outgrown
}

type nodeMark struct {
	Events   int64     `json:"events"`            // the number of the last that was checked
	Earlier  int64     `json:"earlier,omitempty"` // how many more were checked, on other disks and branches
	Gaps     []Gap     `json:"gaps,omitempty"`
	Transits []transit `json:"transits,omitempty"`
	// Owed and Sightings are the reads that wait for more of another host's log.
	Owed      []owedReads `json:"owed,omitempty"`
	Sightings []byte      `json:"sightings,omitempty"`
	Shown     []shown     `json:"shown,omitempty"` // what its fence may yet turn out to have seen
	// Lives is only in the mark of a node whose restart may begin a new run of the design.
	Lives []lifetime `json:"lives,omitempty"`
	// Forgotten is a clock before which the marks' Senders may lack some of its sendings.
	Forgotten uint64 `json:"forgotten,omitempty"`
	// Unattested is zero in the marks of earlier releases.
	Unattested unattested `json:"unattested,omitzero"`
	// Macros is only in the mark of a group's first node.
	Macros *keptMacros `json:"macros,omitempty"`

	Floor int64 `json:"floor,omitempty"` // only in version 1
}

// marks is a checker's memory of a cluster.
type marks struct {
	Version int     `json:"version"`
	Cluster string  `json:"cluster"`
	Hosts   []*mark `json:"hosts"` // by id; nil if nothing was checked
	// JudgedBy has an empty list for the hash "" if some events were marked in an earlier version of this file.
	JudgedBy judgedBy `json:"judged_by,omitempty"`
	Senders  []Sender `json:"senders,omitempty"`
	// RecallsSenders is unset in the marks of a check that did not take over those of the one before it.
	RecallsSenders bool `json:"recalls_senders,omitempty"`

	isAhead  bool           // they have hosts that the recording lacks
	hasMoved bool           // in this check
	repaid   map[int]uint64 // by group: the clock up to which the check has gone back for cuts
	// reordered is the same by host, for steps that came late.
	reordered map[int]uint64
}

// parseMarks reads what earlier checks left. A text that is not this cluster's marks vouches for nothing.
func parseMarks(text []byte, recording *feed.Recording, opts *Options) *marks {
	m := &marks{Version: marksVersion, Cluster: recording.Cluster, Hosts: make([]*mark, len(recording.Hosts)), repaid: map[int]uint64{}}
	m.reordered = map[int]uint64{}
	m.RecallsSenders = true
	var old marks
	if json.Unmarshal(text, &old) != nil || old.Version > m.Version || old.Cluster != m.Cluster {
		return m
	}
	m.JudgedBy, m.Senders = old.JudgedBy, old.Senders
	if old.Version < 3 {
		m.JudgedBy = judgedBy{"": {}}
	}
	for id, h := range old.Hosts[:min(len(old.Hosts), len(m.Hosts))] {
		nodes := recording.Hosts[id].Nodes
		if h != nil && len(h.Nodes) == len(nodes) && (old.Version > 1 || h.convert(nodes, opts)) {
			m.Hosts[id] = h
		}
	}
	m.isAhead = slices.ContainsFunc(old.Hosts[min(len(old.Hosts), len(m.Hosts)):], func(h *mark) bool { return h != nil })
	if !old.RecallsSenders {
		m.doubtSenders()
	}
	m.followMoves(recording, opts)
	return m
}

// doubtSenders notes that any sending before the marks may have been forgotten.
func (m *marks) doubtSenders() {
	marked := slices.DeleteFunc(slices.Clone(m.Hosts), func(h *mark) bool { return h == nil })
	var clock uint64
	for _, h := range marked {
		clock = max(clock, h.Clock)
	}
	for _, h := range marked {
		for slot := range h.Nodes {
			h.Nodes[slot].Forgotten = clock
		}
	}
}

// forgotten is a clock before which the check may lack some of the node's sendings, or 0.
func (n *node) forgotten() uint64 {
	if n.checkedBefore() == 0 {
		return 0
	}
	return n.host.prior.Nodes[n.slot].Forgotten
}

// followMoves gives a fork that has no mark that of its nearest ancestor, since its log begins as theirs did.
// No check goes beyond a fork in the parent's log without knowing of it, and so without marking it too.
func (m *marks) followMoves(recording *feed.Recording, opts *Options) {
	for id, h := range recording.Hosts {
		for _, n := range h.Held() {
			for i := 0; i < len(h.Ancestors) && m.Hosts[id] == nil && opts.wants(n.Group); i++ {
				m.Hosts[id] = m.Hosts[h.Ancestors[i]]
			}
		}
	}
	for id, h := range recording.Hosts {
		if len(h.Vacant) == len(h.Nodes) {
			m.Hosts[id] = nil
		}
	}
}

// convert takes a mark of version 1 to this one, and reports whether it covers the nodes that are to be checked.
// That version had a single branch for each log, and other shares.
func (m *mark) convert(nodes []record.NodeID, opts *Options) bool {
	if m.Log == 0 || len(m.Places) == 0 {
		m.Places = nil
		return true
	}
	m.Places = feed.History{{Log: m.Log, Branch: m.Log, Place: m.Places.Last().Place, Clock: m.Clock}}
	for slot, n := range m.Nodes {
		if n.Floor > 0 {
			m.Floor = mirror.Pin{Branch: m.Log, Position: max(m.Floor.Position, n.Floor+record.Overlap)}
		}
		if opts.wants(nodes[slot].Group) && n.Events == 0 && len(n.Gaps) == 0 {
			return false
		}
	}
	return true
}

// advanceMarks moves a follower's marks to the last round, and reports whether it could. They move together, so that they stay a cut.
func (r *run) advanceMarks() bool {
	if !r.Follow || r.Foreign || r.model == nil || r.awaitsVersion() || r.awaitsCuts() {
		return false
	}
	// A floor is known once its host's part has been entered.
	if r.Skip != SkipNothing && slices.ContainsFunc(r.hosts, func(h *host) bool { return h.Part == nil && h.Loss == nil }) {
		return false
	}
	r.noteAcknowledged()
	r.marks.JudgedBy = r.vouched.and(r.model.lineage)
	r.marks.Senders = r.postbook.senders()
	var reached uint64
	for _, h := range r.hosts {
		reached = max(reached, h.At.Clock)
	}
	for _, h := range r.hosts {
		room := transitRoom{each: cmp.Or(r.MaxTransit, max(transitPerCheck/len(r.groups), transitPerStream))}
		if h.Horizon < reached {
			room.shared = cmp.Or(r.MaxWaiting, maxWaiting)
		}
		r.marks.Hosts[h.id] = h.mark(&room)
	}
	r.marks.hasMoved = true
	return true
}

// awaitsVersion reports whether an upgrade has a host whose log lacks messages that have lately been read. Those, and
// what it is sent, may have to be converted for versions that only the log since the marks shows.
func (r *run) awaitsVersion() (awaits bool) {
	patience := uint64(cmp.Or(r.Patience, defaultPatience).Microseconds())
	for _, g := range r.groups {
		g.undecided(func(_ *node, reads []receipt) { awaits = awaits || reads[len(reads)-1].at.clock+patience > r.clock })
	}
	return awaits && len(r.model.lineage.models) > 1
}

// mark is that of the last round.
func (h *host) mark(room *transitRoom) *mark {
	m := &mark{Bookmark: h.Bookmark, Clock: h.Bookmark.Places.Last().Clock, Nodes: make([]nodeMark, len(h.Nodes))}
	m.Outgrown = h.isOutgrown
	m.Missed, m.Holds, m.Held = h.missedUntil, h.holds, h.held()
	if h.prior != nil {
		m.Clock = max(m.Clock, h.prior.Clock)
		m.Floor = cmp.Or(m.Floor, h.prior.Floor)
	}
	for _, n := range h.nodes {
		m.Nodes[n.slot] = nodeMark{
			Events: n.last, Earlier: n.checkedBefore() + n.replayed - n.last,
			Gaps: n.allGaps(), Transits: n.transits(room), Owed: n.owedReads(), Sightings: n.owedSightings(),
			Shown: n.shownAt(m.Clock), Forgotten: n.forgotten(), Unattested: n.unattested,
		}
		for _, l := range n.lifetimes {
			m.Nodes[n.slot].Lives = append(m.Nodes[n.slot].Lives, *l)
		}
		if n.index == 0 {
			m.Nodes[n.slot].Macros = n.group.keptMacros()
		}
	}
	return m
}

// recall gives a node what its mark knows.
func (n *node) recall() {
	if n.host.prior == nil {
		return
	}
	m := &n.host.prior.Nodes[n.slot]
	n.last, n.unattested = m.Events, m.Unattested
	n.recallMessages(m)
	for _, l := range m.Lives {
		n.lifetimes = append(n.lifetimes, &l)
	}
	for _, g := range m.Gaps {
		g.isRecalled = true
		n.gaps = append(n.gaps, &g)
	}
}

// checkedBefore counts the node's events that an earlier check had passed, and that this one has not replayed.
func (n *node) checkedBefore() int64 {
	if n.host.prior == nil {
		return 0
	}
	m := &n.host.prior.Nodes[n.slot]
	return max(m.Earlier+m.Events-n.again, 0)
}

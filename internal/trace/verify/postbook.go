package verify

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"instep/internal/engine/disk/record"
)

// This file holds the letters that were read against their senders' logs. Where one check has both groups, it finds
// each letter among the sender's last. Otherwise only a few numbers for each life of a sender leave a check, and Merge
// compares those: its last step that sent a letter with the last that was named, and its key with the tags that were read.
// The marks hold them too, since the next check may replay a read without its sending, or a sending without its read.

const (
	// keptPostings bounds, for one life, the sendings that wait for their reads, and the reads that wait for their sendings.
	keptPostings = 1 << 12
	// keptSenders is how many lives of a node are remembered.
	keptSenders = 64
)

// Sender is what a check knows of the letters from one life of a node.
type Sender struct {
	Node  int    `json:"node"`
	Nonce uint64 `json:"nonce"`
	// Sent is the last event of its log that sent one.
	Sent int64 `json:"sent,omitempty"`
	// Key is in each such event.
	Key record.PostKey `json:"key,omitempty"`
	// Sums and Tags are the products over all the postmarks that were read, if Latest is set.
	Sums uint64 `json:"sums,omitempty"`
	Tags uint64 `json:"tags,omitempty"`
	// Latest is the read that names its latest event.
	Latest *LetterRead `json:"latest,omitempty"`
	// Unsent is the first read that names an event which sent no such letter.
	Unsent *LetterRead `json:"unsent,omitempty"`

	postings []posting    // the last that this check has replayed, in order, with none missing between them
	merged   []Sender     // as each check has given it
	early    []LetterRead // of events that have not been replayed in full
}

// LetterRead is an event that read a letter.
type LetterRead struct {
	Sent  int64  `json:"sent"` // the sender's event
	Node  int    `json:"node"`
	Group int    `json:"group"`
	Host  int    `json:"host"`
	Event int64  `json:"event"`
	Clock uint64 `json:"clock"`

	sum, tag uint64
}

type posting struct {
	event int64
	sum   uint64
}

// Letters is what a verdict on other groups needs of this one's.
type Letters struct {
	Senders []Sender `json:"senders"`
	// Replayed has, for each node that was checked, the clock up to which its sendings are known.
	Replayed map[int]uint64 `json:"replayed"`
	// Forgotten has, for some of those, a clock before which earlier checks may have dropped or overlooked some.
	Forgotten map[int]uint64 `json:"forgotten,omitempty"`
	// Copied has those whose machines may have a successor, with lives that the check has yet to see.
	Copied map[int]Copied `json:"copied,omitempty"`
}

// postbook is all the Senders of a check. Any worker may use it.
type postbook struct {
	mu      sync.Mutex
	byNode  map[int][]*Sender
	checked map[int]bool // the nodes whose logs this check has
}

func newPostbook(nodes []*node, recalled []Sender, skip Skip) *postbook {
	b := &postbook{byNode: map[int][]*Sender{}, checked: map[int]bool{}}
	for _, n := range nodes {
		b.checked[n.id] = true
	}
	for _, s := range recalled {
		if skip == SkipFailure {
			s.Latest, s.Unsent = nil, nil
		}
		b.byNode[s.Node] = append(b.byNode[s.Node], &s)
	}
	return b
}

func (b *postbook) sender(node int, nonce uint64) *Sender {
	lives := b.byNode[node]
	for _, s := range slices.Backward(lives) {
		if s.Nonce == nonce {
			return s
		}
	}
	// The sendings of a node that is checked here stay, since other checks may remember its letters for any time.
	if len(lives) == keptSenders && !b.checked[node] {
		lives = lives[1:]
	}
	s := &Sender{Node: node, Nonce: nonce}
	b.byNode[node] = append(lives, s)
	return s
}

func (b *postbook) send(node int, nonce uint64, key record.PostKey, p posting) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.sender(node, nonce)
	s.Key = key
	s.Sent = max(s.Sent, p.event)
	if p.event < s.lastPosted() {
		return // another part has had it
	}
	if p.event > s.lastPosted() && len(s.postings) >= 2*keptPostings {
		s.matchEarly()
		s.postings = slices.Delete(s.postings, 0, s.firstPosting(s.postings[keptPostings].event))
	}
	s.postings = append(s.postings, p)
}

// interrupt notes that a node's replay goes on from a base, without the events before that.
func (b *postbook) interrupt(node int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.byNode[node] {
		s.matchEarly()
		s.postings = nil
	}
}

func (b *postbook) read(node int, nonce uint64, read LetterRead) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.sender(node, nonce)
	s.noteReads(&read, read.sum, read.tag)
	if read.Sent < s.lastPosted() {
		s.match(read)
	} else if b.checked[node] && len(s.early) < keptPostings {
		s.early = append(s.early, read)
	}
}

// noteReads adds some, given the one that names the latest event, and their products.
func (s *Sender) noteReads(latest *LetterRead, sums, tags uint64) {
	if s.Latest == nil {
		s.Latest, s.Sums, s.Tags = latest, 1, 1
	} else if latest.Sent > s.Latest.Sent {
		s.Latest = latest
	}
	s.Sums, s.Tags = record.TagProduct(s.Sums, sums), record.TagProduct(s.Tags, tags)
}

// isForged reports whether some letter that was read lacks the sender's tag.
func (s Sender) isForged() bool {
	return s.Latest != nil && s.Key != 0 && (s.Tags == 0 || s.Key.Tag(s.Sums) != s.Tags)
}

// forgery lays such a letter on the check that has read it. The products do not show which letter it was.
func (s *Sender) forgery() *Failure {
	read := s.Latest
	for _, part := range s.merged {
		if part.Key = s.Key; part.isForged() {
			read = part.Latest
			break
		}
	}
	return read.failure("no group sent this letter, or another from node %d that the same checker has replayed; instep verify --replay names it", s.Node)
}

func (read *LetterRead) isBefore(other *LetterRead) bool {
	return cmp.Or(cmp.Compare(read.Clock, other.Clock), read.Node-other.Node, cmp.Compare(read.Event, other.Event)) < 0
}

func (read *LetterRead) failure(format string, args ...any) *Failure {
	return &Failure{
		Node: read.Node, Group: read.Group, Host: read.Host, Event: read.Event, Clock: read.Clock, Layer: LayerResource,
		Reason: fmt.Sprintf(format, args...),
	}
}

// lastPosted is the event of the last posting, or 0. Sent is later while a check repeats what its marks have.
func (s *Sender) lastPosted() int64 {
	if len(s.postings) == 0 {
		return 0
	}
	return s.postings[len(s.postings)-1].event
}

// firstPosting is the place of the first that is not before an event.
func (s *Sender) firstPosting(event int64) int {
	at, _ := slices.BinarySearchFunc(s.postings, event, func(p posting, event int64) int { return cmp.Compare(p.event, event) })
	return at
}

// match looks for the sending of a letter, unless that is older than all that are kept.
func (s *Sender) match(read LetterRead) {
	if s.Unsent != nil && !read.isBefore(s.Unsent) || len(s.postings) == 0 || read.Sent < s.postings[0].event {
		return
	}
	if !slices.Contains(s.postings[s.firstPosting(read.Sent):s.firstPosting(read.Sent+1)], posting{read.Sent, read.sum}) {
		s.Unsent = new(read)
	}
}

// matchEarly must come between two steps of the sender.
func (s *Sender) matchEarly() {
	last := s.lastPosted()
	s.early = slices.DeleteFunc(s.early, func(read LetterRead) bool {
		if read.Sent <= last {
			s.match(read)
		}
		return read.Sent <= last
	})
}

// senders must come between two rounds. b may be nil.
func (b *postbook) senders() (all []Sender) {
	if b == nil {
		return nil
	}
	for _, node := range slices.Sorted(maps.Keys(b.byNode)) {
		for _, s := range b.byNode[node] {
			s.matchEarly()
			all = append(all, Sender{Node: node, Nonce: s.Nonce, Sent: s.Sent, Key: s.Key, Sums: s.Sums, Tags: s.Tags, Latest: s.Latest, Unsent: s.Unsent})
		}
	}
	return all
}

func newLetters(senders []Sender) *Letters {
	return &Letters{Senders: senders, Replayed: map[int]uint64{}, Forgotten: map[int]uint64{}, Copied: map[int]Copied{}}
}

// letters is nil for a design that has no mail.
func (r *run) letters() *Letters {
	if r.model == nil || !slices.ContainsFunc(r.model.lineage.models, func(m *model) bool { return m.schema.HasMail() }) {
		return nil
	}
	l := newLetters(r.postbook.senders())
	for _, n := range r.nodes {
		l.Replayed[n.id] = r.replayedUpTo(n.host)
		if clock := n.unseenUntil(); clock > 0 {
			l.Forgotten[n.id] = clock
		}
		if n.host.mayBeSucceededBy(math.MaxUint64 - 1) {
			l.Copied[n.id] = n.host.copied()
		}
	}
	return l
}

// merge adds what another check knows. Either may be nil.
func (l *Letters) merge(other *Letters) *Letters {
	if other == nil {
		return l
	}
	l = cmp.Or(l, newLetters(nil))
	maps.Copy(l.Replayed, other.Replayed)
	maps.Copy(l.Forgotten, other.Forgotten)
	maps.Copy(l.Copied, other.Copied)
	for _, s := range other.Senders {
		at, found := slices.BinarySearchFunc(l.Senders, s, func(a, b Sender) int { return cmp.Or(a.Node-b.Node, cmp.Compare(a.Nonce, b.Nonce)) })
		if !found {
			l.Senders = slices.Insert(l.Senders, at, Sender{Node: s.Node, Nonce: s.Nonce})
		}
		known := &l.Senders[at]
		known.Sent, known.Unsent = max(known.Sent, s.Sent), cmp.Or(known.Unsent, s.Unsent)
		known.Key = cmp.Or(known.Key, s.Key)
		if s.Latest != nil {
			known.noteReads(s.Latest, s.Sums, s.Tags)
			known.merged = append(known.merged, s)
		}
	}
	return l
}

// replayedUpTo is a clock before which a host has no event left to replay.
func (r *run) replayedUpTo(h *host) uint64 {
	if h.Loss != nil && (r.concluded || h.hasEnded) {
		return math.MaxUint64
	}
	return min(r.clock, h.Horizon)
}

package verify

import (
	"encoding/binary"
	"slices"

	"instep/runtime/wire"
)

// A message to a node that is paused or hung may be read minutes after it was sent. A check that begins from the marks
// does not replay its sending. So each node's mark has the digests of the messages that were on their way to it.

const (
	// The marks hold at most transitPerCheck messages for each stream of a group, divided among the groups, but at least transitPerStream.
	// The oldest are kept, since a link whose queue is full drops what comes next.
	transitPerCheck  = 1 << 14
	transitPerStream = 256
	digestSize       = 8
)

// transit is a run of one boot's messages that had left their sender, and had not been read.
// An empty one says that those before First had been read.
type transit struct {
	Link    string    `json:"link"`
	Sender  int       `json:"sender"` // its index in the group
	Lane    wire.Lane `json:"lane,omitempty"`
	Nonce   uint64    `json:"nonce"`
	First   uint64    `json:"first"`
	Digests []byte    `json:"digests,omitempty"` // without the salt of the receiver's version
}

func (t *transit) len() int { return len(t.Digests) / digestSize }

func (t *transit) end() uint64 { return t.First + uint64(t.len()) }

// recallTransits gives a node's inboxes the messages that its mark has.
func (n *node) recallTransits(transits []transit) {
	for _, t := range transits {
		for resource, link := range n.model.lineage.links {
			if link.Name == t.Link && t.Sender >= 0 && t.Sender < len(n.model.members) && t.Lane <= 1 {
				in := &n.inboxes[n.model.sharedStream(resource, t.Sender, t.Lane)]
				in.carried = append(in.carried, t)
			}
		}
	}
}

// wasCarried reports whether a read is of a message that the node's mark has.
func (n *node) wasCarried(in *inbox, read *receipt) bool {
	return slices.ContainsFunc(in.carried, func(t transit) bool {
		return t.Nonce == read.nonce && t.First <= read.seq && read.seq < t.end() &&
			binary.LittleEndian.Uint64(t.Digests[(read.seq-t.First)*digestSize:]) == read.digest-n.model.salt
	})
}

// transits lists the messages that are on their way to the node, up to a limit for each stream. All its reads must have been judged.
func (n *node) transits(limit int) (all []transit) {
	for i := range n.inboxes {
		all = append(all, n.transitsOf(i, limit)...)
	}
	return all
}

// transitsOf lists those of one inbox, oldest first.
func (n *node) transitsOf(stream, limit int) []transit {
	in := &n.inboxes[stream]
	members := len(n.group.nodes)
	resource := stream / 2 / members
	sender := n.group.nodes[stream/2%members]
	blank := transit{Link: n.model.lineage.links[resource].Name, Sender: sender.index, Lane: wire.Lane(stream % 2)}
	runs := in.stillCarried(blank)
	oldest := 0 // the first of the sender's boots that may still be read
	for _, t := range runs {
		limit -= t.len()
	}
	if len(runs) > 0 {
		oldest = max(slices.Index(sender.boots, sender.bootOf(runs[0].Nonce)), 0)
	}
	for _, b := range sender.boots[oldest:] {
		if b.outboxes == nil {
			continue
		}
		box := &b.outboxes[n.model.sharedStream(resource, n.index, blank.Lane)]
		next := blank
		next.Nonce = b.nonce
		next.First = box.first
		for _, t := range runs {
			if t.Nonce == b.nonce {
				next.First = max(next.First, t.end())
			}
		}
		for ; next.end() < box.left && limit > 0; limit-- {
			sent := box.messages[next.end()-box.first]
			if sent.converted != 0 && sender.model != n.model {
				sent.digest = sent.converted
			}
			next.Digests = binary.LittleEndian.AppendUint64(next.Digests, sent.digest-n.model.salt)
		}
		if last := len(runs) - 1; last >= 0 && runs[last].len() == 0 && runs[last].Nonce == next.Nonce && next.len() > 0 {
			runs[last] = next
		} else if next.len() > 0 {
			runs = append(runs, next)
		}
	}
	return runs
}

// stillCarried gives the runs of the mark that come after the last read. The first run is of that read's boot, even if it is empty.
func (in *inbox) stillCarried(blank transit) []transit {
	if in.last == (position{}) {
		return slices.Clone(in.carried)
	}
	var runs []transit
	if at := slices.IndexFunc(in.carried, func(t transit) bool { return t.Nonce == in.last.nonce }); at >= 0 {
		runs = slices.Clone(in.carried[at:])
	}
	unread := in.last.seq + 1
	runs = slices.DeleteFunc(runs, func(t transit) bool { return t.Nonce == in.last.nonce && t.end() <= unread })
	if len(runs) == 0 || runs[0].Nonce != in.last.nonce {
		blank.Nonce = in.last.nonce
		blank.First = unread
		return slices.Insert(runs, 0, blank)
	}
	if first := &runs[0]; first.First < unread {
		first.Digests = first.Digests[(unread-first.First)*digestSize:]
		first.First = unread
	}
	return runs
}

package verify

import (
	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/placement"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/trace/replay"
	"instep/runtime/digest"
	"instep/runtime/wire"
)

// UnsentLetter begins the reason of a failure at a letter whose sending the check has not seen.
const UnsentLetter = "no group sent this letter: event"

// This file replays the sending and the reading of letters between groups. A letter's postmark ties its body and
// its address to one step of its sender. The sender's replay checks each postmark that was made,
// and the reader's each that was read. postbook.go holds the two against each other.

var letterShape = value.Shape("body", "from")

// readLetter compiles a read via Mail.
func (n *seat) readLetter(s *ir.Read) func(value.Value) value.Value {
	return func(value.Value) value.Value {
		p, body := record.ReadLetter(&n.in)
		n.whole(s)
		if table := n.host.Table; p.Group >= table.Groups || p.Index >= table.Replicas {
			replay.Reject(s, "no group sent this letter: it names a node that the cluster lacks")
		}
		if n.group != nil {
			book := n.group.postbook
			if p.Sum != p.SumOf(n.host.Part.First().Cluster, n.groupID, digest.String(body)) {
				replay.Reject(s, "no group sent this letter: it is not what event %d of node %d postmarked", p.Event, n.host.Table.NodeID(p.Group, p.Index))
			}
			read := LetterRead{Sent: p.Event, Node: n.id, Group: n.groupID, Host: n.host.id, Event: n.events, Clock: n.item.Clock, sum: p.Sum, tag: p.Tag}
			book.read(n.host.Table.NodeID(p.Group, p.Index), p.Nonce, read)
		}
		letter, fields := n.arena.NewRecord(letterShape)
		fields[0], fields[1] = value.Quote(body), value.Int(int64(p.Group))
		return letter
	}
}

// postLetter compiles a write via Mail.
func (n *seat) postLetter(s *ir.Write, res int) func(_, v value.Value, _ uint64) {
	return func(_, v value.Value, _ uint64) {
		body, to := field(v, 0, bodyField), field(v, 1, toField)
		if body.IsNone() || body.Class() != value.KindString || !to.IsInt() {
			replay.Reject(s, "%v is not a record with a group `to` and a string `body`", v)
		}
		sum := digest.String(body.Text())
		letter := output{digest: digest.Output(res, uint8(wire.Held), to.Int(), 0, sum)}
		p := record.Postmark{Group: n.groupID, Index: n.index, Nonce: n.boot.nonce, Event: n.events}
		p.Sum = p.SumOf(n.host.Part.First().Cluster, int(to.Int()), sum)
		key := record.PostKey(wire.ReadWord(&n.in))
		letter.postmark = p.Sum + key.Tag(p.Sum)
		n.queue(letter, wire.Held)
		if n.isNoted() {
			n.group.postbook.send(n.id, p.Nonce, key, posting{p.Event, p.Sum})
		}
	}
}

// readOwner compiles a read via SlotOwner, given that of its recorded answer.
func (n *seat) readOwner(s *ir.Read, recorded func(value.Value) value.Value) func(value.Value) value.Value {
	return func(slot value.Value) value.Value {
		owner := -1
		if slot.IsInt() && uint64(slot.Int()) < placement.Slots {
			owner = n.host.Table.GroupOf(int(slot.Int()))
		}
		v := recorded(slot)
		if v.Int() != int64(owner) {
			replay.Reject(s, "%s yields %v, but the slot's owner is %d", s.View.Param, v, owner)
		}
		return v
	}
}

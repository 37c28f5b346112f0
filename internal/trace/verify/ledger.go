package verify

import (
	"errors"
	"slices"

	"instep/internal/front/value"
	"instep/runtime/wire"
)

// nodeReport is what layer 1 of a node on one machine tells layer 2 on another.
// It holds no recorded value, unless Failure quotes one.
type nodeReport struct {
	Tally   tally
	Gaps    []Gap
	Failure *Failure
	Stop    *Stop
	// Ledger has what is new since the last report. A gap is 0 for none, 1 for one
	// that is not reported, or 2 + an index into Gaps.
	//
	//	the node's last gap
	//	count of boots: Word nonce, gap before, gap after, and for each stream:
	//	    origin, first, count of messages: Word digest, event, when it left
	//	for each stream, count of reads: Word nonce, seq, Word digest, moment
	//	count of nonces: Int nonce, moment
	Ledger []byte
}

// tally is a node's counts.
type tally struct{ Events, Skipped, CheckedBefore, Steps, Restarts, Checkpoints int64 }

func appendMoment(b []byte, at moment) []byte {
	return wire.AppendUint(wire.AppendInt(wire.AppendInt(b, at.event), at.order), at.clock)
}

func readMoment(r *wire.Reader) moment { return moment{r.Int(), r.Int(), r.Uint()} }

// report hands over the messages that have left the node, and its reads, and forgets them.
func (n *node) report() nodeReport {
	appendGap := func(b []byte, g *Gap) []byte {
		if g == nil {
			return wire.AppendUint(b, 0)
		}
		return wire.AppendUint(b, uint64(2+slices.Index(n.gaps, g)))
	}
	fresh := n.boots[n.reported:]
	b := wire.AppendUint(appendGap(nil, n.lost), uint64(len(fresh)))
	for _, boot := range fresh {
		b = appendGap(appendGap(wire.AppendWord(b, boot.nonce), boot.before), boot.lost)
		for i := range boot.outboxes {
			box := &boot.outboxes[i]
			b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, box.origin), box.first), box.left-box.first)
			for _, m := range box.messages[:box.left-box.first] {
				b = wire.AppendUint(wire.AppendInt(wire.AppendWord(b, m.digest), m.event), m.left)
			}
			box.forget(box.left)
		}
	}
	for ; n.reported < len(n.boots)-1; n.reported++ {
		n.boots[n.reported].outboxes = nil
	}
	for i := range n.inboxes {
		in := &n.inboxes[i]
		b = wire.AppendUint(b, uint64(len(in.reads)))
		for _, read := range in.reads {
			b = appendMoment(wire.AppendWord(wire.AppendUint(wire.AppendWord(b, read.nonce), read.seq), read.digest), read.at)
		}
		in.reads = in.reads[:0]
	}
	b = wire.AppendUint(b, uint64(len(n.nonces)))
	for _, read := range n.nonces {
		b = appendMoment(wire.AppendInt(b, read.nonce), read.at)
	}
	n.nonces = n.nonces[:0]
	return nodeReport{tally{n.events, n.skipped, n.checkedBefore, n.steps, n.restarts, n.checkpoints}, n.allGaps(), n.failure, n.stop, b}
}

var errMalformed = errors.New("its report is malformed")

// merge adds a report to a bare node. The log may be read again from its start,
// or be another one, so it leaves out the reads up to a clock and the messages that it has.
func (n *node) merge(report nodeReport, after uint64) error {
	gaps := []*Gap{nil, {}}
	for _, g := range report.Gaps {
		i := slices.IndexFunc(n.gaps, func(old *Gap) bool { return old.After == g.After && old.Reason == g.Reason })
		if i < 0 {
			i = len(n.gaps)
			n.gaps = append(n.gaps, &g)
			if g.After == 0 || g.Reason == replacedDisk {
				n.lose(&g) // the disk before this one took the end of its last boot with it
			}
		}
		gaps = append(gaps, n.gaps[i])
	}
	n.failure = earlier(n.failure, report.Failure)
	if report.Stop != nil {
		n.stop = report.Stop
	}
	r := wire.NewReader(string(report.Ledger))
	readGap := func(known *Gap) *Gap {
		if i := r.Uint(); i >= uint64(len(gaps)) {
			r.Fail()
		} else if i > 0 {
			return gaps[i]
		}
		return known
	}
	n.lost = readGap(n.lost)
	for range r.Count() {
		nonce := wire.ReadWord(&r)
		b := n.bootOf(nonce)
		if b == nil {
			// A log that was rolled back can have lost the end of a boot that it no longer mentions.
			if last := len(n.boots) - 1; last >= 0 && n.boots[last].lost == nil && n.boots[last].stale {
				n.boots[last].lost = n.lost
			}
			n.beginBoot(nonce, value.None)
			b = n.boot
		}
		b.before, b.lost, b.stale = readGap(b.before), readGap(b.lost), false
		for i := range n.inboxes {
			box := new(outbox)
			if b.outboxes != nil {
				box = &b.outboxes[i]
			}
			box.merge(&r)
		}
	}
	for i := range n.inboxes {
		for range r.Count() {
			if read := (receipt{position{wire.ReadWord(&r), r.Uint()}, wire.ReadWord(&r), readMoment(&r)}); read.at.clock > after {
				n.inboxes[i].reads = append(n.inboxes[i].reads, read)
			}
		}
	}
	for range r.Count() {
		if read := (nonceRead{r.Int(), readMoment(&r)}); read.at.clock > after {
			n.nonces = append(n.nonces, read)
		}
	}
	if r.Bad() || r.Rest() != "" {
		return errMalformed
	}
	return nil
}

func (b *outbox) merge(r *wire.Reader) {
	origin := r.Uint()
	seq := r.Uint()
	if seq > b.left {
		*b = outbox{origin: origin, first: seq, left: seq}
	}
	for range r.Count() {
		if m := (message{digest: wire.ReadWord(r), event: r.Int(), left: r.Uint()}); seq == b.left {
			b.messages = append(b.messages, m)
			b.left++
		}
		seq++
	}
}

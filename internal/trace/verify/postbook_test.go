package verify

import (
	"testing"

	"instep/internal/engine/disk/record"
)

func TestALetterMayBeOfAReplacementThatNoKeeperHasHeardOf(t *testing.T) {
	read := Sender{Node: 3, Nonce: 7, Latest: &LetterRead{Sent: 9, Event: 20, Clock: 100}}
	for reason, want := range map[string]Verdict{mayBeReplaced: Gaps, otherVersion: Fail} {
		reader := &Result{Letters: &Letters{Senders: []Sender{read}}}
		sender := &Result{Letters: &Letters{Replayed: map[int]uint64{3: 200}}, Gaps: []Gap{{Kind: Unmatched, Node: 3, Reason: reason}}}
		if got := Merge(reader, sender); got.Result != want {
			t.Errorf("want %s, got %v", want, got)
		}
	}
}

func TestTheFirstUnsentLetterIsNamedWhicheverWorkerIsAhead(t *testing.T) {
	b := newPostbook([]*node{{id: 3}}, nil, SkipNothing)
	b.read(3, 7, LetterRead{Sent: 1, Event: 10, Clock: 100})
	for event := range int64(4) {
		b.send(3, 7, 1, posting{event, 99})
	}
	b.read(3, 7, LetterRead{Sent: 2, Event: 20, Clock: 200})
	if got := b.senders()[0].Unsent; got == nil || got.Event != 10 {
		t.Errorf("got %+v", got)
	}
}

func TestForgetfulMarksExcuseOnlyAnEarlyLetterWhoseTagMayBeRight(t *testing.T) {
	const key, sum, forgotten = record.PostKey(5), 11, 150
	for name, c := range map[string]struct {
		clock, tag uint64
		key        record.PostKey
		want       Verdict
	}{
		"early, of an unknown life": {forgotten, 1, 0, Gaps},
		"early, with the right tag": {forgotten, key.Tag(sum), key, Gaps},
		"early, with a wrong tag":   {forgotten, 1, key, Fail},
		"late":                      {forgotten + 1, 1, 0, Fail},
	} {
		read := Sender{Node: 3, Nonce: 7, Sums: sum, Tags: c.tag, Latest: &LetterRead{Sent: 9, Event: 20, Clock: c.clock}}
		sent := &Letters{Senders: []Sender{{Node: 3, Nonce: 7, Key: c.key}}, Replayed: map[int]uint64{3: 200}, Forgotten: map[int]uint64{3: forgotten}}
		if got := Merge(&Result{Letters: &Letters{Senders: []Sender{read}}}, &Result{Letters: sent}); got.Result != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAForgeryIsLaidOnItsReaderThoughAnotherCheckHasTheKey(t *testing.T) {
	const key, sum = record.PostKey(5), 11
	right := Sender{Node: 3, Nonce: 7, Sent: 9, Key: key, Sums: sum, Tags: key.Tag(sum), Latest: &LetterRead{Sent: 9, Node: 3}}
	forged := Sender{Node: 3, Nonce: 7, Sums: sum, Tags: 1, Latest: &LetterRead{Sent: 8, Node: 6}}
	got := Merge(&Result{Letters: &Letters{Senders: []Sender{right}}}, &Result{Letters: &Letters{Senders: []Sender{forged}}})
	if got.FirstBad == nil || got.FirstBad.Node != 6 {
		t.Error(got)
	}
}

func TestALetterMayBeOfALogThatTheChecksOverlooked(t *testing.T) {
	h := &host{}
	h.nodes = []*node{{id: 2, host: h}, {id: 3, host: h}}
	h.nodes[0].gapAfter(0, Overlooked, "unseen").Clock = 150
	sender := &Result{Letters: newLetters(nil), Gaps: h.nodes[0].allGaps()}
	sender.Letters.Replayed[3], sender.Letters.Forgotten[3] = 200, h.nodes[1].unseenUntil()
	read := Sender{Node: 3, Nonce: 7, Latest: &LetterRead{Sent: 9, Event: 20, Clock: 100}}
	if got := Merge(&Result{Letters: newLetters([]Sender{read})}, sender); got.Result != Gaps {
		t.Error(got)
	}
}

package backup

import (
	"path/filepath"
	"slices"
	"testing"

	"instep/runtime/data"
)

func TestAnAuditListsOnlyWhatWillNotMendItself(t *testing.T) {
	n := data.PackInt
	var payload []byte
	row := func(content string, place ...string) {
		start := len(payload)
		payload = appendRecord(payload, place[1], pack(pack(place...), content))
		record(payload[start:]).markRow()
	}
	receipt := func(kind, end int64, id string) {
		row(pack(n(end), "", n(1), n(kind), pack("ann", id, "bob", "7"), "", "seal"), "_i", "slot", id+n(kind))
	}
	lock := func(key string, open, queued int64) { row(pack(n(-1), n(open), n(queued), n(9), n(open)), "_l", key) }
	receipt(1, 100, "whole")
	receipt(2, 100, "whole")
	receipt(1, 99, "ended")
	receipt(1, 100, "under way")
	row(pack(n(1), pack("under way", "60", "bob", "7", "", "token")), "v", "ann", "")
	row(n(200), alarmTable, "ann", "forget", "", "", "")
	lock("ann", 2, 1)
	lock("of 0.5.0", 1, 0)
	receipt(1, 100, "forgotten by ann")
	receipt(2, 100, "forgotten by bob")
	receipt(3, 100, "")
	lock("cy", 1, 0)
	payload = appendRecord(appendRecord(payload, "dee", "-40"), "text", "-x")
	message := appendRecord(nil, "bob", pack("transfer.credit", "bob", "", "0", "bob", "9", "", "token", "of 0.5.0"))

	w, err := create(filepath.Join(t.TempDir(), "file"), header{})
	must(t, err)
	defer w.discard()
	start, err := jsonFrame(partFrame, part{})
	must(t, err)
	for _, frame := range [][]byte{start, appendFrame(nil, dataFrame, payload), appendFrame(nil, messageFrame, message)} {
		must(t, w.write(frame))
	}
	must(t, eachRecord(payload, func(record) { w.keys++ }))
	w.time, w.audits = 100, true
	var result Result
	must(t, w.commit(t.Context(), &meter{say: t.Logf}, &result))
	if want := []Flaw{
		{Untraced, "ann", "", "bob", "7"}, {Undebited, "ann", "forgotten by ann", "bob", "7"}, {Uncredited, "ann", "forgotten by bob", "bob", "7"},
		{Kind: Stuck, Key: "cy", Amount: "9"}, {Kind: Negative, Key: "dee", Amount: "-40"},
	}; !slices.Equal(result.Flaws, want) {
		t.Errorf("the audit gives %v %s", result.Flaws, result.Unfit)
	}
}

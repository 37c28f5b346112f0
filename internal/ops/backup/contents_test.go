package backup

import (
	"encoding/binary"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"instep/runtime/data"
)

func pack(words ...string) string {
	var packed []byte
	for _, word := range words {
		packed = append(binary.AppendUvarint(packed, uint64(len(word))), word...)
	}
	return string(packed)
}

// fileWith has the string a, and a row or a message of that key. Its table "t" has the shape "old".
func fileWith(t *testing.T, row, message string) string {
	return shapedFile(t, header{Tables: map[string]string{"t": "old"}}, row, message)
}

func shapedFile(t *testing.T, h header, row, message string) string {
	name := filepath.Join(t.TempDir(), "backup")
	h.Created = time.Now()
	w, err := create(name, h)
	must(t, err)
	w.time = time.Now().UnixMilli()
	defer w.discard()
	s, err := newSpool(t.TempDir())
	must(t, err)
	start, err := jsonFrame(partFrame, part{})
	must(t, err)
	must(t, s.write(start))
	records := appendRecord(nil, "a", "value")
	if s.keys++; row != "" {
		entry := record(appendRecord(nil, "a", row))
		entry.markRow()
		records = append(records, entry...)
		s.keys++
	}
	must(t, s.write(appendFrame(nil, dataFrame, records)))
	must(t, w.add(s))
	must(t, s.file.Close())
	if message != "" {
		must(t, w.write(appendFrame(nil, messageFrame, appendRecord(nil, "a", message))))
	}
	must(t, w.commit(t.Context(), &meter{say: t.Logf}, &Result{}))
	return name
}

func TestAFileThatDoesNotFitIsRefusedBeforeAnyGroupIsClaimed(t *testing.T) {
	machine := &Abilities{Rows: true, Messages: true, AlarmOps: []string{"void"}, MessageOps: []string{"credit"}}
	for want, c := range map[string]struct {
		row, message string
		design       *Abilities
	}{
		"expiries":                       {row: "4000000000000", design: &Abilities{}},
		"messages between groups":        {message: pack("credit", "a"), design: &Abilities{Rows: true}},
		`1 alarm with the op "due"`:      {row: pack(pack(alarmTable, "a", "due"), "1"), design: machine},
		`1 message with the op "tipped"`: {message: pack("tipped", "a"), design: machine},
		`table "t" has the shape old`:    {row: pack(pack("t", "a"), "1"), design: machine},
		"could not be read":              {row: pack(pack("t", "a"), "1")},
	} {
		cluster := newFakeCluster(t)
		cluster.Abilities, cluster.Tables = c.design, map[string]string{"t": "new"}
		if _, err := Restore(t.Context(), fileWith(t, c.row, c.message), cluster.Options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want a refusal with %s, but got %v", want, err)
		}
		cluster.requireServes(t)
	}
}

func TestRecordsThatWouldStopANodeAreDamage(t *testing.T) {
	r := &reader{contents: newContents()}
	for _, message := range []string{"INCRBY a 5", pack("credit"), pack("credit", "b")} {
		if r.takeMessages(appendRecord(nil, "a", message)) == nil {
			t.Errorf("the message %q passed", message)
		}
	}
	alarm := record(appendRecord(nil, "a", pack(pack(alarmTable, "a"), "1")))
	if alarm.markRow(); r.takeRecords(0, alarm) == nil {
		t.Error("an alarm without an op passed")
	}
}

func TestAClusterLearnsTheShapeOfRowsThatItHasNoTableFor(t *testing.T) {
	cluster := newFakeCluster(t)
	var kept map[string]string
	cluster.Abilities = &Abilities{Rows: true}
	cluster.KeepTables = func(shapes map[string]string) error { kept = shapes; return nil }
	leftOver := header{Tables: map[string]string{"t": "old"}, Declared: []string{}}
	_, err := Restore(t.Context(), shapedFile(t, leftOver, pack(pack("t", "a"), "1"), ""), cluster.Options)
	if must(t, err); !maps.Equal(kept, map[string]string{"t": "old"}) {
		t.Errorf("it has learnt %v", kept)
	}
}

// The file's message sets off a chain. Each look at a group lets one more parcel of that run.
func TestARestoreEndsOnceItsMessagesHaveComeToRest(t *testing.T) {
	const chain = 5
	cluster := newFakeCluster(t)
	cluster.Abilities = &Abilities{Messages: true}
	cluster.fakes[0].routes = func() string { return pack() }
	heard := int64(0)
	cluster.fakes[1].routes = func() string {
		heard = min(heard+1, chain)
		return pack(pack("", "", ""), pack("", data.PackInt(min(heard+1, chain)), data.PackInt(heard)))
	}
	result, err := Restore(t.Context(), fileWith(t, "", pack("credit", "a")), cluster.Options)
	must(t, err)
	cluster.with(1, func(*fakeGroup) {
		if heard != chain || result.Unsettled {
			t.Errorf("it ended after %d parcels, with %+v", heard, result)
		}
	})
}

package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample writes a file of two parts, and gives its name.
func sample(t *testing.T) string { return fileOf(t, []string{"a", "b", "c"}, []string{"d"}) }

func fileOf(t *testing.T, parts ...[]string) string {
	name := filepath.Join(t.TempDir(), "backup")
	w, err := create(name, header{Mark: 7})
	must(t, err)
	defer w.discard()
	for group, keys := range parts {
		s, err := newSpool(t.TempDir())
		must(t, err)
		start, err := jsonFrame(partFrame, part{Group: group})
		must(t, err)
		must(t, s.write(start))
		for _, key := range keys {
			must(t, s.write(appendFrame(nil, dataFrame, appendRecord(nil, key, "value"))))
			s.keys++
		}
		must(t, w.add(s))
		must(t, s.file.Close())
	}
	must(t, w.commit(t.Context(), &meter{say: t.Logf}, &Result{}))
	return name
}

func TestThePartsOfAFileAreReadInTurn(t *testing.T) {
	r, err := open(t.Context(), sample(t), &meter{say: t.Logf})
	must(t, err)
	var keys []byte
	must(t, r.eachFrame(func(_ int, payload []byte) error {
		return eachRecord(payload, func(entry record) { keys = append(keys, entry.key()...) })
	}))
	if must(t, r.file.Close()); string(keys) != "adbc" || r.keys != 4 || r.Mark != 7 {
		t.Errorf("it has the %d keys %s, and the mark %d", r.keys, keys, r.Mark)
	}
}

func TestAKeyMayComeTwiceOnlyInOnePart(t *testing.T) {
	r, err := open(t.Context(), fileOf(t, []string{"{a}1", "{a}1"}, []string{"{a}2"}), &meter{say: t.Logf})
	must(t, err)
	must(t, r.file.Close())
	_, err = open(t.Context(), fileOf(t, []string{"a", "b"}, []string{"c"}, []string{"b"}), &meter{say: t.Logf})
	if err == nil || !strings.Contains(err.Error(), `the key "b" in two parts`) {
		t.Error(err)
	}
}

func TestAllDamageIsRefused(t *testing.T) {
	name := sample(t)
	good, err := os.ReadFile(name)
	must(t, err)
	frame := func(key string) []byte { return appendFrame(nil, dataFrame, appendRecord(nil, key, "value")) }
	damaged := [][]byte{
		append(slices.Clone(good), 0),
		bytes.Replace(good, frame("b"), nil, 1),
		bytes.Replace(good, frame("b"), frame("a"), 1),
		bytes.Replace(good, slices.Concat(frame("a"), frame("b")), slices.Concat(frame("b"), frame("a")), 1),
	}
	for at := range good {
		flipped := slices.Clone(good)
		flipped[at] ^= 0x10
		damaged = append(damaged, flipped, good[:at])
	}
	for _, content := range damaged {
		must(t, os.WriteFile(name, content, 0o600))
		if _, err := open(t.Context(), name, &meter{say: func(string, ...any) {}}); err == nil {
			t.Errorf("this passed: %q", content)
		}
	}
}

func TestAnEpochIsAboveEarlierOnes(t *testing.T) {
	now := time.Now()
	source := header{}.epoch(now)
	h := header{Created: now, Mark: source + 1000}
	if behind := h.epoch(now.Add(-time.Hour)); behind < h.Mark+margin {
		t.Errorf("with a clock that is behind, the epoch after %d is %d", h.Mark, behind)
	}
	if first, second := h.epoch(now), h.epoch(now.Add(time.Second)); second < first+1_000_000 {
		t.Errorf("two restores of one file have the epochs %d and %d", first, second)
	}
}

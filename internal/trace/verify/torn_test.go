package verify_test

import (
	"os"
	"path/filepath"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/trace/verify"
)

func TestAKillInALongWriteOfZerosIsNoLoss(t *testing.T) {
	t.Parallel()
	r := simulate(t, "killed")
	in := must(record.List(os.DirFS(r.DataDir(1)))).Read(0)
	defer in.Close()
	for in.Next() {
	}
	change(filepath.Join(r.DataDir(1), record.SegmentName(in.Segment.Number)), func(b []byte) []byte {
		copy(b[in.Offset():], "\x00\x00\x01\x00its  sum\xfeE")
		b[in.Offset()+2048] = 'x'
		return b
	})
	r.expect(verify.Options{Losses: []int{}}, verify.Pass)
	check(os.Remove(r.witness(1)))
	// These are now the files of a power cut in that write. That is a loss, which is reported and needs a fault.
	if got := r.expect(defaults, verify.Pass, "blank sectors"); len(got.LostTails) != 1 || got.LostTails[0].Node != 1 {
		t.Error(got)
	}
	r.expect(verify.Options{Losses: []int{}}, verify.Fail, "no listed fault")
	r.giveReceipt(1, record.Receipt{Log: in.Segment.Log, Place: record.Place{Position: in.Place.Position + 1<<16}, Clock: in.Clock + 1})
	r.expect(defaults, verify.Gaps, "its receipt")
}

func (r *recorded) giveReceipt(host int, receipt record.Receipt) {
	page := make([]byte, 4096)
	receipt.Store(page)
	check(os.MkdirAll(filepath.Dir(r.Receipt(host)), 0o700))
	check(os.WriteFile(r.Receipt(host), page, 0o600))
}

func TestBlankSectorsThatALaterBlockCallsFlushedAreNoPowerCut(t *testing.T) {
	t.Parallel()
	r := simulate(t, "killed")
	files, offsets := r.blocks(1)
	i := len(files) - 100
	change(files[i], func(b []byte) []byte { clear(b[offsets[i]/512*512:][:512]); return b })
	check(os.Remove(r.witness(1)))
	r.expect(defaults, verify.Fail, "shows to have been flushed")
}

// A copy vouches for the instant after its end, and not for what its host flushed much later.
func TestACopyThatWasLiveExcusesNoLaterFlush(t *testing.T) {
	t.Parallel()
	for microseconds, want := range map[uint64]verify.Verdict{1000: verify.Pass, 5e6: verify.Gaps} {
		r := simulate(t, "killed")
		k := keeperOf(r, 1)
		end := k.add(r, 1, whole, mirror.Unavailable).status.End
		r.blank(1, 5)
		check(os.Remove(r.witness(1)))
		log := must(record.List(os.DirFS(r.DataDir(1)))).Segments[0].Log
		r.giveReceipt(1, record.Receipt{Log: log, Place: record.Place{Position: end.Position + 100}, Clock: end.Clock + microseconds})
		if got := r.run(k.beside(r), defaults); got.Result != want || len(got.Gaps)+len(got.LostTails) != 1 {
			t.Errorf("%d µs later: %v", microseconds, got)
		}
	}
}

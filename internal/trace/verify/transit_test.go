package verify_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"instep/internal/trace/verify"
)

// pausedAcrossChecks follows a run to the end of host 1's long pause. The hosts then delete
// the log in which they sent it messages, and it wakes up and reads those.
func pausedAcrossChecks(t *testing.T) *recorded {
	r := simulate(t, "paused-before")
	whole := r.expect(defaults, verify.Pass).Events
	// The second follower has to hand on what it did not see sent.
	for range 2 {
		r.followUntil(r.recording(), verify.Options{}, func(sofar *verify.Result) bool { return sofar.Events+sofar.CheckedBefore == whole })
		r.trim(0)
	}
	first := r.files(0, "*.log")[0]
	later := simulate(t, "paused-after")
	// A host keeps the checkpoints that its checker needs. The simulated one had no checker.
	for _, name := range r.files(0, "*.checkpoint") {
		check(os.Rename(name, filepath.Join(later.DataDir(0), filepath.Base(name))))
	}
	r.become(later)
	for _, name := range r.files(0, "*.log") {
		if name < first {
			check(os.Remove(name))
		}
	}
	return r
}

func TestAMessageMayBeReadLongAfterItsSendingWasChecked(t *testing.T) {
	t.Parallel()
	r := pausedAcrossChecks(t)
	r.expect(defaults, verify.Pass)
	r.expect(following, verify.Pass)
}

func TestAMarkVouchesOnlyForTheMessagesThatWereSent(t *testing.T) {
	t.Parallel()
	r := pausedAcrossChecks(t)
	name := filepath.Join(r.Dir, "checked.json")
	other := regexp.MustCompile(`"digests":"........`).ReplaceAll(must(os.ReadFile(name)), []byte(`"digests":"AAAAAAAA`))
	if !json.Valid(other) {
		t.Fatal("the marks have been broken")
	}
	check(os.WriteFile(name, other, 0o600))
	for _, opts := range []verify.Options{defaults, following} {
		if bad := r.expect(opts, verify.Fail, "it is not what that node sent").FirstBad; bad.Node != 1 {
			t.Error(bad)
		}
	}
	// A mark of another version says nothing about the message.
	check(os.WriteFile(name, regexp.MustCompile(`,"version":"[^"]*"`).ReplaceAll(other, nil), 0o600))
	r.expect(defaults, verify.Gaps, "before all their messages had been compared")
	// A follower puts that gap in its marks. It goes when a check has the sendings.
	r.expect(following, verify.Gaps, "before all their messages had been compared")
	r.become(simulate(t, "paused-after"))
	r.expect(defaults, verify.Pass)
}

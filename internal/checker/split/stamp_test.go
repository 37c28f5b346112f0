package split

import "testing"

// The branch that `never` leaves out has an early send that no check of splits reaches.
func TestAStampDoesNotOutliveASetting(t *testing.T) {
	without := variant(t, "testdata/never")
	if err := Gate(t.Context(), without, small); err != nil {
		t.Fatal(err)
	}
	commented := variant(t, without.Dir, edit{"unsafe, and", "not safe,\n  \\* and"})
	quiet := small
	quiet.Progress = func(line string) { t.Errorf("after a comment was changed: %s", line) }
	if err := Gate(t.Context(), commented, quiet); err != nil {
		t.Error(err)
	}
	if Gate(t.Context(), variant(t, without.Dir, edit{`never = ["Fast"]`, ""}), small) == nil {
		t.Error("the stamp vouches for a branch that was not judged")
	}
}

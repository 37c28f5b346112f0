package lever

import (
	"path/filepath"
	"testing"
)

func TestListedLeversFollowTheBoardAndOthersKeepTheirDefaults(t *testing.T) {
	file := filepath.Join(t.TempDir(), "board")
	board, err := Create(file, []string{"listed", "misspelt"})
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(Env, file)
	listed := New("listed", true)
	if listed.On() || !New("list", true).On() || New("other", false).On() {
		t.Error("a lever began in the wrong state")
	}
	handle, _ := board.Find("listed")
	handle.Set(true)
	if !listed.On() {
		t.Error("the lever did not follow the board")
	}
	if misspelt, _ := board.Find("misspelt"); misspelt.Declared() || !handle.Declared() {
		t.Error("the board does not show which levers were declared")
	}
}

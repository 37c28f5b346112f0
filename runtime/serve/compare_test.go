package serve

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

func TestAHostKeepsAStrictnessThatItsMachineCannotSave(t *testing.T) {
	p := contactByName(t).comparison
	earlier := p.machine.Binary() // it knows no setting
	if err := errors.Join(os.MkdirAll(filepath.Dir(earlier), 0o700), os.Symlink("/bin/false", earlier)); err != nil {
		t.Fatal(err)
	}
	for number, value := range []string{"false", "libraries"} {
		word := deploy.Wanted{"strict_writes": {Number: number + 1, Value: value}}
		if err := p.hear(1, admin.Offer{Roster: p.machine.Roster(), Wanted: word}); err != nil {
			t.Fatal(err)
		} else if saved, used := p.machine.Current().Strictness(), p.settings().Strictness(); saved != "false" || used != value {
			t.Errorf("after word of %s, it has saved %s and uses %s", value, saved, used)
		}
	}
}

package build

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/model/project"
)

func TestTheLibrarysStampLapsesWithTheLibraryAlone(t *testing.T) {
	t.Parallel()
	keyOf := func(design, file, old, now string) string {
		dir := t.TempDir()
		if err := project.Copy("../../../designs/"+design, dir); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(filepath.Join(dir, file))
		if !bytes.Contains(text, []byte(old)) {
			t.Fatalf("%s lacks %q", file, old)
		} else if err := os.WriteFile(filepath.Join(dir, file), bytes.Replace(text, []byte(old), []byte(now), 1), 0o600); err != nil {
			t.Fatal(err)
		}
		p, err := project.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		// A build has used up the machine's own waivers by then.
		own, _ := os.ReadFile(filepath.Join("../../../designs", design, project.FileName)) // it has just been copied
		p.Waivers = slices.DeleteFunc(p.Waivers, func(w project.Waiver) bool { return design != "replication" && bytes.Contains(own, []byte(w.Name)) })
		key, err := libraryKey(Options{Project: libraryOf(p)})
		if err != nil {
			t.Fatal(err)
		}
		return key
	}
	shipped := keyOf("replication", "Group.tla", "", "")
	for _, test := range []struct {
		design, file, old, now string
		holds                  bool
	}{
		{"kv", "Commands.tla", "fewer keys", "less", true},
		{"bank", "instep.toml", "TRANSFER", "PAY", true},
		{"bank", "Intake.tla", "MostGetsAhead == 24", "MostGetsAhead == 25", false},
		{"bank", "Schedules.tla", "RivalMenu(c, i) == IF i = 1", "RivalMenu(c, i) == IF i = 2", false},
		{"bank", "Sample+Commands.tla", "unknown command", "what", false},
		{"bank", "walk3.cfg", "Replicas = 3", "Replicas = 4", false},
		{"bank", "tour-lone.cfg", "Replicas = 1", "Replicas = 2", false},
		{"bank", "instep.toml", `Tags = "10000"`, `Tags = "1000"`, false},
		{"bank", "instep.toml", "walks = 400", "walks = 401", false},
		{"bank", "instep.toml", "reviewed #", "reviewed #0", false},
	} {
		if (keyOf(test.design, test.file, test.old, test.now) == shipped) != test.holds {
			t.Errorf("%+v is wrong", test)
		}
	}
}

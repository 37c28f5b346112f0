package storesim_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/selftest/storeplant"
)

// fault replaces a text that occurs once in a file of the runtime.
type fault struct{ file, old, new string }

// write makes a copy of the file with the fault, and gives its path.
func (f fault) write(t *testing.T, root string) string {
	source, err := os.ReadFile(filepath.Join(root, f.file))
	must(t, err)
	if count := strings.Count(string(source), f.old); count != 1 {
		t.Fatalf("%q occurs %d times in %s", f.old, count, f.file)
	}
	path := filepath.Join(t.TempDir(), filepath.Base(f.file))
	must(t, os.WriteFile(path, []byte(strings.Replace(string(source), f.old, f.new, 1)), 0o600))
	return path
}

// The design's checks cannot see a mistake in the runtime's fence. The trace checker must, even where no client does.
func TestWrongFencesAreCaught(t *testing.T) {
	t.Parallel()
	const host, link = "internal/engine/host/fence.go", "internal/engine/network/link/"
	for name, faults := range map[string][]fault{
		"an answer from before the read": {{host, "w.Answered >= l.arrived", "w.Answered > 0"}},
		"a node that shows nothing":      {{host, "w.Shows != value", "w.Shows != value && w.Shows != 0"}},
		"a value before its flush":       {{"runtime/node/fence.go", "n.published.flush > n.done", "false"}},
		"a value of an earlier boot": {
			{link + "mesh.go", "type peer struct {", "type peer struct { last *exchange"},
			{link + "conn.go", "p.conn = c\n", "p.conn = c; if p.last != nil { c.exchange.shown = p.last.shown }; p.last = c.exchange\n"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const chunk, most = 16, 1000
			binary := compileWith(t, small, 3, storeplant.Plant{}, faults...)
			for first := 1; first < most; first += chunk {
				if said, _ := simulate(t, binary, first, chunk); strings.Contains(said, "its fence has seen") {
					t.Log("caught by", failedSeed.FindString(said))
					return
				}
			}
			t.Fatal("not caught")
		})
	}
}

package e2e

import (
	"path/filepath"
	"testing"
)

// Couriers are numbered from the largest id. By one more, each gets the id that its neighbour had.
func TestLettersOutlastAChangeOfTheCouriersIDs(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/audited")
	c := up(t, dir)
	c.awaitShown("sent", "20")
	edit(t, filepath.Join(dir, "audited.tla"), "Auditor = 10", "Auditor = 11")
	edit(t, filepath.Join(dir, "instep.toml"), `"1h"`, `"1ms"`)
	instep(t, 3, "upgrade", dir, "--dir", c.Dir, "--unchecked")
	instep(t, 0, "upgrade", dir, "--dir", c.Dir, "--stop")
	c.awaitShown("got", "20")
	c.awaitShown("skips", "0")
	c.verify("--invariant", "InOrder")
}

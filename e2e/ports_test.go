package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestARequestDoesJustWhatItsClientsTextAllows(t *testing.T) {
	t.Parallel()
	for name, lines := range map[string][]string{
		"holds":   {`{"branch":1,"name":"x"} -> ["x"]`, `{"branch":2,"old":"\"x\""} -> refused: old is not among`, `{"branch":2,"old":"x"} -> []`},
		"payer":   {`{"branch":1,"id":1,"amount":2} -> null`, `{"branch":1,"id":1,"amount":1} -> refused: the condition`},
		"orders":  {"1 -> 1", "1 -> refused: the condition", "2 -> 2"},
		"parcels": {`{"label":"ask","label2":"red","n":2} -> 2`},
		"batch":   {"[1,2] -> 2", "[1,101] -> refused: items is not among", `"a" -> refused: items is not among`, "7 -> refused: items is not among", "[5] -> 1"},
		"wire":    {"5000 -> 5000", "100000001 -> refused: amount is not among", "100000000 -> 100005000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, design(t, filepath.Join("testdata/ports", name)))
			c.converse(0, lines...)
			c.verify()
		})
	}
}

func TestAClientThatWasDoneIsServedOnceItHasRounds(t *testing.T) {
	t.Parallel()
	dir := withClients(t, "adder")
	c := up(t, dir)
	c.converse(0, "1 -> 1", "1 -> refused: Client is done")
	instep(t, 0, "down", "--dir", c.Dir)
	edit(t, filepath.Join(dir, "instep.toml"), moreRounds, "rounds = 2")
	instep(t, 0, "up", dir, "--dir", c.Dir)
	c.converse(0, "2 -> 3", "1 -> 4")
	c.verify()
}

func TestAnAssertionAboutAllMessagesIsNotCompiledUnderTry(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/ports/credit"))
	c.awaitShown("credited", "1")
	c.verify("--invariant", "Credited")
}

func TestAFlagThatIsSetFromAShareIsNotJudged(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/ports/pay"))
	c.converse(0, `{"order":1,"w":1} -> 1`, `{"order":1,"w":2} -> 1`)
	c.verify()
	instep(t, 1, "verify", "--dir", c.Dir, "--invariant", "Disjoint")
	if _, said := instep(t, 2, "verify", "--dir", c.Dir, "--invariant", "NoDoubleCapture"); !strings.Contains(said, "its own share") {
		t.Errorf("verify said %s", said)
	}
}

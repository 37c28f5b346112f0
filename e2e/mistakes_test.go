package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// carelessMachine has mistakes that show only on some requests.
func carelessMachine(t *testing.T) string {
	dir := t.TempDir()
	settings := "extends = 'replication'\nroot = 'careless.tla'\n"
	for _, op := range []string{"give", "note", "peek", "sum"} {
		settings += "[[resource.clients.command]]\nsyntax = '" + strings.ToUpper(op) + " key:key word...'\n" +
			`request = '[op |-> "` + op + `", key |-> key, args |-> word]'` + "\n"
	}
	for name, text := range map[string]string{"instep.toml": settings + "reads = true\n", "careless.tla": "---- MODULE careless ----\nEXTENDS Replica\n====\n",
		"Commands.tla": `---- MODULE Commands ----
EXTENDS StateMachine
Sums == INSTANCE Table WITH Name <- "s", Key <- STRING, Row <- Int
Notes == INSTANCE Table WITH Name <- "n", Key <- STRING \X STRING, Row <- [words: Int]
Sum(s, k) == IF Sums!Has(s, k) THEN Sums!Get(s, k) ELSE 0
Step(s, c) == CASE c.op = "give"   -> Does(Ok, <<Send(Cmd("credit", c.args))>>)
                [] c.op = "credit" -> Does(Ok, <<Sums!Put(c.key, Sum(s, c.key) + ToInt(c.args[1]))>>)
                [] c.op = "note"   -> Does(Ok, <<Notes!Put(<<c.key>> \o c.args, [words |-> Words(c)])>>)
                [] c.op = "peek"   -> Does(Number(Cardinality(Keys(c) \cap DOMAIN s.strings)), <<>>)
MessageOps == {"credit"}
IsRead(c) == c.op = "sum"
Query(s, c) == Number(Sum(s, c.key))
Examples == {Cmd("give", <<"ann", "bob", "1">>)}
====`} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return dir
}

// awaitFailures waits until the nodes together show so many failed messages.
func (c *cluster) awaitFailures(want float64) {
	c.t.Helper()
	eventually(c.t, "status counted the failed messages", func() bool {
		var s struct {
			Nodes []struct{ Vars map[string]any }
		}
		out, _ := instep(c.t, 0, "status", "--json", "--dir", c.Dir)
		must(c.t, json.Unmarshal(out, &s))
		var sum float64
		for _, n := range s.Nodes {
			count, _ := n.Vars["failures"].(float64)
			sum += count
		}
		return sum == want
	})
}

func TestNodesHideNoMistakeOfAMachine(t *testing.T) {
	t.Parallel()
	machine, flags := carelessMachine(t), []string{"--unchecked", "--replicas", "1"}
	c := up(t, machine, append(flags, "--groups", "2")...)
	db := c.patientClient()
	for _, fitting := range [][]any{{"note", "k", "a"}, {"peek", "k", "{k}a"}} {
		insist(t, db, func() error { return db.Do(t.Context(), fitting...).Err() })
	}
	for _, faulty := range [][]any{{"note", "k", "a", "b"}, {"peek", "k", "a"}} {
		if err := db.Do(t.Context(), faulty...).Err(); err == nil || !strings.Contains(err.Error(), "fails on this request") {
			t.Errorf("%v gave %v", faulty, err)
		}
	}
	// No client can name such a key, but a machine can store a row under it.
	long := "{bob}" + strings.Repeat("x", 20_000)
	for _, gift := range [][2]string{{long, "5"}, {"bob", "9223372036854775807"}, {"bob", "1"}} {
		must(t, db.Do(t.Context(), "give", "k", gift[0], gift[1]).Err())
	}
	c.awaitFailures(1)
	file := filepath.Join(t.TempDir(), "backup")
	saved := transfer(t, "backup", "--dir", c.Dir, "-o", file)
	c.verify()
	instep(t, 0, "up", "--dir", c.Dir)
	c.awaitFailures(1)

	restored := up(t, machine, flags...)
	if keys := transfer(t, "restore", file, "--dir", restored.Dir); keys != saved || saved != 4 {
		t.Errorf("%d rows were saved, and %d restored", saved, keys)
	}
	restored.awaitFailures(1)
}

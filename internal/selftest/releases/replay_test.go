package releases

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/front/value"
)

// These tests run one log through two versions, at the level that both know. Replicas would differ where the results do.

const greatest = "9223372036854775807"

// logOf draws commands from some patterns. A word such as a|b stands for either.
func logOf(patterns ...string) string {
	random := rand.New(rand.NewPCG(1, 2))
	commands := make([]string, 400)
	for i := range commands {
		words := strings.Fields(patterns[random.IntN(len(patterns))])
		for j, word := range words {
			choices := strings.Split(word, "|")
			words[j] = fmt.Sprintf("%q", choices[random.IntN(len(choices))])
		}
		commands[i] = fmt.Sprintf("Design!Cmd(%s, <<%s>>)", words[0], strings.Join(words[1:], ", "))
	}
	return "<<" + strings.Join(commands, ", ") + ">>"
}

const keys, amounts = " {a}1|{a}2|b|c ", " 1|2|7|1000|" + greatest + " "

var (
	bankLog = logOf("open"+keys+"0|50|"+greatest, "transfer"+keys+keys+amounts, "transfer"+keys+keys+amounts, "balance|held"+keys,
		"hold"+keys+keys+amounts+"x|y 1|3", "capture|void"+keys+"x|y")
	storeLog = logOf("set|append"+keys+"5|900|x", "incrby|decrby"+keys+amounts, "del|getdel|persist|get|pttl"+keys, "psetex"+keys+"300|2000 40",
		"pexpire"+keys+"1|900", "transfer"+keys+"|i|j|k 1|9"+keys+amounts, "transfer"+keys+"|l|m 1|9"+keys+"1|2",
		"once {a}1 i|j|k 1|9 incrby {a}1|{a}2"+amounts, "outcome"+keys+"i|j|k")
)

// replay gives each command's reply, with the data behind it. After every second one a message arrives, and time passes after each.
func replay(t *testing.T, v mixed.Version, level int64, log string) []value.Value {
	const run = `LET RECURSIVE RunLog(_, _)
		RunLog(before, rest) ==
			IF rest = <<>> THEN <<>>
			ELSE LET did == Performed(before, Head(rest))
			         heard == IF Len(rest) %% 2 = 0 /\ UnderWay(did.state) # <<>> THEN Delivered(did.state, 1).state ELSE did.state
			     IN <<<<Head(rest), did.reply, heard.strings, heard.rows>>>> \o RunLog(Elapsed(heard, heard.now + 150, 100), Tail(rest))
		IN RunLog(StateLacking(<<>>, <<>>, 1800000000000, Lacking(%d)), %s)`
	results, err := build.Evaluate(build.Options{Project: v.Project}, fmt.Sprintf(run, level, log))
	must(t, err)
	return results.Items()
}

// difference describes the first result in which two versions differ, or gives "".
func difference(t *testing.T, old, next mixed.Version, log string) string {
	level := min(old.Schema.Level, next.Schema.Level)
	before, after := replay(t, old, level, log), replay(t, next, level, log)
	for i := range before {
		if before[i].Digest() != after[i].Digest() {
			return fmt.Sprintf("entry %d gives\n%s\nin place of\n%s", i+1, after[i], before[i])
		}
	}
	return ""
}

func TestAChangeWithoutEditsComputesTheSame(t *testing.T) {
	t.Parallel()
	old := store(t, bank)
	const refusal, same = ` /\ amount > 5 -> Fails("ERR too much") [] from = to `, "[] from = to "
	for name, change := range map[string]struct {
		pairs  []string
		isEdit bool
	}{
		"behind its level": {pairs: []string{same, `[] Since(s, "cap")` + refusal, "\nIsRead", "\nNewCommands == <<\"cap\">>\nIsRead"}},
		"behind a test that is always true": {isEdit: true, pairs: []string{
			same, `[] Since(MachineState(s.strings, s.rows, s.now), "cap")` + refusal, "\nIsRead", "\nNewCommands == <<\"cap\">>\nIsRead",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(bank)))
			machine := filepath.Join(dir, "Commands.tla")
			text, err := os.ReadFile(machine)
			must(t, err)
			must(t, os.WriteFile(machine, []byte(strings.NewReplacer(change.pairs...).Replace(string(text))), 0o600))
			next := store(t, dir)
			edits, err := mixed.Edits(old, next)
			must(t, err)
			if differs := difference(t, old, next, bankLog); (len(edits) > 0) != change.isEdit || (differs != "") != change.isEdit {
				t.Errorf("the edits are %v, and the log shows: %s", edits, differs)
			}
		})
	}
}

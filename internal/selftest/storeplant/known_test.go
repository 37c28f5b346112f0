package storeplant

import (
	"errors"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

// resumes reports whether a snapshot goes on past an entry of added commands, one for each of the keys, whose values have 1 MiB.
// The keys are a TLA+ sequence.
func resumes(t *testing.T, keys string) bool {
	p, err := project.Open(store)
	must(t, err)
	loaded, err := lower.Open(p.Production(nil))
	must(t, err)
	e, err := loaded.Expr("the test", `LET keys == `+keys+`
		    cmds == [i \in DOMAIN keys |-> Request("append", <<keys[i], "x">>)]
		    t == [k \in {keys[i] : i \in DOMAIN keys} |-> Padding(20)]
		    c == [term |-> 1, at |-> 0, i |-> 1, n |-> 20]
		IN Resume(c, 1, LogAppend(NewLog(0), Entry(1, cmds, 100 * Len(cmds))), t, 1) = c`)
	must(t, err)
	holds, err := eval.New(loaded.Design).Machine().Const(e)
	must(t, err)
	return holds == value.True
}

// A piece of a snapshot carries a changed value once. An entry that is costed above a message starts the snapshot again.
func TestAnEntryCostsEachChangedValueOnce(t *testing.T) {
	if !resumes(t, `[i \in 1..200 |-> "k"]`) {
		t.Error("200 commands on one value start the snapshot again")
	}
}

func TestASnapshotPassesAnEntryThatLeavesMoreThanAMessage(t *testing.T) {
	var wrong error
	if !resumes(t, `[i \in 1..17 |-> ToString(i)]`) {
		wrong = errors.New("an entry on 17 values of 1 MiB starts the snapshot again")
	}
	known.Issue(t, "an-added-command-stalls-a-snapshot", wrong)
}

package storeplant

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

func stockStore(t *testing.T) *project.Project {
	p, err := project.Open("../../../designs/kv")
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// A piece of a snapshot carries a changed value once. An entry that is costed above a message starts the snapshot again.
func TestAnEntryCostsEachChangedValueOnce(t *testing.T) {
	loaded, err := lower.Open(stockStore(t).Production(nil))
	if err != nil {
		t.Fatal(err)
	}
	cost := func(commands int) int64 {
		e, err := loaded.Expr("the test", fmt.Sprintf(`LET c == [op |-> "append", key |-> "k", args |-> <<"x">>, id |-> "", ticket |-> 0]
			IN BytesChanged([k \in {"k"} |-> "a value"], [cmd |-> c, more |-> [i \in 1..%d - 1 |-> c]], 1, %[1]d)`, commands))
		if err != nil {
			t.Fatal(err)
		}
		bytes, err := eval.New(loaded.Design).Machine().Const(e)
		if err != nil {
			t.Fatal(err)
		}
		return bytes.Int()
	}
	var wrong error
	if one, many := cost(1), cost(200); many != one {
		wrong = fmt.Errorf("200 commands on one value cost %d bytes, and one costs %d", many, one)
	}
	known.Issue(t, "an-added-command-stalls-a-snapshot", wrong)
}

func TestTheStoresSplitsAreJudgedOnAllItsBranches(t *testing.T) {
	var wrong error
	if slices.ContainsFunc(stockStore(t).Waivers, func(w project.Waiver) bool { return w.Name == "splits: all branches" }) {
		wrong = errors.New("the store waives the branches that its comparisons do not run")
	}
	known.Issue(t, "split-passes-a-branch-that-it-never-ran", wrong)
}

package machines

import (
	"errors"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

// build refuses each of these mistakes if one of its runs shows it. These tests are about what a node does if none has.

// unlessNodesHave gives an error unless a formula holds in the design as it is compiled. It may use Ran(op, words), on an empty state.
func unlessNodesHave(p *project.Project, formula, otherwise string) error {
	loaded := must(lower.Open(p.Production(nil)))
	e := must(loaded.Expr("the formula", "LET Ran(op, words) == Stepped(MachineState(<<>>, <<>>, 0), Design!Cmd(op, words)) IN "+formula))
	if must(eval.New(loaded.Design).Machine().Const(e)) == value.True {
		return nil
	}
	return errors.New(otherwise)
}

func TestANodeCutsNoKeyToItsShape(t *testing.T) {
	t.Parallel()
	wrong := unlessNodesHave(planted(t, "holds"), `Ran("hold", <<"k", "shop", "x", "1">>).effects = <<>>`, "it stores the row under a part of its key")
	known.Issue(t, "a-key-longer-than-its-shape-overwrites-another-row", wrong)
}

func TestANodeReadsNoStringOfAnotherSlot(t *testing.T) {
	t.Parallel()
	wrong := unlessNodesHave(opening(t, `HasString(s, "closed")`), `Ran("open", <<"ann", "0">>).reply = Failed`, "it takes the string for absent")
	known.Issue(t, "a-string-of-another-slot-reads-as-absent", wrong)
}

func TestAMessageThatFailsLeavesATrace(t *testing.T) {
	t.Parallel()
	wrong := unlessNodesHave(planted(t, "netting"), `Ran("credit", <<"cy", "ann", "2">>).effects # <<>>`, "it has only a reply, which nobody gets")
	known.Issue(t, "a-message-that-writes-in-another-slot-passes-the-gate", wrong)
}

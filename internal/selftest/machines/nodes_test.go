package machines

import (
	"testing"

	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
)

// build refuses each of these mistakes if one of its runs shows it. These tests are about what a node does if none has.

// requireOfNodes requires that formulas hold in the design as it is compiled. Ran(op, words) runs a command on an empty state,
// and RanOld does so beside a replica of release 0.5.0.
func requireOfNodes(t *testing.T, p *project.Project, formulas ...string) {
	t.Helper()
	loaded := must(lower.Open(p.Production(nil)))
	for _, formula := range formulas {
		e := must(loaded.Expr("the formula", `LET new == MachineState(<<>>, <<>>, 0)
			old == StateLacking(<<>>, <<>>, 0, Lacking(SessionLevel))
			Ran(op, words) == Stepped(new, Design!Cmd(op, words))
			RanOld(op, words) == Stepped(old, Design!Cmd(op, words)) IN `+formula))
		if got, err := eval.New(loaded.Design).Machine().Const(e); err != nil || got != value.True {
			t.Errorf("it is not true that %s: %v", formula, err)
		}
	}
}

func TestANodeCutsNoValueToItsShape(t *testing.T) {
	t.Parallel()
	const hold = `("hold", <<"k", "shop", "x", "1">>)`
	wide := []string{"Key <- STRING", `Key <- STRING \X STRING`}
	for name, edits := range map[string][]string{
		"a key":            nil,
		"a key of words":   {"<<c.key, c.args[1], c.args[2]>>", `<<c.key>> \o c.args`},
		"a row":            append(wide, "[amount |->", "[fee |-> 1, amount |->"),
		"an item of a row": append(wide, "[amount: Int]", `[amount: Seq(Int \X Int)]`, "ToInt(c.args[3])", "<<<<1, 2>>, <<1, 2, 3>>>>"),
		"a string":         {"Holds!Put(HoldOf(c), [amount |-> ToInt(c.args[3])])", `Store(c.key, Encode(c.args, STRING \X STRING))`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireOfNodes(t, planted(t, "holds", edits...), "Ran"+hold+" = Does(Failed, <<>>)", "RanOld"+hold+".reply = Ok")
		})
	}
	requireOfNodes(t, planted(t, "holds"), `Queried(new, Design!Cmd("held", <<"k", "shop", "x">>)) = Failed`)
	requireOfNodes(t, planted(t, "holds", wide...), "Ran"+hold+".reply = Ok")
}

func TestANodeReadsNoStringOfAnotherSlot(t *testing.T) {
	t.Parallel()
	const definitions = `LET key == c.args[1]
		In(k, f) == k \in DOMAIN f
		Twice(F(_), x) == F(x) /\ F(x)
		RECURSIVE Even(_, _, _), Odd(_, _, _)
		Even(f, k, n) == IF n = 0 THEN k \in DOMAIN f ELSE Odd(f, k, n - 1)
		Odd(f, k, n) == Even(f, k, n - 1) IN `
	for condition, reads := range map[string]bool{
		`HasString(s, key)`:                                   true,
		`LookupString(s, key) # Null`:                         true,
		`~(key \notin DOMAIN s.strings)`:                      true,
		`In(key, s.strings) \/ In(key, [a |-> 1])`:            true,
		`In(key, Remove(("x" :> "1") @@ s.strings, "y"))`:     true,
		`In(key, [s EXCEPT !.now = 1].strings)`:               true,
		`In(key, <<[t |-> s.strings], 2>>[1].t)`:              true,
		`LET keys == DOMAIN s.strings IN key \in keys`:        true,
		`key \in {k \in DOMAIN s.strings : HasString(s, k)}`:  true,
		`\E f \in {s.strings} : In(key, f)`:                   true,
		`Twice(LAMBDA f : In(key, f), s.strings)`:             true,
		`Even(s.strings, key, 4)`:                             true,
		`{key} \subseteq DOMAIN s.strings`:                    true,
		`DOMAIN s.strings \cap {key} # {}`:                    true,
		`{key} \ DOMAIN s.strings = {}`:                       true,
		`In(c.key, s.strings) \/ In(key, [a |-> 1])`:          false,
		`In(key, [strings |-> [a |-> 1]].strings)`:            false,
		`In(key, <<s.strings, [a |-> 1]>>[2])`:                false,
		`\E k \in DOMAIN s.strings : ~HasString(s, k \o "x")`: false,
	} {
		t.Run(condition, func(t *testing.T) {
			t.Parallel()
			p := planted(t, "holds", "Does(Ok, <<Holds!Put(HoldOf(c), [amount |-> ToInt(c.args[3])])>>)", "Does(IF "+definitions+condition+" THEN Null ELSE Ok, <<>>)")
			abroad := map[bool]string{true: "Failed", false: "Ok"}[reads]
			requireOfNodes(t, p, `Ran("hold", <<"k", "far away">>).reply = `+abroad, `Ran("hold", <<"k", "{k}near">>).reply = Ok`, `RanOld("hold", <<"k", "far away">>).reply = Ok`)
		})
	}
}

func TestAMessageOrAnAlarmThatFailsIsKept(t *testing.T) {
	t.Parallel()
	const message = `Pack(<<"credit", "cy", "ann", "2">>)`
	requireOfNodes(t, planted(t, "netting"),
		`LET once == Arrived(new, `+message+`)
			twice == Arrived([new EXCEPT !.rows = once[1].key :> once[1].value], `+message+`)
		IN /\ Len(once) = 1 /\ TableOf(once[1].key) = FailureTable /\ ClusterSlot(Owner(once[1].key)) = ClusterSlot("cy")
		   /\ twice = <<Putting("rows", once[1].key, Pack(<<PackInt(2), `+message+`>>))>>`,
		`Arrived(old, `+message+`) = <<>>`,
		`LET effects == Arrived(new, Pack(<<"credit", "cy", "{cy}ann", "2">>)) IN Len(effects) = 2 /\ FailuresAmong({effects[1].key, effects[2].key}) = {}`,
		`TableOf(Rung(new, AlarmPlace(Design!Cmd("a removed op", <<"k">>)), 0)[2].key) = FailureTable`)
	requireOfNodes(t, planted(t, "orders"), `TableOf(Rung(new, AlarmPlace(Design!Cmd("fund", <<"k", "no number">>)), 0)[2].key) = FailureTable`)
}

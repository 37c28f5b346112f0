package promise_test

import (
	"fmt"
	"testing"

	"instep/internal/model/project"
)

func TestAMacroThatLacksADeliveryOfTheRealLinkIsAHole(t *testing.T) {
	const (
		lacks, lossy = "delivery", `kind = "link"`
		takeAny      = `with (i \in DOMAIN $variable, m = $variable[i]) {
			$variable := SubSeq($variable, 1, i - 1) \o SubSeq($variable, i + 1, Len($variable)); yield m; }`
		counted     = `x = [n \in 1..2 |-> [q |-> <<>>, n |-> 0]]`
		takeCounted = `await $variable.q # <<>>; with (m = Head($variable.q)) { $variable.q := Tail($variable.q); yield m; }`
	)
	overflow := func(size string) string {
		return `yield IF Len($variable) >= ` + size + ` THEN $variable ELSE Append($variable, $value);`
	}
	for name, g := range map[string]gated{
		"a stack":                                      {write: `yield <<$value>> \o $variable;`, want: lacks},
		"a second that is changed":                     {write: `yield IF Len($variable) = 1 THEN Append($variable, Head($variable)) ELSE Append($variable, $value);`, want: lacks},
		"a queue that overflows":                       {write: overflow("2"), want: lacks},
		"a long queue that overflows":                  {write: overflow("50 * Size"), want: lacks},
		"a queue too long to try":                      {write: overflow("5000"), want: "untried macro"},
		"a lossy queue that only loses what overflows": {settings: lossy, read: takeAny, write: overflow("2"), want: lacks},
		"a repeat that cannot be avoided":              {write: `yield $variable \o <<$value, $value>>;`, want: lacks},
		"a read that drops the rest":                   {read: `await $variable # <<>>; with (m = Head($variable)) { $variable := <<>>; yield m; }`, want: lacks + ", equal messages"},
		"a read that stops at three":                   {read: `await Len($variable) # 3; ` + fmt.Sprintf(take, "m"), want: lacks},
		"every thirtieth is dropped": {
			declare: counted, read: takeCounted, want: lacks,
			write: `yield [q |-> IF $variable.n = 29 THEN $variable.q ELSE Append($variable.q, $value), n |-> ($variable.n + 1) % 30];`,
		},
		"a stack in one check": {write: `yield IF Size = 3 THEN <<$value>> \o $variable ELSE Append($variable, $value);`, otherConfig: "CONSTANT Size = 3", want: lacks},
		"a drop that another variable decides": {
			declare: `up = FALSE, x = ` + boxes, write: `if ($variable # <<>> /\ ~up) { yield $variable; } else { ` + keep + ` }`, want: "untried macro",
		},

		"one slot":                      {write: `await $variable = <<>>; ` + keep},
		"a large bound":                 {write: `await Len($variable) < 5000; ` + keep},
		"a budget":                      {declare: counted, read: takeCounted, write: `await $variable.n < 3; yield [q |-> Append($variable.q, $value), n |-> $variable.n + 1];`},
		"a stack that is read anywhere": {write: `yield <<$value>> \o $variable;`, read: takeAny},
		"a write that goes anywhere":    {write: `with (i \in 0..Len($variable)) { yield SubSeq($variable, 1, i) \o <<$value>> \o SubSeq($variable, i + 1, Len($variable)); }`},
		"losses and repeats": {
			settings: lossy, read: takeAny, write: `either { yield $variable; } or { yield $variable \o <<$value, $value>>; } or { ` + keep + ` }`,
		},
		"a lossy queue with a bound":       {settings: lossy, read: takeAny, write: `either { await Len($variable) < Size; ` + keep + ` } or { yield $variable; }`},
		"a lossy queue with a large bound": {settings: lossy, read: takeAny, write: `either { await Len($variable) < 5000; ` + keep + ` } or { yield $variable; }`},
	} {
		t.Run(name, func(t *testing.T) {
			if got := g.holes(t); got != g.want {
				t.Errorf("the holes are %q, and not %q", got, g.want)
			}
		})
	}
}

func TestAMacroMustKeepToItsMailbox(t *testing.T) {
	const effect = "side effect"
	for name, g := range map[string]gated{
		"an edit of another":  {write: `x[1] := <<>>; ` + keep, want: effect},
		"a look at another":   {write: `yield IF x[1] = <<>> THEN Append($variable, $value) ELSE $variable;`, want: effect},
		"a bound on them all": {write: `await Len(x[1]) + Len(x[2]) < 3; ` + keep},
		"a length that empties it": {
			settings: "kind = \"reliable-link\"\nviews = { Own = \"LinkLength\" }", step: `got := x[self]`, read: `$variable := <<>>; yield 0;`, want: effect,
		},
	} {
		t.Run(name, func(t *testing.T) {
			if got := g.holes(t); got != g.want {
				t.Errorf("the holes are %q, and not %q", got, g.want)
			}
		})
	}
}

func TestAMacroThatEditsAnotherLinkIsAHole(t *testing.T) {
	holes := holesOfX(t, map[string]string{
		"M.tla": `---- MODULE M ----
EXTENDS Integers, Sequences, Instep
(* --mpcal M {
    mapping macro Recall {
        read { await $variable # <<>>; with (m = Head($variable)) { $variable := Tail($variable); yield m; } }
        write { orders := Links(1..2); yield Append($variable, $value); }
    }
    archetype Node(ref o[_], ref x[_]) variables got = 0, me = self;
    { act: if (self = 1) { o[2] := -5; x[2] := 1; } else { either { got := o[self]; } or { got := x[self]; }; }; }
    variables orders = Links(1..2), x = [n \in 1..2 |-> <<>>];
    process (N \in 1..2) == instance Node(ref orders[_], ref x[_]) mapping @1[_] via ReliableLink mapping @2[_] via Recall;
} *)
Safe == me[1] = 1
====`,
		"M.cfg":          "INVARIANT Safe\nCHECK_DEADLOCK FALSE\n",
		project.FileName: "[resource.x]\nkind = 'reliable-link'",
	})
	if holes != "side effect" {
		t.Errorf("the holes are %q", holes)
	}
}

func TestAnOwnMulticastMustReachEachMailbox(t *testing.T) {
	for box, want := range map[string]string{
		`IF n \in $value.to THEN Append($variable[n], $value.body) ELSE $variable[n]`: "loss",
		`IF n \in $value.to THEN Append($variable[n], $value.body) ELSE <<>>`:         "delivery, loss",
		`IF {n} = $value.to THEN Append($variable[n], $value.body) ELSE $variable[n]`: "delivery, loss",
	} {
		got := holesOfX(t, map[string]string{
			"M.tla": `---- MODULE M ----
EXTENDS Integers, Sequences, Instep
(* --mpcal M {
    mapping macro Queue { read { ` + fmt.Sprintf(take, "m") + ` } write { ` + keep + ` } }
    mapping macro Cast { read { yield $variable; } write { yield [n \in DOMAIN $variable |-> ` + box + `]; } }
    archetype Node(ref x[_], ref all) variables got = 0, me = self;
    { act: if (self = 1) { all := [to |-> {2, 3}, body |-> 5]; } else { got := x[self]; }; }
    variables x = [n \in 1..3 |-> <<>>];
    process (N \in 1..3) == instance Node(ref x[_], ref x) mapping @1[_] via Queue mapping @2 via Cast;
} *)
Safe == me[1] = 1
====`,
			"M.cfg":          "INVARIANT Safe\nCHECK_DEADLOCK FALSE\n",
			project.FileName: "[resource.x]\nkind = 'link'\nviews = { Cast = 'Multicast' }",
		})
		if got != want {
			t.Errorf("with %s the holes are %q", box, got)
		}
	}
}

package promise_test

import (
	"errors"
	"fmt"
	"testing"

	"instep/internal/model/project"
	"instep/internal/selftest/known"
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

func TestAMacroWithVeryManyChoicesIsJudged(t *testing.T) {
	const (
		lossy   = `kind = "link"`
		takeAny = `with (i \in DOMAIN $variable, m = $variable[i], lost \in %s) { $variable := Without($variable, lost \cup {i}); yield m; }`
		lose    = `with (q = Append($variable, $value), lost \in %s) { yield Without(q, lost); }`
		shuffle = `with (q = Append($variable, $value), p \in Permutations(DOMAIN q)) { yield [i \in DOMAIN q |-> q[p[i]]]; }`
	)
	takeOne := fmt.Sprintf(takeAny, "{{}}")
	for name, g := range map[string]gated{
		"a write that loses any":       {settings: lossy, read: takeOne, write: fmt.Sprintf(lose, `SUBSET DOMAIN q`)},
		"a write that filters subsets": {settings: lossy, read: takeOne, write: fmt.Sprintf(lose, `{s \in SUBSET DOMAIN q : \A i, j \in s : i = j}`)},
		"a read that loses any": {
			settings: lossy, read: fmt.Sprintf(takeAny, `SUBSET DOMAIN $variable`), write: `either { yield $variable; } or { ` + keep + ` }`,
		},
		"a write that chooses five": {settings: lossy, read: takeOne, write: `with (q = Append($variable, $value), D = 0..Len(q),
			a \in D, b \in D, c \in D, d \in D, e \in D) { yield Without(q, {a, b, c, d, e}); }`},
		"a shuffle":                     {write: shuffle},
		"a shuffle that overflows":      {write: `if (Len($variable) = 4) { yield $variable; } else { ` + shuffle + ` }`, want: "delivery"},
		"a shuffle that overflows late": {write: `if (Len($variable) = 15) { yield $variable; } else { ` + shuffle + ` }`, want: "untried macro"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := g.holes(t); got != g.want {
				t.Errorf("the holes are %q, and not %q", got, g.want)
			}
		})
	}
}

func TestALargeNumberPassesOnlyAsABound(t *testing.T) {
	const (
		untried    = "untried macro"
		capped     = `x = [n \in 1..2 |-> [q |-> <<>>, cap |-> 1024]]`
		takeCapped = `await $variable.q # <<>>; with (m = Head($variable.q)) { $variable.q := Tail($variable.q); yield m; }`
		keepCapped = `yield [$variable EXCEPT !.q = Append(@, $value)];`
		hasRoom    = `await Len($variable.q) <= $variable.cap; `
	)
	for name, g := range map[string]gated{
		"in a field": {declare: capped, read: takeCapped, write: hasRoom + keepCapped},
		"in a with":  {write: `with (size = 1024, room = size - Len($variable)) { await room > 0; ` + keep + ` }`},
		"in an if":   {write: `if (Len($variable) < 1000) { ` + keep + ` } else { await FALSE; }`},
		"in a guard": {write: `if (Len($variable) >= 1000) { await FALSE; }; ` + keep},

		"a field that drops": {
			declare: capped, read: takeCapped, want: untried,
			write: hasRoom + `if (Len($variable.q) = $variable.cap) { yield $variable; } else { ` + keepCapped + ` }`,
		},
		"a field that stops the read": {declare: capped, read: `await Len($variable.q) < $variable.cap; ` + takeCapped, write: hasRoom + keepCapped, want: untried},
		"a with that drops": {
			write: `with (room = 1024 - Len($variable)) { await room >= 0; yield IF room = 0 THEN $variable ELSE Append($variable, $value); }`, want: untried,
		},
		"an if that drops":      {write: `if (Len($variable) < 1000) { ` + keep + ` } else { yield $variable; }`, want: untried},
		"a drop within a bound": {write: `if (Len($variable) < 1000) { yield IF Len($variable) = 30 THEN $variable ELSE Append($variable, $value); } else { await FALSE; }`, want: "delivery"},
		"a bound beside a drop": {write: `either { if (Len($variable) < 1000) { ` + keep + ` } else { await FALSE; } } or { yield $variable; }`, want: untried},
	} {
		t.Run(name, func(t *testing.T) {
			if got := g.holes(t); got != g.want {
				t.Errorf("the holes are %q, and not %q", got, g.want)
			}
		})
	}
}

func TestAMacroThatGoesWrongBeyondTheTrialsIsAHole(t *testing.T) {
	for name, g := range map[string]gated{
		"a computed threshold": {write: `yield IF Len($variable) \div 6 = 6 THEN $variable ELSE Append($variable, $value);`},
		"three senders": {
			declare: `x = [n \in 1..2 |-> [q |-> <<>>, from |-> {}]]`,
			nodes:   "1..4",
			step:    `if (self # 2) { x[2] := self; } else { got := x[self]; }`,
			read:    `with (i \in DOMAIN $variable.q, m = $variable.q[i]) { $variable.q := Without($variable.q, {i}); yield m; }`,
			write: `with (from = $variable.from \cup {self}) {
				yield [q |-> IF from = {1, 3, 4} THEN $variable.q ELSE Append($variable.q, $value), from |-> from]; }`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			var wrong error
			if g.holes(t) == "" {
				wrong = errors.New("the gate finds no hole in a reliable link that must drop a message")
			}
			known.Issue(t, "a-macro-goes-wrong-beyond-its-trials", wrong)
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

func TestALossyMacroWithSeveralChoicesPasses(t *testing.T) {
	g := gated{settings: `kind = "link"`, write: `if (Len($variable) < 12) {
		with (q = Append($variable, $value), lost \in SUBSET DOMAIN q) { yield Without(q, lost); } } else { yield $variable; }`,
		read: `with (i \in DOMAIN $variable, m = $variable[i]) { $variable := Without($variable, {i}); yield m; }`}
	var wrong error
	if got := g.holes(t); got != "" {
		wrong = fmt.Errorf("the holes are %q", got)
	}
	known.Issue(t, "a-bounded-lossy-macro-is-refused-or-slow", wrong)
}

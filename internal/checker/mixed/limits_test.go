package mixed_test

import (
	"cmp"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
)

// tickets is a version of testdata/tickets, whose model hands out no more than four.
type tickets struct {
	take, peek string // the statements that make the next ticket, and what a peek answers
	variables  string
	step       string // the value of Step
}

const operators = `
Least(a, b) == IF a < b THEN a ELSE b
Short(n) == n % 1000
Wrap(n) == IF n > 1000 THEN 1 ELSE n
SoldOut(n) == n >= 1000
RECURSIVE Reduced(_, _)
Reduced(n, by) == IF n > by THEN Reduced(n - by, by) ELSE n
Capped(n, most) == LET over == n - most IN IF over > 0 THEN most ELSE n
Near(a, b) == IF a < b + 1000 THEN a ELSE b
Apply(F(_), n) == F(n)
Limits == [soft |-> 1, hard |-> 1000]
Reply(request, n) ==`

func (v tickets) build(t *testing.T, settings string) mixed.Version {
	t.Helper()
	return versionOf(t, "testdata/tickets", settings,
		"Reply(request, n) ==", "Step == "+cmp.Or(v.step, "1")+operators,
		"EXTENDS Integers,", "EXTENDS Integers, FiniteSets, TLC,",
		"last = 0;", v.variables+"\n last = 0;",
		"last := last + 1;", cmp.Or(v.take, "last := last + 1;"),
		"\"peek\") {\n                    port[self] := Reply(request, last);",
		"\"peek\") { port[self] := Reply(request, "+cmp.Or(v.peek, "last")+");")
}

// In each case the model cannot tell the versions apart, and the new one hands out a ticket twice.
func TestLimitsBeyondTheModelAreNotPassed(t *testing.T) {
	type change struct{ old, next tickets }
	// next is a new way to the next ticket, with what the old version has already shown to those who peek.
	next := func(ticket, peek string) change {
		return change{tickets{peek: peek}, tickets{peek: peek, take: "last := " + ticket + ";"}}
	}
	// held changes only the variables.
	held := func(take, before, after string) change {
		return change{tickets{take: take, variables: before}, tickets{take: take, variables: after}}
	}
	for name, test := range map[string]change{
		"a new limit in an old operator":    next("Least(last + 1, 500)", "Least(last, 2)"),
		"an old modulus":                    next("Short(last + 1)", "Short(last)"),
		"an old modulus and its operand":    next("Short(last + 1)", "Short(last + 1)"),
		"an old comparison":                 next("Wrap(last + 1)", "Wrap(last)"),
		"a quotient":                        next(`last + 1 - 1000 * (last \div 1000)`, ""),
		"a recursive operator":              next("Reduced(last + 1, 1000)", "Reduced(last, 2)"),
		"a local name":                      next("Capped(last + 1, 1000)", "Capped(last, 2)"),
		"a limit that is scaled too little": next("Least(last + 1, Wide)", ""),
		"an old one of those":               next("Least(last + 1, Wide)", "Least(last, Wide)"),
		"that, with its operand":            next("Least(last + 1, Wide)", "Least(last + 1, Wide)"),
		"a distance":                        next("Near(last + 1, last - last)", "Near(last, last)"),
		"an operator as an argument":        next("Apply(Short, last + 1)", "Apply(Short, last)"),
		"a lambda":                          next("Apply(LAMBDA n : n % 1000, last + 1)", ""),
		"a local operator": next(
			"LET F(n, m) == Least(n, m) IN F(last + 1, 1000) + 0 * F(last, 2)", ""),
		"a field": next("Least(last + 1, [a |-> last, b |-> 1000].b)", ""),
		"a field by a computed name": next(
			`Least(last + 1, Limits[IF last = 0 THEN "soft" ELSE "hard"])`, ""),
		"a near limit and a far one": next(
			"IF last = 0 THEN Least(1, 1) ELSE Least(last + 1, IF last = 1 THEN 2 ELSE 1000)", ""),
		"a range that is left from below": next(`IF last \in 1..1000 \/ last = 0 THEN last + 1 ELSE 1`, ""),
		"a set":                           next(`IF last \in {0, 1000} THEN 1 ELSE last + 1`, ""),
		"a choice": next(
			`CHOOSE n \in {last + 1, 1000} : \A m \in {last + 1, 1000} : n <= m`, ""),
		"an order":        next("InOrder({last + 1, 1000})[1]", ""),
		"an intersection": next(`Cardinality((1..(last + 1)) \cap (1..1000))`, ""),
		"a difference":    next(`last + Cardinality({last} \ {1000})`, ""),
		"an empty range":  next("last + 1 - Cardinality(1000..last)", ""),
		"a filter":        next(`Cardinality({n \in 0..last : n < 1000})`, ""),
		"a selection": next(
			`Len(SelectSeq([n \in 1..(last + 1) |-> n], LAMBDA n : n < 1000))`, ""),
		"a table": next(
			`IF last \in DOMAIN [n \in 0..999 |-> 0] THEN last + 1 ELSE 1`, ""),
		"a string's length":    next("IF Size(FromInt(last)) > 3 THEN 1 ELSE last + 1", ""),
		"a second digit":       next("IF Size(FromInt(last)) > 1 THEN 1 ELSE last + 1", ""),
		"a number as a string": next(`IF FromInt(last) = "1000" THEN 1 ELSE last + 1`, ""),
		"a wrap at the start": next(
			"IF last = 0 THEN 1 + 0 * ((last - 1) % 1000) ELSE ((last - 1) % 1000) + 2", ""),
		"a negative limit": next("IF 0 - last < -1000 THEN 1 ELSE last + 1", ""),
		"a half":           next(`IF last \div 2 > 250 THEN 1 ELSE last + 1`, ""),
		"a square":         next("CASE last * last > 1000 -> 1 [] OTHER -> last + 1", ""),
		"a multiple":       next("IF last > 1000 * (1 + 0 * last) THEN 1 ELSE last + 1", ""),
		"a recursive function": next(
			`LET f[n \in Nat] == IF n > 1000 THEN f[n - 1000] ELSE n IN f[last + 1]`, ""),
		"a local recursion": next(
			"LET RECURSIVE F(_) F(n) == IF n < 2 THEN n ELSE Short(F(n - 1) + 1) IN F(last + 1)", "Short(last)"),
		"a tuple":              next("Least(last + 1, <<last + 1, 1000>>[2])", ""),
		"a subset":             next(`IF 0..last \subseteq 0..1000 THEN last + 1 ELSE 1`, ""),
		"a quantifier":         next(`IF \E n \in {0, 1000} : n = last THEN 1 ELSE last + 1`, ""),
		"a key":                next(`IF last \in DOMAIN (1000 :> 1 @@ 0 :> last) THEN 1 ELSE last + 1`, ""),
		"a change of a record": next("Least(last + 1, [[a |-> last] EXCEPT !.a = @ - last + 1000].a)", ""),
		"a near and a far distance": next(
			"IF (IF last = 0 THEN 0 ELSE 1000) - last > 0 THEN last + 1 ELSE 1", ""),
		"a power": next("(last + 1) % (2 ^ 16)", ""),
		"an overflow": next(
			"IF AddFits(last, 9223372036854775000) THEN last + 1 ELSE 1", ""),
		"a limit that moves": {
			tickets{peek: "Least(last, 500)"},
			tickets{take: "last := Least(last + 1, 500);"},
		},
		"a guard that becomes a reset": {
			tickets{take: "await ~SoldOut(last); last := last + 1;"},
			tickets{take: "if (SoldOut(last)) { last := 1; } else { last := last + 1; };"},
		},
		"the far side": {
			tickets{take: "last := IF last < 1000 THEN last + 1 ELSE last + 2;"},
			tickets{take: "last := IF last < 1000 THEN last + 1 ELSE 1;"},
		},
		"a condition on the far side": {
			tickets{take: "if (last > 1000) { if (last < 0) { last := 0; }; }; last := last + 1;"},
			tickets{take: "if (last > 1000) { if (last > 0) { last := 0; }; }; last := last + 1;"},
		},
		"a loop": {next: tickets{take: `for (i \in 1000..last) { last := 0; }; last := last + 1;`}},
		"a stored result": {
			tickets{variables: "shown = 0,", take: "shown := Short(last + 1); last := last + 1;", peek: "shown"},
			tickets{variables: "shown = 0,", take: "shown := Short(last + 1); last := shown;", peek: "shown"},
		},
		"a stored operand": {
			tickets{variables: "by = 0,", take: "by := 1; last := last + Short(by);"},
			tickets{variables: "by = 0,", take: "by := last + 1; last := last + Short(by);"},
		},
		"a changed constant on the far side": {
			tickets{take: "last := IF last < 1000 THEN last + 1 ELSE last + Step;"},
			tickets{take: "last := IF last < 1000 THEN last + 1 ELSE last + Step;", step: "0"},
		},
		"a distance with another operand": {
			tickets{take: "with (from = last) { last := Near(last + 1, from); };"},
			tickets{take: "with (from = last - last) { last := Near(last + 1, from); };"},
		},
		"a value that the old version has stored": {
			tickets{variables: "most = 500, \\* @durable"},
			tickets{variables: `most = 0, \* @durable`, take: `last := IF most \in 1..last THEN 1 ELSE last + 1;`},
		},
		"a pool": held(
			`if (free # {}) { free := free \ {last}; last := last + 1; };`, "free = 0..900,", "free = 0..50,"),
		"a queue": held(
			"if (free # <<>>) { free := Tail(free); last := last + 1; };",
			`free = [i \in 1..90 |-> 0],`, `free = [i \in 1..50 |-> 0],`),
		"an initial value": held("last := Least(last + 1, most);", "most = 9000000,", "most = 500,"),
		"an initial record": held(
			"last := Least(last + 1, most.a.b);", "most = [a |-> [b |-> 9000000]],", "most = [a |-> [b |-> 500]],"),
		"an initial sequence": held(
			"last := Least(last + 1, Len(most));", `most = [i \in 1..900 |-> 0],`, `most = [i \in 1..50 |-> 0],`),
		"an initial string": held(
			"last := Least(last + 1, Size(most));", `most = "0123456789",`, `most = "01234567",`),
		"a countdown": held(
			"if (left > 0) { left := left - 1; last := last + 1; };", "left = 9000000,", "left = 500,"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := test.old.build(t, ""), test.next.build(t, "")
			requireVerdict(t, old, next, explore.Incomplete, "that matters at tickets.tla")
		})
	}
}

func TestALimitInAMigrationsFieldIsNotPassed(t *testing.T) {
	t.Parallel()
	old := tickets{variables: `rule = [on |-> TRUE], \* @durable`, take: "await rule.on; last := last + 1;"}
	next := tickets{
		variables: `rule = [on |-> TRUE, most |-> 0], \* @durable`,
		take:      `await rule.on; last := IF rule.most = 0 \/ last < rule.most THEN last + 1 ELSE 1;`,
	}
	migration := "[[migration]]\nname = 'most'\nfields.most = '500'\n"
	requireVerdict(t, old.build(t, ""), next.build(t, migration), explore.Incomplete, "with the limit 500")
}

// With the deployed offset, tickets repeat only after a thousand.
func TestAnOffsetThatTheModelHidesIsFound(t *testing.T) {
	t.Parallel()
	next := versionOf(t, "testdata/tickets", "[[migration]]\nname = 'offset'\nforward.last = 'old.last - Wide'\n",
		"Wide = 100", "Wide = 0")
	requireVerdict(t, versionOf(t, "testdata/tickets", ""), next, explore.Invariant, "")
}

func TestALimitInAMessageIsNotPassed(t *testing.T) {
	t.Parallel()
	with := func(most string) mixed.Version {
		return versionOf(t, "testdata/quota", "", "net[2] := known;", "net[2] := [known |-> known, most |-> "+most+"];",
			"if (m > known) { known := m; };", "if (m.known > known /\\ m.known < m.most) { known := m.known; };")
	}
	requireVerdict(t, with("1000"), with("500"), explore.Incomplete, "with the limit 1000")
}

func TestLimitsThatAreReachedOrUntouchedArePassed(t *testing.T) {
	for name, test := range map[string]struct{ old, next tickets }{
		"beside the change": {
			tickets{peek: "Least(last, 500)"},
			tickets{peek: "Least(last, 500)", take: "last := 1 + last;"},
		},
		"spelt out":        {tickets{peek: "Short(last)"}, tickets{peek: "LET m == 10 * 100 IN last % m"}},
		"a comparison":     {next: tickets{peek: "Least(last, Narrow)"}},
		"a modulus":        {next: tickets{peek: "last % Narrow"}},
		"a recursion":      {next: tickets{peek: "Reduced(last + 1, Narrow)"}},
		"a local operator": {next: tickets{peek: "LET F(m) == Least(last, m) IN F(Narrow) + F(1)"}},
		"a lambda":         {next: tickets{peek: "Apply(LAMBDA n : n % Narrow, last)"}},
		"a range":          {next: tickets{peek: `IF last \in 1..Narrow THEN 1 ELSE 0`}},
		"a loop":           {next: tickets{take: `for (i \in Narrow..last) { last := last + 0; }; last := last + 1;`}},
		"a variable":       {next: tickets{variables: "most = Narrow,", peek: "Least(last, most)"}},
		"a countdown": {next: tickets{
			variables: "left = 3,", take: "if (left > 0) { left := left - 1; }; last := last + 1;",
		}},
		"no limit": {next: tickets{peek: "100 * last + 7"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireVerdict(t, test.old.build(t, ""), test.next.build(t, ""), explore.OK, "")
		})
	}
}

// A model that has met one member of a set says nothing of another.
func TestAMemberThatEntersOrLeavesANamedSetMustBeMet(t *testing.T) {
	with := func(set string) mixed.Version {
		return tickets{step: set, take: `last := last + (IF last \in Step THEN 2 ELSE 1);`}.build(t, "")
	}
	few, more := with("{2}"), with("{2, 1000}")
	for _, change := range [][2]mixed.Version{{few, more}, {more, few}} {
		requireVerdict(t, change[0], change[1], explore.Incomplete, "that matters at tickets.tla")
	}
}

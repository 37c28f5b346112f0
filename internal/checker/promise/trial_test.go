package promise_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/model/project"
)

const (
	take     = `await $variable # <<>>; with (m = Head($variable)) { $variable := Tail($variable); yield %s; }`
	takeLast = `await $variable # <<>>; with (m = Last($variable)) { $variable := SubSeq($variable, 1, Len($variable) - 1); yield m; }`
	keep     = `yield Append($variable, $value);`
	stamp    = `yield Append($variable, [$value EXCEPT !.from = self]);`
	boxes    = `[n \in 1..2 |-> <<>>]`
	sendOne  = `if (self = 1) { x[2] := [from |-> 0]; } else { got := x[self]; }`
)

// gated is a design of two nodes with one macro of its own. A field that is left out is that of a right queue on a link.
type gated struct {
	read, write, step, declare, keys, settings, config string
	otherConfig                                        string // if set, there is a second check
	nodes                                              string // their ids, if not 1..2
	want                                               string
}

// holes names those that the gate finds in the resource x.
func (g gated) holes(t *testing.T) string {
	or := func(text, otherwise string) string {
		if text == "" {
			return otherwise
		}
		return text
	}
	const safe = "INVARIANT Safe\nCHECK_DEADLOCK FALSE\n"
	checks := "[[check]]\nconfig = \"M.cfg\"\n"
	if g.otherConfig != "" {
		checks += "[[check]]\nconfig = \"other.cfg\"\n"
	}
	return holesOfX(t, map[string]string{
		"other.cfg": safe + g.otherConfig,
		"M.tla": fmt.Sprintf(`---- MODULE M ----
EXTENDS Integers, Sequences, Bags, TLC, Instep
CONSTANT Size
Without(q, lost) == LET at == SelectSeq([i \in DOMAIN q |-> i], LAMBDA i : i \notin lost) IN [i \in DOMAIN at |-> q[at[i]]]
RECURSIVE Last(_)
Last(s) == IF Len(s) = 1 THEN s[1] ELSE Last(Tail(s))
Same(m) == m
Stamp(m) == [m EXCEPT !.from = 1]
(* --mpcal M {
    mapping macro Own { read { %s } write { %s } }
    archetype Node(ref x%s) variables got = 0, me = self; { act: %s; }
    variables %s;
    process (N \in %[6]s) == instance Node(ref x%[3]s) mapping @1%[3]s via Own;
} *)
Safe == me[1] = 1
====`, or(g.read, fmt.Sprintf(take, "m")), or(g.write, keep), or(g.keys, "[_]"), or(g.step, sendOne), or(g.declare, "x = "+boxes), or(g.nodes, "1..2")),
		"M.cfg":          safe + "CONSTANT Size = 2\n" + g.config,
		project.FileName: checks + "[resource.x]\n" + or(g.settings, `kind = "reliable-link"`),
	})
}

// holesOfX is holes for a design with these files.
func holesOfX(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, text := range files {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p, err := project.Open(dir)
	must(t, err)
	report, err := check.All(t.Context(), p, check.Plan(p), check.Options{})
	must(t, err)
	found, err := report.Cover(p, p.Production(nil))
	must(t, err)
	var names []string
	for _, hole := range found.Holes {
		if name, ok := strings.CutSuffix(hole.Name, " x"); ok {
			names = append(names, strings.TrimSuffix(name, " on"))
		}
	}
	return strings.Join(names, ", ")
}

func TestAnOwnMacroIsAHoleUnlessItPassesATrial(t *testing.T) {
	const (
		changed, untried = "changed messages", "untried macro"
		ask              = `got := x[self]`
		zeros            = `x = [n \in 1..2 |-> 0]`
		requests         = `x = [n \in 1..2 |-> <<-5>>]`
		input, output    = `kind = "input"`, `kind = "output"`
		coin             = `either { yield TRUE; } or { yield FALSE; }`
		toggle           = "kind = \"reliable-link\"\nviews = { Own = \"LinkEnabled\" }"
		flags            = `x = [n \in 1..2 |-> TRUE]`
	)
	clamp := fmt.Sprintf(take, "IF m < 0 THEN 0 ELSE m")
	for name, g := range map[string]gated{
		"a queue":                       {},
		"a check's constant":            {declare: `x = [n \in 1..Size |-> <<>>]`},
		"a check's constant, and stamp": {declare: `x = [n \in 1..Size |-> <<>>]`, write: stamp, want: changed},
		"a check's bound":               {write: `await Len($variable) < Size; ` + keep},
		"a check's operator":            {write: `yield Append($variable, Same($value));`, config: "CONSTANT Same <- Stamp", want: changed},
		"another variable":              {declare: `ids = 1..2, x = [n \in ids |-> <<>>]`},
		"another variable, and stamp":   {declare: `ids = 1..2, x = [n \in ids |-> <<>>]`, write: stamp, want: changed},
		"a choice, and stamp":           {declare: `x \in {` + boxes + `}`, write: stamp, want: changed},
		"a send to itself":              {step: `x[me] := [from |-> 0]; hear: got := x[me]`, write: stamp, want: changed},
		"a mailbox of another name": {
			declare: `x = [n \in 11..12 |-> <<>>]`, step: `if (self = 1) { x[12] := [from |-> 0]; } else { got := x[me + 10]; }`, write: stamp, want: changed,
		},
		"a check that does not send": {
			declare: `x = [n \in 1..Size |-> <<>>]`, step: `if (Size = 2) { x[2] := [from |-> 0]; }; hear: got := x[self]`, write: stamp,
			otherConfig: "CONSTANT Size = 3", want: changed,
		},
		"one message":                {write: `yield Append($variable, IF $value \in {5} THEN 6 ELSE $value);`, want: changed},
		"members of a set":           {write: `yield Append($variable, IF $value \in 0..99 THEN (IF $value > 10 THEN 10 ELSE $value) ELSE $value);`, want: changed},
		"members of an infinite set": {write: `yield Append($variable, IF $value \in Int \ Nat THEN 0 ELSE $value);`, want: changed},
		"a dropped message":          {write: `yield IF $value = 0 THEN $variable ELSE Append($variable, $value);`, want: changed},
		"a message that waits":       {read: `await $variable # <<0>>; ` + fmt.Sprintf(take, "m"), want: changed},
		"a filter":                   {write: `yield SelectSeq(Append($variable, $value), LAMBDA m : m \notin {<<>>});`, want: changed},
		"a filter in the initial value": {
			declare: `x = [n \in 1..2 |-> [q |-> <<>>, banned |-> {0}]]`,
			read:    `await $variable.q # <<>>; with (m = Head($variable.q)) { $variable.q := Tail($variable.q); yield m; }`,
			write:   `await $value \notin $variable.banned; yield [$variable EXCEPT !.q = Append(@, $value)];`, want: changed,
		},
		"a filter by way of another variable": {
			declare: `last = 1, x = ` + boxes, write: `if ($variable # <<>>) { await last # 0; }; last := $value; ` + keep, want: changed,
		},
		"a stamp on the third message": {write: `if (Len($variable) = 2) { ` + stamp + ` } else { ` + keep + ` }`, want: changed},
		"the least message": {
			read:  `await $variable # <<>>; with (m = CHOOSE m \in DOMAIN $variable : TRUE) { $variable := $variable (-) SetToBag({m}); yield m; }`,
			write: `yield $variable (+) SetToBag({$value});`, want: changed + ", equal messages",
		},
		"a repeat that waits": {write: `await \A i \in DOMAIN $variable : $variable[i] # $value; ` + keep, want: "equal messages"},
		"a bag": {
			read:  `with (m \in BagToSet($variable)) { $variable := $variable (-) SetToBag({m}); yield m; }`,
			write: `await BagCardinality($variable) < 9; yield $variable (+) SetToBag({$value});`,
		},
		"a recursive operator":            {read: takeLast, write: `yield <<$value>> \o $variable;`},
		"a stack by a recursive operator": {read: takeLast, want: "delivery"},
		"a count":                         {declare: `cnt = 0, x = ` + boxes, write: `cnt := cnt + 1; ` + keep},
		"a sum and an assertion":          {declare: `sum = 0, x = ` + boxes, write: `assert $value.from = 0; if ($value.from >= 0) { sum := sum + $value.from; }; ` + keep},
		"a wait for another variable":     {declare: `up = TRUE, x = ` + boxes, read: `await up; ` + fmt.Sprintf(take, "m"), want: untried},
		"two keys":                        {keys: "[_][_]", declare: `x = [n \in 1..2 |-> ` + boxes + `]`, step: `x[2][1] := 1; hear: got := x[self][1]`, want: untried},

		"a port":   {settings: `kind = "port"`, step: ask, want: untried},
		"a boot":   {settings: `kind = "boot"`, step: ask, read: `yield "intact";`, want: untried},
		"a gauge":  {settings: `kind = "memory"`, step: ask, read: `yield 0;`, want: untried},
		"a `read`": {settings: `read = "7"`, step: ask, read: `yield 0;`, want: "read of"},

		"an input":                        {settings: input, step: ask, declare: requests},
		"an input that counts":            {settings: input, step: ask, declare: zeros, read: `$variable := $variable + 1; yield $variable;`},
		"an input that chooses":           {settings: input, step: ask, read: `with (n \in 1..2) { yield n; }`},
		"an input that clamps":            {settings: input, step: ask, declare: requests, read: clamp, want: changed},
		"an external that clamps":         {settings: `kind = "external"`, step: ask, declare: requests, read: clamp, want: changed},
		"an input that changes one value": {settings: input, step: ask, declare: requests, read: fmt.Sprintf(take, "IF m = -5 THEN 0 ELSE m"), want: changed},
		"an input with one slot":          {settings: input, step: ask, declare: `x = [n \in 1..2 |-> "a"]`, read: `await $variable # "none"; with (m = $variable) { $variable := "none"; yield m; }`},
		"an input with one request":       {settings: input, step: ask, declare: flags, read: `await $variable; $variable := FALSE; with (v \in 1..Size) { yield v; }`},
		"an input with new requests": {
			settings: input, step: ask, declare: `x = [n \in 1..2 |-> {}]`, read: `with (v \in (1..3) \ $variable) { $variable := $variable \cup {v}; yield v; }`,
		},
		"an input that keeps one value out": {settings: input, step: ask, declare: `x = [n \in 1..2 |-> <<1, -5>>]`, read: `await $variable # <<>> /\ Head($variable) # -5; ` + fmt.Sprintf(take, "m"), want: changed},
		"an output that keeps a constant":   {settings: output, step: `x[self] := 5`, declare: zeros, write: `yield 1;`, want: changed},
		"an output that counts":             {settings: output, step: `x[self] := 1`, declare: zeros, write: `yield $variable + 1;`},
		"an output with one slot":           {settings: output, step: `x[self] := 1`, declare: zeros, write: `await $variable = 0; yield $value;`},
		"an output that drops one value":    {settings: output, step: `x[self] := 1`, declare: zeros, write: `yield IF $value = 0 THEN $variable ELSE $value;`, want: changed},
		"an output":                         {settings: output, step: `x[self] := [from |-> 0]`},
		"an output that stamps":             {settings: output, step: `x[self] := [from |-> 0]`, write: stamp, want: changed},

		"a timer with a check's budget": {
			settings: `kind = "timer"`, step: ask, declare: `x = [n \in 1..2 |-> Size - 2]`,
			read: `either { await $variable > 0; yield TRUE; } or { yield FALSE; }`, want: "early expiry",
		},
		"a timer that one check lets expire": {
			settings: `kind = "timer"`, step: ask, declare: `x = [n \in 1..2 |-> Size - 2]`,
			read: `either { await $variable > 0; yield TRUE; } or { yield FALSE; }`, otherConfig: "CONSTANT Size = 3",
		},
		"a timer that a restart stops": {
			settings: `kind = "timer"`, step: `x[self] := TRUE; hear: ` + ask, declare: zeros,
			read: `if ($variable = 0) { ` + coin + ` } else { yield FALSE; }`, write: `yield 1;`, want: "early expiry",
		},
		"a detector that never trusts": {settings: `kind = "detector"`, step: ask, read: `yield TRUE;`, want: "trust"},
		"a clock that stands":          {settings: `kind = "clock"`, step: ask, read: `yield 0;`, want: "pace"},
		"a toggle that is read":        {settings: toggle, step: ask, declare: flags, read: `yield $variable;`},
		"a toggle that is written":     {settings: toggle, step: `x[self] := FALSE`, declare: flags, write: `yield $value;`, want: "disconnection"},
		"a length that is made up":     {settings: "kind = \"reliable-link\"\nviews = { Own = \"LinkLength\" }", step: ask, read: `yield 1;`, want: "length"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := g.holes(t); got != g.want {
				t.Errorf("the holes are %q, and not %q", got, g.want)
			}
		})
	}
}

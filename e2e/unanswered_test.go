package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// This file tests that a design gets no pass if it never answers some kind of request, however that is spelt.

// cell is a design that keeps one number, and by default answers as its specification does.
type cell struct {
	request     string // the type
	definitions string // which have Specified
	drops       string // a condition on the request b and the state t, or else
	step        string // the statements that serve b
	settings    string
}

const cellModule = `---- MODULE sum ----
EXTENDS Integers, Sequences, Instep
Out(t, n) == [state |-> t, reply |-> n]
%s
(* --mpcal sum {
    macro Answer(n) { port[self] := [r EXCEPT !.body = n]; }
    macro Serve() { with (o = Specified(t, b)) { t := o.state; Answer(o.reply); }; }
    archetype Server(ref port[_])
    variables t = 0;  \* @durable
    { run: while (TRUE) { with (r = port[self], b = r.body) { %s }; }; }
    \* @type: %s -> Int;
    variables clients = Ports({1});
    process (S = 1) == instance Server(ref clients[_]) mapping @1[_] via Port;
} *)
====
`

func (c cell) write(t *testing.T) string {
	dir := design(t, "testdata/sum")
	if c.step == "" {
		c.step = fmt.Sprintf("if (~(%s)) { Serve(); };", c.drops)
	}
	module := fmt.Appendf(nil, cellModule, c.definitions, c.step, c.request)
	must(t, os.WriteFile(filepath.Join(dir, "sum.tla"), module, 0o600))
	edit(t, filepath.Join(dir, "instep.toml"), "[specification]", c.settings+"\n[specification]")
	return dir
}

// selecting is a specification that sets, gets or doubles, as op says.
func selecting(set, get, double, otherwise string) string {
	return fmt.Sprintf(`Specified(t, r) == IF r.op = %s THEN Out(r.n %% 5, 0) ELSE IF r.op = %s THEN Out(t, t)
    ELSE IF r.op = %s THEN Out(t, 2 * t) ELSE %s`, set, get, double, otherwise)
}

const (
	byWord, byNumber = "{op: Str, n: Int}", "{op: Int, n: Int}"
	// setsAndGets knows only two requests, by these values of op.
	setsAndGets = "if (b.op = %s) { t := b.n %% 5; Answer(0); } else if (b.op = %s) { Answer(t); }"
)

var (
	words   = selecting(`"set"`, `"get"`, `"double"`, "Out(t, -1)")
	numbers = selecting("1", "2", "3", "Out(t, -1)")
)

func TestAKindThatIsNeverAnsweredIsNoPass(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cell
		want string
	}{
		"a word":     {cell{request: byWord, definitions: words, drops: `b.op = "double"`}, `"op":"double"`},
		"an integer": {cell{request: byNumber, definitions: numbers, drops: "b.op = 3"}, "sum.tla:5:18 is TRUE"},
		"a word that only the specification has": {cell{request: byWord, definitions: words,
			step: fmt.Sprintf(setsAndGets, `"set"`, `"get"`) + " else { Answer(-1); };"}, `"op":"double"`},
		"an integer that only the specification has": {cell{request: byNumber,
			definitions: selecting("1", "2", "4711", "{}"),
			step:        fmt.Sprintf(setsAndGets, "1", "2") + ";"}, `"op":4711`},
		"a word that an operator compares": {cell{request: byWord, definitions: words + "\nIs(q, w) == q.op = w",
			drops:    `Is(b, "double")`,
			settings: "[resource.clients]\n" + `requests = '{[op |-> o, n |-> 1] : o \in {"set", "get", "double"}}'`},
			`"op":"double"`},
		"a word by itself": {cell{request: "Str", drops: `b = "double"`, definitions: `Specified(t, r) ==
    CASE r = "inc" -> Out((t + 1) % 5, 0) [] r = "double" -> Out(t, 2 * t) [] OTHER -> Out(t, t)`}, `"double"`},
		"a key of a record": {cell{request: byWord, definitions: `Specified(t, r) ==
    [a |-> Out(r.n % 5, 0), b |-> Out(t, t), c |-> Out(t, 2 * t)][r.op]`,
			step: `if (b.op \in {"a", "b"}) { Serve(); };`}, `request.op = "c"`},
		"a number that no test reads": {cell{request: "Int", drops: "b = 2",
			definitions: "Specified(t, r) == Out(r % 5, t)"}, "request = 2"},
		"an empty sequence": {cell{request: "Seq(Int)", drops: "b = <<>>",
			definitions: "Specified(t, r) == Out(Len(r) % 5, t)"}, "request has size 0"},
		"a request that may get any reply": {cell{request: byNumber,
			definitions: strings.Replace(numbers, "Out(t, 2 * t)", "[state |-> t]", 1),
			step:        fmt.Sprintf(setsAndGets, "1", "2") + " else if (b.op # 3) { Answer(-1); };"}, `"op":3`},
		"a state that no test reads": {cell{request: byNumber, drops: `b.op % 2 = 1 /\ t = 3`,
			definitions: "Specified(t, r) == Out(IF r.op % 2 = 0 THEN r.n % 5 ELSE t, t)"}, "the reply would be 3"},
		"a request in one state": {cell{request: byNumber, drops: `b.op = 2 /\ t = 0`,
			definitions: `Shown(t) == IF t = 0 THEN -2 ELSE t
Specified(t, r) == IF r.op = 1 THEN Out(r.n % 2, 0) ELSE Out(t, Shown(t) + (IF r.op = 2 THEN 9 ELSE 0))`}, `"op":2`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := simulate(t, 3, c.write(t), "--seeds", "10")
			if !strings.Contains(s.Reason, "was never answered") || !strings.Contains(s.Reason, c.want) {
				t.Errorf("%+v", s)
			}
		})
	}
}

// In seed 7 the gateway also says that a command was not run, which is no answer of the design's.
func TestACommandThatIsNeverAnsweredForOneValueIsNoPass(t *testing.T) {
	t.Parallel()
	dir := specifiedPaxos(t)
	const reads = "with (req = port[self]) {"
	edit(t, filepath.Join(dir, "paxos.tla"), reads+"\n                    if (",
		reads+` if (req.body.op = "debit" /\ req.body.amount = 3) { skip; } else if (`)
	if s := simulate(t, 3, dir, "--seeds", "10", "--no-extremes"); !strings.Contains(s.Reason, "request.amount = 3") {
		t.Errorf("%+v", s)
	}
}

func TestAnEquationThatNoRequestMeetsIsNoPass(t *testing.T) {
	t.Parallel()
	c := cell{request: byNumber, step: fmt.Sprintf(setsAndGets, "1", "2") + " else { Answer(-1); };",
		definitions: strings.Replace(numbers, "r.op = 3", `r.op \div 100 = 4711`, 1)}
	if s := simulate(t, 3, c.write(t), "--seeds", "1"); !strings.Contains(s.Reason, "no request made the two sides") {
		t.Errorf("%+v", s)
	}
	c.settings = "[resource.clients]\nrequests = '{[op |-> 471100, n |-> 0]}'"
	simulate(t, 1, c.write(t), "--seeds", "4")
}

// Many requests are under way at once in this seed, and the search ends only if it knows which of them are reads.
func TestTheReadsOfAJSONPortAreRecognised(t *testing.T) {
	t.Parallel()
	simulate(t, 0, "../designs/tickets", "--seed", "98")
}

func TestChaosGivesNoPassForAKindThatIsNeverAnswered(t *testing.T) {
	t.Parallel()
	dir := cell{request: byWord, definitions: words,
		step: fmt.Sprintf(setsAndGets, `"set"`, `"get"`) + " else { Answer(-1); };"}.write(t)
	r := up(t, dir, "--unchecked").use(3, "chaos", "--duration", "1s", "--faults", "kill-group")
	if !strings.Contains(strings.Join(r.Reasons, "\n"), `"op":"double"`) {
		t.Errorf("%+v", r)
	}
}

func TestADesignMayDropWhatItsSpecificationDoesNotKnow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]cell{
		"nothing": {request: byWord, definitions: words, drops: "FALSE"},
		"what has no outcome": {request: byNumber, definitions: selecting("1", "2", "3", "{}"),
			drops: `b.op \notin 1..3`},
		"any bytes but its words": {request: "{op: Bytes, n: Int}",
			step:        fmt.Sprintf(setsAndGets, `"set"`, `"get"`) + ";",
			definitions: `Specified(t, r) == IF r.op = "set" THEN Out(r.n % 5, 0) ELSE Out(t, t)`},
		"what shares an arm with a known word": {request: byWord, step: fmt.Sprintf(setsAndGets, `"set"`, `"get"`) + ";",
			definitions: `Specified(t, r) == IF r.op = "set" THEN Out(r.n % 5, 0) ELSE Out(t, t)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, 0, c.write(t), "--seeds", "10")
		})
	}
}

func TestADesignWithNoSpecificationMustSaySo(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/tickets")
	edit(t, filepath.Join(dir, "tickets.tla"), "FirstState ==", "Zero ==")
	const lack = "no reply was judged"
	if s := simulate(t, 3, dir, "--seeds", "2"); !strings.Contains(s.Reason, lack) {
		t.Errorf("simulate: %+v", s)
	}
	r := up(t, dir, "--unchecked").use(3, "chaos", "--duration", "1s", "--faults", "kill-group")
	if !strings.Contains(strings.Join(r.Reasons, "\n"), lack) {
		t.Errorf("chaos: %+v", r)
	}
	edit(t, filepath.Join(dir, "instep.toml"), "[resource.clients]", "[specification]\nnone = true\n[resource.clients]")
	simulate(t, 0, dir, "--seeds", "2")
	edit(t, filepath.Join(dir, "instep.toml"), "none = true", "none = true\ninit = 'Zero'\napply = 'Specified'")
	instep(t, 2, "simulate", dir)
}

package e2e

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// This file tests that simulate and chaos give no pass for what they did not judge or try.

// reach is the part of their reports that says what ran.
type reach struct {
	Judged, Unjudged int
	Commands         []struct {
		Name                           string
		Sent, Answered, Errors, Judged int
	}
	Branches []struct {
		Name string
		Ran  bool
	}
}

// ran reports whether the first branch whose name begins so ran. There must be one.
func (r reach) ran(t *testing.T, name string) bool {
	t.Helper()
	for _, b := range r.Branches {
		if strings.HasPrefix(b.Name, name) {
			return b.Ran
		}
	}
	t.Fatalf("%q is not among %v", name, r.Branches)
	return false
}

// judgedOf counts the judged answers to the commands that begin so.
func (r reach) judgedOf(start string) (n int) {
	for _, c := range r.Commands {
		if strings.HasPrefix(c.Name, start) {
			n += c.Judged
		}
	}
	return n
}

// Every reply of sum after the 600th is wrong, and its state depends on the order of all requests.
func TestAnUnjudgedHistoryIsNoPass(t *testing.T) {
	t.Parallel()
	s := simulate(t, 3, "testdata/sum", "--seed", "5")
	if s.Result != "incomplete" || s.Unjudged == 0 || s.Judged+s.Unjudged != s.Answered ||
		!strings.Contains(s.Reason, "not judged") {
		t.Errorf("%+v", s)
	}
	// The search may also get through all orders, and then it finds the mistake.
	c := up(t, design(t, "testdata/sum"), "--unchecked")
	said, err := exec.Command(tool, "chaos", "--dir", c.Dir, "--duration", "1s", "--faults", "kill-group").Output()
	if err == nil || !strings.Contains(string(said), "were not judged") &&
		!strings.Contains(string(said), "not linearizable") {
		t.Errorf("chaos: %v\n%s", err, said)
	}
}

func TestARecordingBeyondTheEvaluatorIsNoPass(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/lease")
	module := filepath.Join(dir, "lease.tla")
	edit(t, module, "(* --mpcal", "RECURSIVE Deep(_)\nDeep(k) == IF k = 0 THEN 0 ELSE 1 + Deep(k - 1)\n(* --mpcal")
	edit(t, module, "n := n + 1;", "n := Deep(n + 30001) - 30000;")
	if s := simulate(t, 3, dir, "--seeds", "1", "--faults", "none"); !strings.Contains(s.Reason, "not checked") {
		t.Errorf("%+v", s)
	}
	r := up(t, dir, "--unchecked").use(3, "chaos", "--duration", "1s", "--faults", "kill-group")
	if !strings.Contains(strings.Join(r.Reasons, "\n"), "not checked") {
		t.Errorf("chaos: %+v", r)
	}
}

func TestAWordThatIsNeverAnsweredIsNoPass(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/sum")
	source := filepath.Join(dir, "sum.tla")
	edit(t, source, "peek: Bool", "op: Str")
	edit(t, source, "(t * 31 + (n % 1000)) % 1000003", "n % 2")
	edit(t, source, "IF r.peek", `IF r.op \in {"peek", "look", "see"}`)
	edit(t, source, "IF count > 600 THEN -7 ELSE out.reply", `IF r.body.op = "mix" THEN 0 ELSE out.reply`)
	simulate(t, 0, dir, "--seeds", "4")
	requireLack := func() {
		t.Helper()
		if s := simulate(t, 3, dir, "--seeds", "4"); !strings.Contains(s.Reason, `op = "see" was never answered`) {
			t.Errorf("%+v", s)
		}
	}
	edit(t, source, "port[self] := [r", `if (r.body.op # "see") { port[self] := [r`)
	edit(t, source, "out.reply];", "out.reply]; };")
	requireLack()
	// Now the design passes the word to an operator, as it might one of its own.
	edit(t, source, `r.body.op # "see"`, `LET Is(a, b) == a = b IN ~Is(r.body.op, "see")`)
	requireLack()
}

func TestADesignThatStopsAnsweringIsNoPass(t *testing.T) {
	t.Parallel()
	const reply = "port[self] := [r EXCEPT !.body = IF count > 600 THEN -7 ELSE out.reply];"
	const stopped, unknown = "stopped answering", `unknown = "LAMBDA reply : reply = -7"`
	for name, change := range map[string]struct{ reply, specification, want string }{
		"silent":  {"if (count < 3) { " + reply + " };", "", stopped},
		"unknown": {strings.Replace(reply, "600", "3", 1), unknown, stopped},
		"refused": {strings.Replace(reply, "600", "3", 1), `refused = "LAMBDA reply : reply = -7"`, stopped},
		"writes":  {strings.Replace(reply, "count > 600", "~r.body.peek", 1), unknown, `"peek":false`},
	} {
		t.Run(name, func(t *testing.T) {
			dir := design(t, "testdata/sum")
			edit(t, filepath.Join(dir, "sum.tla"), reply, change.reply)
			edit(t, filepath.Join(dir, "instep.toml"), "[specification]", "[specification]\n"+change.specification)
			if s := simulate(t, 3, dir, "--seeds", "2"); !strings.Contains(s.Reason, change.want) {
				t.Errorf("%+v", s)
			}
		})
	}
}

// postWithoutClient books a valid posting wrongly, and no client of its model sends one.
func postWithoutClient(t *testing.T) string {
	dir := design(t, "testdata/post")
	edit(t, filepath.Join(dir, "post.tla"), "credit |-> 99", "credit |-> 98")
	edit(t, filepath.Join(dir, "post.tla"), "r.fee > 0", "r.fee = r.credit % 1009 /\\ r.fee * 7 % 1013 = 515")
	return dir
}

func TestARunWithNoValidRequestIsNoPass(t *testing.T) {
	t.Parallel()
	const valid = "run: if Valid(r.body)"
	dir := postWithoutClient(t)
	s := simulate(t, 3, dir, "--seeds", "8")
	if s.ran(t, valid) || !s.ran(t, "Server: step run") || !strings.Contains(s.Reason, valid) ||
		!strings.Contains(s.Reason, "no request changed") {
		t.Errorf("simulate: %+v", s)
	}
	r := up(t, dir, "--unchecked").use(3, "chaos", "--duration", "1s", "--faults", "kill-group")
	if r.ran(t, valid) || !strings.Contains(strings.Join(r.Reasons, "\n"), valid) {
		t.Errorf("chaos: %+v", r)
	}

	edit(t, filepath.Join(dir, "instep.toml"), "[specification]", `[resource.clients]
requests = "{[debit |-> -2 * n, credit |-> n, fee |-> n] : n \\in {363}}"
[specification]`)
	if s := simulate(t, 1, dir, "--seeds", "8"); !strings.Contains(s.Failure.Reason, `"fee":363`) {
		t.Errorf("with requests of its own: %+v", s)
	}
}

func TestATestOfValidityMayAlsoReadTheState(t *testing.T) {
	t.Parallel()
	dir := postWithoutClient(t)
	edit(t, filepath.Join(dir, "post.tla"), "if (Valid(r.body))", `if (fees >= 0 /\ Valid(r.body))`)
	if s := simulate(t, 3, dir, "--seeds", "2"); !strings.Contains(s.Reason, "no request led to this branch") {
		t.Errorf("%+v", s)
	}
}

func TestClientsSendWhatTheModelsDo(t *testing.T) {
	t.Parallel()
	if s := simulate(t, 1, "testdata/post"); s.Failure.Kind != "history" {
		t.Errorf("simulate: %+v", s)
	}
	r := up(t, design(t, "testdata/post"), "--unchecked").use(1, "chaos", "--duration", "1s", "--faults", "kill-group")
	if !strings.Contains(r.Reasons[0], "not linearizable") {
		t.Errorf("chaos: %+v", r)
	}
}

func TestSimulateFindsADecisionThatIsNotDurable(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/shards")
	if s := simulate(t, 0, dir, "--seeds", "10"); !s.ran(t, `Receive: if m.kind = "commit"`) ||
		s.judgedOf(`clients "pay"`) == 0 {
		t.Errorf("%+v", s)
	}
	edit(t, filepath.Join(dir, "shards.tla"), `committed = {},   \* @durable`, "committed = {},")
	simulate(t, 1, dir)
}

// A shard answers a balance at once, and an earlier payment only after a round of messages.
func TestASpecificationMayRequireTheOrderOfAPipeline(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/shards")
	edit(t, filepath.Join(dir, "instep.toml"), "[specification]", "[specification]\nordered = true")
	if s := simulate(t, 1, dir, "--faults", "none"); !strings.Contains(s.Failure.Reason, "`ordered = false`") {
		t.Errorf("%+v", s)
	}
}

func TestASpecificationMayAllowSeveralOutcomes(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/lease")
	if s := simulate(t, 0, dir, "--seeds", "10"); s.Judged != s.Answered || !s.ran(t, "keep: branch await held") {
		t.Errorf("%+v", s)
	}
	edit(t, filepath.Join(dir, "lease.tla"), "await Expired(timer); held := FALSE;",
		"await Expired(timer); held := FALSE; n := 0;")
	if s := simulate(t, 1, dir, "--seeds", "10"); !strings.Contains(s.Failure.Reason, "MayHaveExpired gives 0, or 2") {
		t.Errorf("%+v", s)
	}
}

func TestACommandThatNeverSucceedsIsNoPass(t *testing.T) {
	t.Parallel()
	dir := specifiedPaxos(t)
	settings := filepath.Join(dir, "instep.toml")
	const hopeless = "DEBIT account:key amount:int(900000000..1000000000)"
	edit(t, settings, "DEBIT account:key amount:int(1..1000000000)", hopeless)
	s := simulate(t, 3, dir, "--seeds", "2", "--no-extremes")
	if !strings.Contains(s.Reason, hopeless+" got no answer but an error") {
		t.Errorf("%+v", s)
	}
	edit(t, settings, `protocol = "redis"`, `protocol = "redis"`+"\n"+`requests = '{<<"DEBIT", "{name}a", 0>>}'`)
	if _, said := instep(t, 2, "simulate", dir); !strings.Contains(said, "fits no declared command") {
		t.Errorf("it said %s", said)
	}
}

// A new command is refused until every replica has said that it knows it. That is soon over, so here it recurs.
func TestSimulateSendsEveryCommandOfTheStore(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/kv")
	const disabled = "IsDisabled(r.body, logLevel)"
	edit(t, filepath.Join(dir, "Intake.tla"), "if ("+disabled, "if ("+disabled+` \/ (r.body.op = "decrby" /\ r.seq % 2 = 0)`)
	// A GET must not ride with a write that may be refused.
	edit(t, filepath.Join(dir, "Intake.tla"), "IN IsAlwaysLogged(c)", `IN c.op # "decrby" /\ IsAlwaysLogged(c)`)
	s := simulate(t, 0, dir, "--seeds", "8")
	for _, c := range s.Commands {
		if c.Judged == 0 || c.Sent == 0 {
			t.Errorf("%+v", c)
		}
	}
	if !s.ran(t, "TakeOne: if "+disabled) || !s.ran(t, "Weigh: if bytes > BulkyBytes") {
		t.Errorf("%+v", s.Branches)
	}
}

func TestSimulateFindsMistakesInTheStore(t *testing.T) {
	t.Parallel()
	const setAgain = `else if (c.key \in DOMAIN lastSet)`
	for name, c := range map[string]struct {
		file, old, text string
		kinds           []string
	}{
		"a bulky SET overtakes others": {"Intake.tla", setAgain,
			"else if (Weight(c) > BulkyBytes) { gathered := Append(gathered, c); } " + setAgain,
			[]string{"history", "invariant", "step"}},
		"DBSIZE stops counting": {"Backup.tla", "Number(KeyCount(t) - LapsedCount(t, expiring, now))",
			"Number(IF KeyCount(t) > 3 THEN 3 ELSE KeyCount(t) - LapsedCount(t, expiring, now))", []string{"history"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := design(t, "../designs/kv")
			edit(t, filepath.Join(dir, c.file), c.old, c.text)
			if s := simulate(t, 1, dir); !slices.Contains(c.kinds, s.Failure.Kind) {
				t.Errorf("%+v", s.Failure)
			}
		})
	}
}

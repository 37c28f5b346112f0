package plain_test

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
)

const (
	isLate = "is reached on a late message"
	isOK   = "ok: "
)

func TestALateMessageIsFoundWhereverItComesFrom(t *testing.T) {
	for name, want := range map[string]string{"price": isLate, "receipt": isLate, "mirrors": isLate, "inbox": isLate, "tries": isOK} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			must(t, project.Copy(filepath.Join("testdata/late", name), dir))
			p, err := project.Open(dir)
			must(t, err)
			expect(t, want, checked(t, p).String())
		})
	}
}

// doubling is a client that numbers its requests, and a server that doubles their values. The client's reply is got, at the label done.
const doubling = `variables asks = <<>>, answers = BOX, ticks = <<>>;
    define { IsFor(message, number) == LET theirs == message.id IN theirs = number
             Any(set) == CHOOSE x \in set : TRUE }
    process (Client = 0) variables id = 0, n = 0, got = 0, left = 0, behind = 0, heap = {}, filed = <<0, 0, 0>>, m = [id |-> 0, v |-> 0]; {
    ask:  while (id < 3) {
              with (k \in 1..N) { n := k }; id := id + 1; got := -1; left := 2;
    send:     asks := Append(asks, [id |-> id, v |-> n]);
    wait:     WAIT;
    done:     skip;
          }
    }
    SERVER`

func checkDoubling(t *testing.T, kind, server, wait string) string {
	t.Helper()
	box := map[string]struct{ empty, put string }{
		"sequence": {"<<>>", "Append(answers, a)"},
		"set":      {"{}", `answers \cup {a}`},
		"bag":      {"<<>>", `IF a \in DOMAIN answers THEN [answers EXCEPT ![a] = @ + 1] ELSE answers @@ (a :> 1)`},
	}[kind]
	text := strings.NewReplacer("BOX", box.empty, "WAIT", wait, "SERVER", cmp.Or(server, `process (Server = 1) { serve: while (TRUE) { ANSWER } }`)).Replace(doubling)
	text = strings.ReplaceAll(text, "ANSWER", `await asks # <<>>; with (a = [id |-> Head(asks).id, v |-> 2 * Head(asks).v]) { answers := `+box.put+` }; asks := Tail(asks)`)
	text = strings.ReplaceAll(text, "TAKE", "await answers # <<>>; m := Head(answers); answers := Tail(answers)")
	dir := algorithmIn(t, text, "")
	must(t, os.WriteFile(filepath.Join(dir, "M.cfg"), []byte("CONSTANT N = 2\nCHECK_DEADLOCK FALSE"), 0o600))
	settings := client + "reply.done = 'got'\n[mailbox.answers]\nkind = '" + kind + "'\n"
	if kind == "set" && strings.Contains(wait, "Any(") {
		settings += "refines = false\n" // or the check may first find that a node's copy of the set gives another message
	}
	if strings.Contains(server, "ticks") {
		settings += "[mailbox.ticks]\nkind = 'sequence'"
	}
	return checked(t, open(t, dir, settings)).String()
}

func orGiveUp(taking string) string { return "either { " + taking + " } or { skip }" }

func TestAClientMayDropALateMessageButNotUseIt(t *testing.T) {
	const (
		peek = "await answers # <<>>; "
		pop  = "; pop: answers := Tail(answers)"
	)
	for name, c := range map[string]struct{ kind, wait, want string }{
		"it gives up at another number":   {"", orGiveUp("TAKE; if (m.id = id) { got := m.v }"), isOK},
		"it looks in a later step":        {"", orGiveUp("TAKE; look: if (m.id = id) { got := m.v }"), isOK},
		"an operator looks":               {"", orGiveUp("TAKE; if (IsFor(m, id)) { got := m.v }"), isOK},
		"a name has the result":           {"", orGiveUp("TAKE; with (ok = (m.id = id)) { if (ok) { got := m.v } }"), isOK},
		"an expression looks":             {"", orGiveUp(peek + "got := IF Head(answers).id = id THEN Head(answers).v ELSE -2" + pop), isOK},
		"a CASE looks":                    {"", orGiveUp("TAKE; got := CASE m.id # id -> -2 [] m.v = 2 -> 1 [] OTHER -> 0"), isOK},
		"it drops a lower number":         {"", orGiveUp("TAKE; if (m.id < id) { got := -2 } else { got := m.v }"), isOK},
		"it counts before it looks":       {"", "while (got = -1 /\\ left > 0) { " + orGiveUp("TAKE; left := left - 1; look: if (m.id = id) { got := m.v }") + "; next: if (got = -1 /\\ left = 2) { left := 0 } }", isOK},
		"it loops on the number":          {"", "while (m.id # id) { either { TAKE } or { goto done } }; use: got := m.v", isOK},
		"it keeps all, and picks":         {"", `while (\A x \in heap : x.id # id) { either { TAKE; heap := heap \cup {m} } or { goto done } }; use: got := (CHOOSE x \in heap : x.id = id).v`, isOK},
		"it skips as many as it has lost": {"", "either { TAKE; if (behind > 0) { behind := behind - 1; goto wait } else { got := m.v } } or { behind := behind + 1 }", isOK},
		"it draws its own from a set":     {"set", orGiveUp(`with (x \in {y \in answers : y.id = id}) { got := x.v; answers := answers \ {x} }`), isOK},
		"it draws any, and looks":         {"set", orGiveUp(`with (x \in answers) { answers := answers \ {x}; if (x.id = id) { got := x.v } }`), isOK},
		"its own is in a growing set":     {"set", orGiveUp(`with (x \in answers) { await x.id = id; got := x.v }`), isOK},
		"it picks its own":                {"set", `await \E x \in answers : x.id = id; got := Any({x \in answers : x.id = id}).v`, isOK},
		"it picks each, and looks":        {"set", orGiveUp(`await answers # heap; m := Any(answers \ heap); heap := heap \cup {m}; if (m.id = id) { got := m.v } else { goto wait }`), isOK},
		"it picks the highest ever":       {"set", `await \E x \in answers : x.id = id; got := Any({x \in answers : x.id = id}).v + (CHOOSE x \in answers : \A y \in answers : y.v <= x.v).v`, isOK},

		"it confirms by any lower number": {"", orGiveUp("TAKE; if (m.id <= id) { got := 1 }"), isLate},
		"it confirms by the last number":  {"", orGiveUp("TAKE; if (m.id > id - 2) { got := 1 }"), isLate},
		"it confirms what it files":       {"", orGiveUp("TAKE; filed[m.id] := m.v; got := 1"), isLate},
		"it files under its own number":   {"", "either { TAKE; filed[id] := m.v } or { goto done }; use: got := filed[id]", isLate},
		"one answer is like a timeout":    {"", "either { TAKE; got := m.v } or { got := 2 }", isLate},
		"it branches to another read": {"set", `either { with (x \in answers) { answers := answers \ {x}; if (x.v = 2) { goto one } else { goto two } } } or { goto done };
			one: with (x \in answers) { await x.id = id; got := 1; goto done }; two: with (x \in answers) { await x.id = id; got := 0 }`, isLate},
		"it picks a used one again":           {"set", `await answers # {}; got := (CHOOSE x \in answers : TRUE).v`, isLate},
		"it branches on a used one":           {"set", `await answers # {}; if (Any(answers).v = 2) { got := 1 } else { got := 0 }`, isLate},
		"it picks a used one in a quantifier": {"set", `await answers # {}; got := IF \E k \in {2} : Any(answers).v = k THEN 1 ELSE 0`, isLate},
		"it picks a used one in a set":        {"set", `await answers # {}; got := Any({Any(answers).v + k : k \in 1..2})`, isLate},
		"it picks a used one in a CHOOSE":     {"set", `await answers # {}; got := CHOOSE k \in 1..4 : k = Any(answers).v`, isLate},
		"it confirms by a range":              {"", orGiveUp(`TAKE; if (m.id \in 1..id-1) { got := 1 }`), isLate},
		"any refusal ends as a timeout":       {"", orGiveUp("TAKE; if (m.v = 2) { got := -1 } else if (m.id = id) { got := m.v } else { goto wait }"), isLate},
		"it confirms if it finds no veto":     {"", `either { TAKE; heap := heap \cup {m} } or { goto done }; use: if (\E x \in heap : x.id = id /\ x.v = 2) { got := 0 } else { got := 1 }`, isLate},
		"it confirms if none is filed":        {"", "either { TAKE; filed[m.id] := m.v } or { goto done }; use: if (filed[id] = 2) { got := 0 } else { got := 1 }", isLate},
		"it uses any":                         {"", orGiveUp("TAKE; got := m.v"), isLate},
		"it takes any for a confirmation":     {"", orGiveUp(peek + "got := 1" + pop), isLate},
		"it branches on the content":          {"", orGiveUp("TAKE; look: if (m.v > n) { got := 1 } else { got := 0 }"), isLate},
		"it uses what it has dropped":         {"", orGiveUp("TAKE; look: if (m.id # id) { left := 0 }; use: got := m.v"), isLate},
		"it branches on what it dropped":      {"", orGiveUp("TAKE; look: if (m.id # id) { left := 0 }; use: if (m.v = 2) { got := 1 }"), isLate},
		"it compares the wrong way":           {"", orGiveUp("TAKE; if (m.id <= id) { got := m.v }"), isLate},
		"its numbers repeat":                  {"", orGiveUp("TAKE; if (m.id % 2 = id % 2) { got := 1 }"), isLate},
		"it adds up before it looks":          {"", "either { TAKE; got := got + m.v; look: if (m.id # id) { goto wait } } or { skip }", isLate},
		"it counts any towards two":           {"", "while (left > 0) { either { " + peek + "left := left - 1; answers := Tail(answers) } or { goto done } }; all: got := 1", isLate},
		"it draws any from a set":             {"set", orGiveUp(`with (x \in answers) { got := x.v; answers := answers \ {x} }`), isLate},
		"it draws any from a bag":             {"bag", orGiveUp(`with (x \in DOMAIN answers) { got := x.v; answers := IF answers[x] > 1 THEN [answers EXCEPT ![x] = @ - 1] ELSE [y \in DOMAIN answers \ {x} |-> answers[y]] }`), isLate},
		"it draws any from a growing set":     {"set", orGiveUp(`with (x \in answers \ heap) { got := x.v; heap := heap \cup {x} }`), isLate},
		"it draws a used one again":           {"set", `with (x \in answers) { got := x.v }`, isLate},
		"it empties the box before it asks":   {"", orGiveUp("TAKE; got := m.v") + "; flush: answers := <<>>", isLate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, c.want, checkDoubling(t, cmp.Or(c.kind, "sequence"), "", c.wait))
		})
	}
}

// Work that doubled with each if would never end.
func TestAStepOfAClientMayHaveManyIfs(t *testing.T) {
	ifs := strings.Repeat("if (got = 2) { assert n = 1 }; ", 40)
	expect(t, isOK, checkDoubling(t, "sequence", "", orGiveUp("TAKE; if (m.id # id) { goto wait } else { got := m.v }")+"; tidy: "+ifs+"skip"))
}

// withSink has a second server, and tell sends that a constant.
const (
	withSink = `process (Server = 1) { serve: while (TRUE) { ANSWER } } process (Sink = 2) { sink: while (TRUE) { await ticks # <<>>; ticks := Tail(ticks) } }`
	tell     = "ticks := Append(ticks, 0)"
)

func TestALateMessageMayPromptOnlyAnAcknowledgement(t *testing.T) {
	for wait, want := range map[string]string{
		"either { TAKE; " + tell + "; if (behind > 0) { behind := behind - 1; goto wait } else { got := m.v } } or { behind := behind + 1 }": isOK,
		"either { TAKE; " + tell + " } or { goto done }; next: either { TAKE; if (m.id = id) { got := 1 } } or { skip }":                     isLate,
		"either { TAKE; if (m.v = 2) { got := -1 } else if (m.id = id) { got := 1 } else { goto wait } } or { " + tell + " }":                isLate,
		"either { TAKE; if (m.v = 2) { " + tell + "; goto wait } } or { skip }":                                                              isLate,
	} {
		expect(t, want, checkDoubling(t, "sequence", withSink, wait))
	}
}

func TestAMessageIsLateOnlyIfARequestHasCausedIt(t *testing.T) {
	const (
		first = "TAKE; got := m.v"
		push  = "answers := Append(answers, [id |-> 0, v |-> 7])"
		clock = `process (Clock = 2) variable t = 0; { tick: while (t < 3) { t := t + 1; ticks := Append(ticks, t) } }`
		take  = "await asks # <<>>; asks := Tail(asks); "
		tick  = "await ticks # <<>>; ticks := Tail(ticks); "
	)
	for name, c := range map[string]struct{ server, wait, want string }{
		"a server answers twice":  {"process (Server = 1) { serve: while (TRUE) { ANSWER; again: " + push + " } }", first, isLate},
		"a server waits for more": {"process (Server = 1) { serve: while (TRUE) { " + take + "later: " + tick + push + " } }" + clock, "either { " + first + " } or { skip }", isLate},
		"a relay has other news":  {"process (Server = 1) { serve: while (TRUE) { either { " + take + "} or { " + tick + push + " } } }" + clock, first, isOK},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, c.want, checkDoubling(t, "sequence", c.server, c.wait))
		})
	}
}

// The first value that is proposed stays decided, and each request is told so.
func TestARequestMayRelyOnAnOldMessageOfASetThatOnlyGrows(t *testing.T) {
	const (
		once   = `IF chosen = 0 THEN m.v ELSE chosen`
		filter = `with (x \in {y \in msgs : y.type = "decided"}) { got := x.v }`
		guard  = `with (x \in msgs) { await x.type = "decided"; got := x.v }`
		branch = `with (x \in msgs, type = x.type) { if (type = "decided") { got := x.v } else { goto wait } }`
		choose = `await \E x \in msgs : x.type = "decided"; got := (CHOOSE x \in msgs : x.type = "decided").v`
	)
	for _, wait := range []string{filter, guard, branch, choose} {
		for decision, want := range map[string]string{once: isOK, "m.v": isLate} {
			dir := algorithmIn(t, `variables msgs = {};
    process (Client = 0) variables id = 0, got = 0; {
    ask:  while (id < 2) { id := id + 1; with (n \in 1..N) { msgs := msgs \cup {[type |-> "ask", id |-> id, v |-> n]} };
    wait: `+wait+`; done: skip } }
    process (Server = 1) variables chosen = 0, served = {}; {
    serve: while (TRUE) { with (m \in {y \in msgs : y.type = "ask"} \ served) {
        chosen := `+decision+`; served := served \cup {m}; msgs := msgs \cup {[type |-> "decided", id |-> m.id, v |-> chosen]} } } }`, "")
			must(t, os.WriteFile(filepath.Join(dir, "M.cfg"), []byte("CONSTANT N = 2\nCHECK_DEADLOCK FALSE"), 0o600))
			expect(t, want, checked(t, open(t, dir, "[mailbox.msgs]\nkind = 'set'\n[client.Client]\nrequests = ['ask']\nreply.done = 'got'")).String())
		}
	}
}

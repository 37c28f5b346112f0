package plain_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/front/lower"
)

const (
	// The server takes a second message for a mistake.
	askedOnce = `variables asks = <<>>, seen = 0;
    process (Client = 0) { ask: with (n \in 1..N) { asks := Append(asks, n) } }
    process (Server = 1) { serve: while (TRUE) { await asks # <<>>; assert seen = 0; seen := Head(asks); asks := Tail(asks) } }`
	asks   = "[constants]\nN = '2'\n[mailbox.asks]\nkind = 'sequence'\n"
	client = asks + "[client.Client]\nrequests = ['ask']\n"
)

func TestACheckSeesAClientBeginAgain(t *testing.T) {
	dir := algorithmIn(t, askedOnce, "")
	expect(t, "ok: ", checked(t, open(t, dir, client)).String())
	expect(t, "assertion", checked(t, open(t, dir, client+"rounds = 2")).String())
}

func TestAModelEndsAfterItsClientsLastRound(t *testing.T) {
	dir := algorithmIn(t, `variable asks = <<>>;
    fair process (Client = 0) { ask: asks := Append(asks, 1) }
    fair process (Server = 1) { serve: await asks # <<>>; asks := Tail(asks) }`, "")
	must(t, os.WriteFile(filepath.Join(dir, "M.cfg"), []byte("CONSTANT N = 2\nPROPERTY Termination"), 0o600))
	expect(t, "ok: 7 distinct", checked(t, open(t, dir, client+"rounds = 2")).String())
}

// echoed is a client whose server answers each request so many times.
func echoed(times, client string) string {
	return `variables asks = <<>>, answers = <<>>;
    process (Client = 0) variables id = 0, m = 0; { ` + client + ` }
    process (Server = 1) { serve: while (TRUE) { await asks # <<>>; answers := answers \o [i \in 1..` + times + ` |-> Head(asks)]; asks := Tail(asks) } }`
}

func TestACheckFindsAReplyThatIsWrongOrHasNoValue(t *testing.T) {
	const (
		send    = "id := id + 1; asks := Append(asks, id); "
		receive = "await answers # <<>>; m := Head(answers); answers := Tail(answers); "
		once    = "ask: " + send + "wait: " + receive
		sorts   = "ask: while (id < N) { " + send + "wait: " + receive + "look: if (m # id) { goto wait }; got: skip }"
		oneLoop = "ask: while (TRUE) { either { await id < N; " + send + "} or { " + receive + "} }"
	)
	for _, c := range []struct{ times, client, settings, want string }{
		{"2", sorts, "reply.wait = 'm'", "wait is reached on a late message"},
		{"2", once + "more: " + receive, "reply.wait = 'm'\nreply.more = 'm'", "more is reached when its request already has a reply"},
		{"2", sorts, "reply.got = 'm'", "ok: "},
		{"2", oneLoop, "reply.'ask/2' = 'm'", "ask/2 is reached when its request already has a reply"},
		{"1", oneLoop, "reply.'ask/2' = 'm'", "ok: "},
		{"2", once, "rounds = 2", "a round leaves a message in answers"},
		{"1", once, "rounds = 2\nreply.wait = 'Head(answers)'", "ok: "},
		{"1", "ask: " + send + "wait: await answers # <<>>; m := Head(answers) || answers := SubSeq(answers, 2, m)", "reply.wait = 'answers[1]'", "ok: "},
		{"1", once, "reply.wait = 'answers[2]'", "the reply of wait"},
	} {
		dir := algorithmIn(t, echoed(c.times, c.client), "")
		must(t, os.WriteFile(filepath.Join(dir, "M.cfg"), []byte("CONSTANT N = 2\nCHECK_DEADLOCK FALSE"), 0o600))
		expect(t, c.want, checked(t, open(t, dir, client+c.settings+"\n[mailbox.answers]\nkind = 'sequence'")).String())
	}
}

func TestACheckFindsAReplyFromALateMessage(t *testing.T) {
	const (
		ask     = `ask: while (id < 3) { id := id + 1; with (n \in 1..N) { asks := Append(asks, %s) }; `
		receive = "m := Head(answers); answers := Tail(answers); "
		late    = "is reached on a late message"
	)
	for _, c := range []struct{ sent, wait, reply, want string }{
		{"n", "wait: either { await answers # <<>>; " + receive + "} or { skip } }", "'wait/1'", late},
		{"id", "wait: either { await answers # <<>>; " + receive + "} or { m := 0 }; got: skip }", "got", late},
		{"n", "wait: if (answers # <<>>) { " + receive + "} else { m := 0 } }", "wait", late},
		{"id", "wait: either { await answers # <<>>; " + receive + "look: if (m # id) { goto wait } } or { m := 0 }; got: skip }", "got", "ok: "},
		{"n", "wait: await answers # <<>>; " + receive + "}", "wait", "ok: "},
		{"id", "again: either { asks := Append(asks, id) } or { skip }; wait: await answers # <<>>; " + receive + "}", "wait", late},
		{"id", "again: asks := Append(asks, id); wait: await answers # <<>>; " + receive + "look: if (m # id) { goto wait }; got: skip }", "got", "ok: "},
		{"id", "again: asks := Append(asks, id); first: await answers # <<>>; " + receive + "wait: await answers # <<>>; " + receive + "}", "wait", "ok: "},
		{"id", "first: await answers # <<>>; " + receive + "asks := Append(asks, id); got: skip }", "got", late},
		{"id) \\o SubSeq(<<id>>, 1, 1", "wait: await answers # <<>>; " + receive + "}", "wait", late},
	} {
		dir := algorithmIn(t, echoed("1", fmt.Sprintf(ask, c.sent)+c.wait), "")
		must(t, os.WriteFile(filepath.Join(dir, "M.cfg"), []byte("CONSTANT N = 2\nCHECK_DEADLOCK FALSE"), 0o600))
		expect(t, c.want, checked(t, open(t, dir, client+"reply."+c.reply+" = 'm'\n[mailbox.answers]\nkind = 'sequence'")).String())
	}
}

func TestALateMessageMayAnswerOnlyARetry(t *testing.T) {
	for sent, want := range map[string]string{"self": "is reached on a late message", "id": "is reached on a late message", "m + 1": "ok: "} {
		dir := algorithmIn(t, echoed("1", `ask: while (id < 2) { id := id + 1; asks := Append(asks, `+sent+`);
    wait: either { await answers # <<>>; m := Head(answers); answers := Tail(answers) } or { skip } }`), "")
		must(t, os.WriteFile(filepath.Join(dir, "M.cfg"), []byte("CONSTANT N = 2\nCHECK_DEADLOCK FALSE"), 0o600))
		expect(t, want, checked(t, open(t, dir, client+"reply.'wait/1' = 'm'\n[mailbox.answers]\nkind = 'sequence'")).String())
	}
}

func TestAClientWhoseNodeWouldLeaveItsModelIsRefused(t *testing.T) {
	const send = "asks := Append(asks, n) }"
	for _, c := range []struct{ locals, step, settings, want string }{
		{"", `either { with (n \in 1..N) { mine := {n}; ` + send + ` } or { with (n \in mine) { ` + send + " }", "values.n = 'Nat'", "this set depends on mine"},
		{"", `with (k \in 1..N, n \in (1..N) \ {k}) { ` + send, "values.n = 'Nat'", "this set depends on k"},
		{"", `with (k \in 1..N, n \in (1..N) \ {k}) { ` + send, `values.n = 'Nat \ {k}'`, ""},
		{"", `either { with (n \in {1}) { ` + send + ` } or { with (n \in {2}) { ` + send + " }", "values.n = 'Nat'", "two different sets"},
		{"", `either { with (n \in 1..N) { ` + send + ` } or { with (n \in 1..3) { ` + send + " }", "values.n = 'Nat'", ""},
		{"", `either { await answers # <<>>; with (n \in 1..N) { ` + send + ` } or { with (n \in 1..N) { ` + send + " }", "", "would choose n by itself"},
		{"", `either { with (n \in 1..N) { await Len(answers) >= n; ` + send + ` } or { with (n \in 1..N) { ` + send + " }", "", ""},
		{`, k \in 1..N, quoted = rate`, `with (n = k * quoted) { ` + send, "", "rate may have changed by then"},
		{`, quoted = rate, k \in 1..N`, `with (n = k * quoted) { ` + send, "", ""},
	} {
		p := open(t, algorithmIn(t, `variables asks = <<>>, answers = <<>>, rate = 1;
    process (Client = 0) variables mine = {}`+c.locals+`; { ask: `+c.step+`; wait: await answers # <<>> }
    process (Market = 2) { move: rate := 5 }
    process (Server = 1) { serve: await asks # <<>>; answers := Append(answers, Head(asks)) }`, ""),
			client+c.settings+"\n[mailbox.answers]\nkind = 'sequence'\n[[node]]\nprocesses = ['Client', 'Market']")
		_, err := build.Source(t.Context(), build.Options{Project: p, Unchecked: true})
		expect(t, cmp.Or(c.want, "^<nil>$"), fmt.Sprint(err))
		_, err = lower.Load(p.Production(nil)) // as for a cluster that has it
		must(t, err)
	}
}

func TestARoundLeavesNoMessageInASharedSet(t *testing.T) {
	for take, want := range map[string]string{`answers := answers \ {self}`: "ok: ", "skip": "a round leaves a message in answers"} {
		dir := algorithmIn(t, `variables asks = <<>>, answers = {};
    process (Client \in 1..N) { ask: asks := Append(asks, self); wait: await self \in answers; `+take+` }
    process (Server = 0) { serve: while (TRUE) { await asks # <<>>; answers := answers \cup {Head(asks)}; asks := Tail(asks) } }`, "")
		must(t, os.WriteFile(filepath.Join(dir, "M.cfg"), []byte("CONSTANT N = 2\nCHECK_DEADLOCK FALSE"), 0o600))
		expect(t, want, checked(t, open(t, dir, client+"rounds = 2\n[mailbox.answers]\nkind = 'set'\nto = 'm'")).String())
	}
}

func TestMistakesInAClientsSettingsAreExplained(t *testing.T) {
	for settings, want := range map[string]string{
		asks + "[client.Nobody]\nrequests = ['ask']":               "no such plain process",
		"model_only = ['Client']\n[client.Client]":                 "leave it out of model_only",
		asks + "[client.Client]":                                   `as in requests = \["ask"\]`,
		asks + "[client.Client]\nrequests = ['serve']":             "the process has no label serve",
		asks + "[client.Server]\nrequests = ['serve']\nrounds = 2": "this one never does",
		client + "rounds = 1":                                      "rounds is at least 2",
		client + "reply.serve = '1'":                               "no label or branch serve",
		client + "reply.ask = 'seen'":                              "reads seen here, which is the state of another process",
		client + "reply.ask = 'Len(asks)'":                         "a node sees only its own",
		client + "values.k = 'Nat'":                                `with \(k \\in`,
		client + "types.n = 'Bytes'":                               "shows its type, which is Int",
	} {
		_, err := build.Source(context.Background(), build.Options{Project: open(t, algorithmIn(t, askedOnce, ""), settings), Unchecked: true})
		if err == nil {
			t.Fatalf("it was built with\n%s", settings)
		}
		expect(t, want, err.Error())
	}
}

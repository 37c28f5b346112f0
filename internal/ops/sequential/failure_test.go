package sequential_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"instep/internal/model/project"
	"instep/internal/ops/sequential"
	"instep/internal/ops/subject"
	"instep/internal/ops/workload"
)

// openAdder gives a machine whose one write may overflow. Each of some texts in it is replaced by the next.
func openAdder(t *testing.T, texts ...string) *subject.Subject {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"instep.toml": `extends = "replication"
root = "adder.tla"
[[resource.clients.command]]
syntax = "ADD key:key n:int"
request = '[op |-> "add", key |-> key, args |-> <<n>>]'`,
		"adder.tla": "---- MODULE adder ----\nEXTENDS Replica\n====",
		"Commands.tla": `---- MODULE Commands ----
EXTENDS StateMachine
Sums == INSTANCE Table WITH Name <- "sums", Key <- STRING, Row <- Int
Held(s, k) == IF Sums!Has(s, k) THEN Sums!Get(s, k) ELSE 0
Step(s, c) == CASE c.op = "add" -> Does(Ok, <<Sums!Put(c.key, Held(s, c.key) + ToInt(c.args[1]))>>)
IsRead(c) == c.op = "sum"
Query(s, c) == Number(Held(s, c.key))
Examples == {Cmd("add", <<"k", "1">>)}
====`,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(strings.NewReplacer(texts...).Replace(text)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	p, err := project.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	adder, err := subject.Open(t.Context(), p, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return adder
}

func TestAnOverflowIsNamedBeforeTheReplyThatItUpsets(t *testing.T) {
	const (
		full      = "ADD k 9223372036854775807 -> +OK"
		failed    = "ONCE k 0 id ADD k 1 -> -ERR the command was not run: its code in Commands.tla fails on this request"
		codeFails = "the code of a command fails"
	)
	adder := openAdder(t)
	for name, c := range map[string]struct {
		script      []string
		begins, has string
	}{
		"in the specification": {[]string{full, "NUMBERED s 1 ADD k 1 -> -NOSESSION the session is not open"}, codeFails, "Commands.tla:5:"},
		"on a node":            {[]string{full, failed, "TICKET k -> :1"}, codeFails, "ONCE k 0 id ADD k 1"},
		"after a wrong reply":  {[]string{full, "TICKET k -> :1", failed}, "the history is not linearizable", "TICKET"},
	} {
		var attempts []workload.Attempt
		for i, line := range c.script {
			request, reply, _ := strings.Cut(line, " -> ")
			a := workload.Attempt{Conn: i, Request: strings.Fields(request), Outcome: workload.Answered, Reply: reply,
				Call: time.Duration(2 * i), Return: time.Duration(2*i + 1)}
			if line == failed {
				a.Command, a.Outcome = "ONCE key:key ticket:int(0..) id:bytes(1..64) command:write", workload.Refused
			}
			attempts = append(attempts, a)
		}
		v, err := adder.Specification.Judge(sequential.History{Attempts: attempts, Complete: true, Groups: 1}, 1)
		if err != nil || !strings.HasPrefix(v.Reason, c.begins) || !strings.Contains(v.Reason, c.has) || v.CodeFails != (c.begins == codeFails) {
			t.Errorf("%s: %v\n%s", name, err, v.Reason)
		}
	}
}

func TestRepliesOfWhichTheSpecificationHasLostTrackAreUnjudged(t *testing.T) {
	const put = "Sums!Put(c.key, Held(s, c.key) + ToInt(c.args[1]))"
	for name, machine := range map[string][]string{
		"it stores the time": {put, "Sums!Put(c.key, s.now)", "IsRead(c)", `TimedOps == {"add"} IsRead(c)`},
		"a reply is pending": {"Does(Ok,", "Does(Pending(c.key),"},
		"an alarm recurs":    {put, put + ", Alarm(s.now + 1, c)", "IsRead(c)", `TimedOps == {"add"} AlarmOps == {"add"} IsRead(c)`},
	} {
		var attempts []workload.Attempt
		for i, reply := range []string{"+OK", ":77"} {
			attempts = append(attempts, workload.Attempt{Conn: i, Request: []string{"ADD", "k", "1"}, Outcome: workload.Answered, Reply: reply,
				Call: time.Duration(2 * i), Return: time.Duration(2*i + 1), Sent: 10_000})
		}
		v, err := openAdder(t, machine...).Specification.Judge(sequential.History{Attempts: attempts}, 1)
		if err != nil || v.Free > 0 || v.Unjudged == 0 {
			t.Errorf("%s: %+v, %v", name, v, err)
		}
	}
}

package machines

import (
	"path/filepath"
	"regexp"
	"testing"

	"instep/internal/model/project"
)

// opening is the bank, whose OPEN also refuses an account k if a condition holds.
func opening(t *testing.T, condition string) *project.Project {
	t.Helper()
	return edited(t, "bank", "IF Accounts!Has(s, k) THEN", "IF ("+condition+`) \/ Accounts!Has(s, k) THEN`)
}

// peeking is the store with one more read, which has this syntax and this reply.
func peeking(t *testing.T, syntax, reply string) *project.Project {
	t.Helper()
	dir := edited(t, "kv", `c.op \in {"get",`, `c.op \in {"peek", "get",`, `[] c.op = "strlen"`, `[] c.op = "peek" -> `+reply+` [] c.op = "strlen"`).Dir
	edit(t, filepath.Join(dir, project.FileName), `syntax = "GET key:key"`, `syntax = "`+syntax+`"
request = '[op |-> "peek", key |-> key, args |-> <<other>>]'
reads = true

[[resource.clients.command]]
syntax = "GET key:key"`)
	return must(project.Open(dir))
}

func TestAStringOfAnotherSlotIsNotRead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		design *project.Project
		want   string
	}{
		"a fixed key":      {opening(t, `"b" \in DOMAIN s.strings`), `Commands.tla:14:.*reads the string 'b'.*declare.*OPEN {k}`},
		"its absence":      {opening(t, `"opening" \o " hours" \notin DOMAIN s.strings`), `reads the string 'opening hours'.*OPEN {k}`},
		"all keys":         {opening(t, `DOMAIN s.strings # {}`), `depends on strings of other slots.*OPEN {k}`},
		"an argument":      {peeking(t, "PEEK key:key other", "LookupString(s, c.args[1])"), `reads the string '1'.*PEEK {k} 1`},
		"an anykey":        {peeking(t, "PEEK key:key other:anykey", "Lookup(s.strings, c.args[1])"), `reads the string '1'.*PEEK {k} 1`},
		"an intersection":  {peeking(t, "PEEK key:key other", `Number(Cardinality(Keys(c) \cap DOMAIN s.strings))`), `reads the string '1'.*PEEK {k} 1`},
		"a stored pointer": {peeking(t, "PEEK key:key other", "IF HasString(s, c.key) THEN LookupString(s, s.strings[c.key]) ELSE Null"), `reads the string.*a run of.*PEEK {k}`},
		"in a message": {
			edited(t, "bank", `IF Accounts!Has(s, to) /\`, `IF ~HasString(s, from) /\ Accounts!Has(s, to) /\`), `reads the string '{k}'.*a run of.*TRANSFER {k}`,
		},
		"in an alarm": {
			edited(t, "bank", "credit |-> credit])", `credit |-> credit]), Alarm(s.now, Cmd("late", <<k>>))`, `AlarmOps == {`, `AlarmOps == {"late", `,
				`[] c.op = "credit"`, `[] c.op = "late" -> Does(LookupString(s, "fee"), <<>>) [] c.op = "credit"`),
			`reads the string 'fee'.*OPEN {k}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := tryCommands(t, test.design); err == nil || !regexp.MustCompile(test.want).MatchString(err.Error()) {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

func TestAStringOfTheSameSlotMayBeRead(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]*project.Project{
		"a declared key":  peeking(t, "PEEK key:key other:key", "LookupString(s, c.args[1])"),
		"a longer key":    opening(t, `HasString(s, k \o ":closed")`),
		"a key in braces": opening(t, `HasString(s, "closed:{" \o k \o "}")`),
		"all of the slot": opening(t, `\E key \in DOMAIN s.strings : HasString(s, key) /\ ClusterSlot(key) = ClusterSlot(k)`),
		"another domain":  opening(t, `"b" \in DOMAIN [a |-> 1] \/ 2 \in DOMAIN <<k>>`),
		// The message would fail if a transfer could come before it.
		"behind a lock": edited(t, "bank", "credit |-> credit])", `credit |-> credit]), Lock(k, ""), Send(Cmd("opened", <<k>>))`,
			`MessageOps == {`, `LockingOps == {"open"}  MessageOps == {"opened", `,
			`[] c.op = "credit"`, `[] c.op = "opened" /\ Accounts!Get(s, c.key).balance = 0 -> Does(LookupString(s, c.key), <<Unlock(c.key)>>)
      [] c.op = "credit"`),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := tryCommands(t, p); err != nil {
				t.Error(err)
			}
		})
	}
}

// The bank stores no string, so all that it stores are integers.
func TestAScanMayUseAValueBeforeItTestsTheSlot(t *testing.T) {
	t.Parallel()
	p := opening(t, `\E key \in DOMAIN s.strings : ToInt(s.strings[key]) > 0 /\ ClusterSlot(key) = ClusterSlot(k)`)
	if err := tryCommands(t, p); err != nil {
		t.Error(err)
	}
}

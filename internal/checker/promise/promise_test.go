package promise_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/checker/promise"
	"instep/internal/front/lower"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

const module = `---- MODULE M ----
EXTENDS Integers, Sequences, Instep
(* --mpcal M {
    mapping macro Queue {
        read { await $variable # <<>>; with (m = Head($variable)) { $variable := Tail($variable); yield m; } }
        write { yield Append($variable, $value); }
    }
    mapping macro Heap {
        read { with (i \in DOMAIN $variable, m = $variable[i]) {
            $variable := SubSeq($variable, 1, i - 1) \o SubSeq($variable, i + 1, Len($variable)); yield m; } }
        write { yield Append($variable, $value); }
    }
    mapping macro Sieve {
        read { with (i \in DOMAIN $variable, m = $variable[i]) { $variable := SubSeq($variable, i + 1, Len($variable)); yield m; } }
        write { either { yield Append($variable, $value); } or { yield $variable; } }
    }
    mapping macro Set {
        read { with (m \in $variable) { $variable := $variable \ {m}; yield m; } }
        write { yield $variable \cup {$value}; }
    }
    archetype Node(ref net[_]) variable m = 0; { say: %s; hear: m := net[self]; }
    variable mail = [p \in 1..3 |-> %s];
    process (N \in 1..3) == instance Node(ref mail[_]) mapping @1[_] via %s;
} *)
====`

func TestAMacroMayPromiseNoMoreThanItsLink(t *testing.T) {
	const (
		toAny   = `with (to \in 1..3) { net[to] := 1; }`
		toNext  = `net[(self % 3) + 1] := 1`
		fromOne = `if (self = 1) { ` + toAny + ` }`
		order   = "order of senders on mail"
		loss    = "loss on mail"
	)
	for _, c := range []struct {
		macro, empty, kind, send string
		liveness                 bool
		want                     []string
	}{
		{"Queue", "<<>>", "reliable-link", toAny, false, []string{order}},
		{"Queue", "<<>>", "reliable-link", toNext, false, nil},
		{"Queue", "<<>>", "reliable-link", fromOne, false, nil},
		{"Queue", "<<>>", "link", toNext, false, []string{loss}},
		{"Heap", "<<>>", "reliable-link", toAny, true, nil},
		{"Heap", "<<>>", "link", toAny, false, nil},
		{"Heap", "<<>>", "link", toAny, true, []string{loss}},
		{"Sieve", "<<>>", "link", toNext, true, nil},
		{"Sieve", "<<>>", "link", toAny, true, []string{order}},
		{"Set", "{}", "reliable-link", toAny, false, []string{"equal messages on mail"}},
		{"ReliableLink", "<<>>", "reliable-link", toAny, true, nil},
	} {
		got := promises(t, fmt.Sprintf(module, c.send, c.empty, c.macro), "mail", c.kind, c.liveness)
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v: the promises are %q", c, got)
		}
	}
}

const watching = `---- MODULE M ----
EXTENDS Integers, Instep
(* --mpcal M {
    mapping macro Perfect { read { yield $variable; } write { yield $value; } }
    mapping macro Mistaken { read { either { yield TRUE; } or { yield $variable; } } write { yield $value; } }
    mapping macro Any { read { with (b \in BOOLEAN) { yield b; } } write { yield $value; } }
    archetype Node(ref fd[_]) variable next = 1; { watch: if (fd[next]) { next := 2; }; }
    variable dead = [p \in 1..3 |-> %s];
    process (N \in 1..3) == instance Node(ref dead[_]) %s;
} *)
====`

func TestADetectorMustBeAbleToSuspectALiveNode(t *testing.T) {
	for _, c := range []struct {
		mapping, initial string
		isPerfect        bool
	}{
		{"mapping @1[_] via Perfect", "FALSE", true},
		{"", "FALSE", true},
		{"mapping @1[_] via Mistaken", "FALSE", false},
		{"mapping @1[_] via Any", "FALSE", false},
		{"mapping @1[_] via Detector", "1", false},
	} {
		got := promises(t, fmt.Sprintf(watching, c.initial, c.mapping), "dead", "detector", false)
		if slices.Contains(got, "false suspicion on dead") != c.isPerfect {
			t.Errorf("%+v: the promises are %q", c, got)
		}
	}
}

// promises names those of a module whose variable is a resource of some kind.
func promises(t *testing.T, text, variable, kind string, liveness bool) (names []string) {
	p := &project.Project{Module: filepath.Join(t.TempDir(), "M.tla")}
	p.Resources = map[string]project.Resource{variable: {Kind: kind}}
	must(t, os.WriteFile(p.Module, []byte(text), 0o600))
	d, err := lower.Load(p.Production(nil))
	must(t, err)
	placed, err := layout.Of(d, p.Settings)
	must(t, err)
	for _, found := range promise.Find(d, placed, liveness) {
		names = append(names, found.Name)
	}
	return names
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

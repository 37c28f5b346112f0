package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

// branches has two nodes, each with its part of held. It has a migration for each of the rules.
func branches(t *testing.T, rules ...string) *project.Project {
	dir := t.TempDir()
	settings := ""
	for i, rule := range rules {
		settings += "[[migration]]\nname = '" + strings.Repeat("m", i+1) + "'\nforward." + rule + "\n"
	}
	noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte(settings), 0o600))
	noError(t, os.WriteFile(filepath.Join(dir, "branches.tla"), []byte(`---- MODULE branches ----
EXTENDS Integers, Sequences, Instep
Each(f, F(_)) == [k \in DOMAIN f |-> F(f[k])]
RECURSIVE Sum(_, _)
Sum(f, n) == IF n = 0 THEN 0 ELSE f[n] + Sum(f, n - 1)
(* --mpcal branches {
    archetype Branch(ref port[_], ref money[_])
    variables last = 0; \* @durable
    { serve: while (TRUE) { with (r = port[self]) { money[self] := money[self] + r.body; last := r.body; port[self] := r; }; }; }
    variables
        \* @type: Int -> Int;
        clients = Ports({1, 2}),
        held = [s \in {1, 2} |-> 0];  \* @durable
    process (S \in {1, 2}) == instance Branch(ref clients[_], ref held[_]) mapping @1[_] via Port;
} *)
====`), 0o600))
	return must(project.Open(dir))
}

const gathering = `held = '[s \in {1, 2} |-> IF s = 1 THEN old.held[1] + old.held[2] ELSE 0]'`

func TestAnUncheckedUpgradeRefusesToReadAnotherNodesPart(t *testing.T) {
	t.Parallel()
	p := upPurse(t, branches(t))
	for _, stop := range []bool{false, true} {
		p.change(branches(t, gathering), stop, "may read another node's part of held")
	}
	p.change(branches(t, `held = '[s \in {1, 2} |-> 2 * old.held[s]]'`), true, "")
}

func TestTheTextOfAMigrationShowsWhosePartsItReads(t *testing.T) {
	t.Parallel()
	versionOf := func(p *project.Project) *version {
		built := must(build.Source(t.Context(), build.Options{Project: p, Unchecked: true}))
		return &version{Version: mixed.Version{Project: p, Schema: built.Schema}}
	}
	old := versionOf(branches(t))
	for rules, isOwn := range map[string]bool{
		`held = 'old.held'`:    true,
		`last = '-old.last'`:   true,
		`last = 'old.held[1]'`: false,
		gathering:              false,
		`held = '[s \in DOMAIN old.held |-> old.held[s] + old.last]'`:                    true,
		`held = '[s \in {1, 2} |-> old.held[3 - s]]'`:                                    false,
		`held = '[s \in {1, 2} |-> old.held[old.last]]'`:                                 false,
		`held = '[s \in {1, 2} |-> IF s = 1 THEN old.held[1] ELSE -old.held[2]]'`:        true,
		`held = '[s \in {1, 2} |-> IF old.held[1] > 0 THEN old.held[s] ELSE 0]'`:         false,
		`held = '[s \in {1, 2} |-> LET k == s + 0 h == old.held IN h[k]]'`:               true,
		`held = '[s \in {1, 2} |-> LET At(k) == old.held[k] IN At(s) + At(3 - s)]'`:      false,
		`held = '[s \in {1, 2} |-> Sum(<<old.held[s]>>, 1)]'`:                            true,
		`held = '[s \in {1, 2} |-> Sum(old.held, 2)]'`:                                   false,
		`held = '[s \in {1, 2} |-> CHOOSE n \in {old.held[k] : k \in {1, 2}} : TRUE]'`:   false,
		`held = 'LET f[k \in 0..2] == IF k = 0 THEN 0 ELSE f[k - 1] + old.held[k] IN f'`: false,
		`held = 'Each(old.held, LAMBDA n : n + 1)'`:                                      true,
		`held = 'Each(old.held, LAMBDA n : n + old.held[1])'`:                            false,
		`held = '<<old.held[1], old.held[2] + 1>>'`:                                      true,
		`held = '<<old.held[2], old.held[1]>>'`:                                          false,
		`held = '[old.held EXCEPT ![1] = @ + 1, ![2] = old.held[2] - 1]'`:                true,
		`held = '[old.held EXCEPT ![1] = @ + old.held[2]]'`:                              false,
		`held = 'old.held';held = '[s \in {1, 2} |-> old.held[s] + 1]'`:                  true,
		gathering + `;held = 'old.held'`:                                                 false,
	} {
		if err := (Options{}).requireOwnParts(old, versionOf(branches(t, strings.Split(rules, ";")...))); (err == nil) != isOwn {
			t.Errorf("%s gives %v", rules, err)
		}
	}
}

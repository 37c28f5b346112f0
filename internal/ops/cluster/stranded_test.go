package cluster

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

// widerMachine is tipMachine with its balances in a further table, behind a level.
func widerMachine(t *testing.T) *project.Project {
	return rewritten(t, tipMachine(t, "", "count"),
		"Balance(s, k) == IF", `Balance(s, k) == IF Since(s, "wider") /\ Tips!Has(s, k) THEN Tips!Get(s, k).count ELSE IF`,
		"Add(s, k, n) == ", `Add(s, k, n) == IF Since(s, "wider") THEN Tips!Put(k, [count |-> Balance(s, k) + n]) ELSE `,
		"MessageOps ==", "NewCommands == <<\"wider\">>\nMessageOps ==")
}

func TestOnlyTablesThatOldCommandsUseAreStranded(t *testing.T) {
	t.Parallel()
	const fixes = 56
	at := func(design *project.Project, level int64) *version {
		return &version{Version: mixed.Version{Project: design, Schema: &schema.Schema{Level: level}}}
	}
	const added = `"due", "later", "never", "tipped", "tip"`
	old, store := at(tipMachine(t, "", ""), fixes), at(must(project.Open(storeDesign)), fixes)
	read := rewritten(t, tipMachine(t, added, "count"), "Number(Balance(s, c.key))", "IF Tips!Has(s, c.key) THEN Null ELSE Number(Balance(s, c.key))")
	debits := rewritten(t, tipMachine(t, "", ""), "Accounts ==", `Debits == INSTANCE Table WITH Name <- "q", Key <- STRING, Row <- Int`+"\nAccounts ==")
	for name, c := range map[string]struct {
		later, earlier *version
		want           string
	}{
		"behind a level":       {at(widerMachine(t), fixes+1), old, "t"},
		"only of new commands": {at(tipMachine(t, added, "count"), fixes+5), old, ""},
		"read by an old one":   {at(read, fixes+5), old, "t"},
		"the store's debits":   {store, old, "q"},
		"the store's vouchers": {store, at(debits, fixes), ""},
		"back to 0.4.0":        {store, at(must(project.Open(releasedStore(t, "271c1f22"))), 16), ""},
	} {
		if got := must(strandedTable(c.later, c.earlier)); got != c.want {
			t.Errorf("%s: got %q", name, got)
		}
	}
	requireRefusal(t, keepTables(nil, store, old, true), "name the earlier design")
	succeed(t, keepTables(nil, store, old, false))
}

func TestALevelStaysLowOnlyWhileEachGroupWaitsForANode(t *testing.T) {
	t.Parallel()
	node := func(group int, design, level string) Node {
		var n Node
		if n.Group, n.Design = group, design; design != "" {
			n.up, n.Vars = true, map[string]any{schema.LevelVar: json.Number(level)}
		}
		return n
	}
	waiting := []Node{node(0, "new", "1"), node(0, "old", "1")}
	for name, c := range map[string]struct {
		second []Node
		want   bool
	}{
		"an old node":   {[]Node{node(1, "new", "1"), node(1, "old", "1")}, true},
		"a silent node": {[]Node{node(1, "new", "1"), node(1, "", "")}, true},
		"about to rise": {[]Node{node(1, "new", "1"), node(1, "new", "1")}, false},
		"risen":         {[]Node{node(1, "new", "2"), node(1, "", "")}, false},
		"all silent":    {[]Node{node(1, "", ""), node(1, "", "")}, false},
	} {
		if s := (&Status{Nodes: slices.Concat(waiting, c.second)}); s.staysAtOrBelow(1, "new") != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestAReversalStrandsNoRows(t *testing.T) {
	t.Parallel()
	_, o := upStore(t, deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true}}, tipMachine(t, "", ""))
	isNoted := false
	o.Build.Progress = func(format string, _ ...any) { isNoted = isNoted || strings.Contains(format, "use the new table") }
	change := func(design *project.Project) error {
		o.Build.Project = design
		_, err := Upgrade(t.Context(), UpgradeOptions{Options: o})
		return err
	}
	if succeed(t, change(widerMachine(t))); !isNoted {
		t.Error("the upgrade did not say that it cannot be reversed")
	}
	requireRefusal(t, change(nil), `lacks the table "t"`)
	requireRefusal(t, change(tipMachine(t, "", "")), `lacks the table "t"`)
}

package backup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/model/project"
	"instep/runtime/declare"
)

func TestAFileWithoutShapesNeedsItsDesignUnlessThatIsAStockOne(t *testing.T) {
	const asks = "--from DESIGN"
	type shapes = map[string]string
	for name, c := range map[string]struct {
		table, read string
		stated      shapes
		refusal     string
	}{
		"a table of one's own":       {"t", "new", nil, asks},
		"the same by the operator":   {"t", "new", shapes{"t": "new"}, ""},
		"another by the operator":    {"t", "new", shapes{"t": "old"}, "has the shape old"},
		"a design without the table": {"a", releasedShapes["a"], shapes{"t": "new"}, asks},
		"the bank":                   {"a", releasedShapes["a"], nil, ""},
		"the bank with a new field":  {"a", "new", nil, asks},
	} {
		cluster := newFakeCluster(t)
		cluster.Abilities, cluster.Tables, cluster.StatedTables = &Abilities{Rows: true}, shapes{c.table: c.read}, c.stated
		cluster.Declared = []string{c.table}
		_, err := Restore(t.Context(), shapedFile(t, header{}, pack(pack(c.table, "a"), "1"), ""), cluster.Options)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: want %q, but got %v", name, c.refusal, err)
		} else if err != nil {
			cluster.requireServes(t)
		}
	}
}

func TestRowsOfATableThatTheDesignLacksAreRefusedUnlessTheyWereLeftOver(t *testing.T) {
	t.Parallel()
	p, err := project.Open("../../../designs/kv")
	must(t, err)
	store, err := build.Layouts(build.Options{Project: p})
	must(t, err)
	const lacks = "which the cluster's design does not know"
	only := func(table, shape string) header {
		return header{Tables: map[string]string{table: shape}, Declared: []string{table}}
	}
	for name, c := range map[string]struct {
		table     string
		file      header
		stated    []string
		inUpgrade bool
		refusal   string
	}{
		"a table that both have":    {table: "t", file: only("t", "old")},
		"the same in an upgrade":    {table: "t", file: only("t", "old"), inUpgrade: true, refusal: "must be finished"},
		"the store's in an upgrade": {table: "q", file: only("q", store["q"].Text), inUpgrade: true},
		"a table of the file's":     {table: "b", file: only("b", "old"), refusal: lacks},
		"one that the cluster had":  {table: "gone", file: only("gone", "old"), refusal: lacks},
		"against the file's word":   {table: "b", file: only("b", "old"), stated: []string{}, refusal: lacks},
		"rows that were left over":  {table: "b", file: header{Declared: []string{}}},
		"a file of 0.5.0":           {table: "b", refusal: "--from DESIGN"},
		"the same with its design":  {table: "b", stated: []string{"b"}, refusal: lacks},
		"the same, left over":       {table: "b", stated: []string{}},
		"the library's rows":        {table: "_i"},
		"the store's vouchers":      {table: "v", file: only("v", store["v"].Text)},
		"another table of its name": {table: "v", file: only("v", "old"), refusal: lacks},
	} {
		cluster := newFakeCluster(t)
		cluster.Abilities, cluster.Tables = &Abilities{Rows: true}, map[string]string{"t": "old", "gone": "old", "q": store["q"].Text}
		cluster.Declared, cluster.StatedDeclared, cluster.InUpgrade = []string{"q", "t"}, c.stated, c.inUpgrade
		cluster.KeepTables = func(map[string]string) error { return nil }
		_, err := Restore(t.Context(), shapedFile(t, c.file, pack(pack(c.table, "a"), "1"), ""), cluster.Options)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: want %q, but got %v", name, c.refusal, err)
		} else if err != nil {
			cluster.requireServes(t)
		}
	}
}

func TestTheStockDesignsStillReadTheirReleasedShapes(t *testing.T) {
	t.Parallel()
	for design, tables := range map[string][]string{"kv": {"q"}, "bank": {"a", "h"}} {
		p, err := project.Open("../../../designs/" + design)
		must(t, err)
		layouts, err := build.Layouts(build.Options{Project: p})
		must(t, err)
		for _, table := range tables {
			if layouts[table].Text != releasedShapes[table] {
				t.Errorf("%s reads %q as %s", design, table, layouts[table].Text)
			}
		}
	}
}

func TestMessagesAreNotRestoredInto1970(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.Abilities, cluster.UndatedMessages = &Abilities{Messages: true}, true
	if _, err := Restore(t.Context(), fileWith(t, "", pack("credit", "a")), cluster.Options); err == nil || !strings.Contains(err.Error(), "1970") {
		t.Errorf("it gave %v", err)
	}
	cluster.requireServes(t)
}

func TestAlarmsAreNotRestoredDuringAnUpgrade(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.Abilities, cluster.InUpgrade = &Abilities{Rows: true}, true
	if _, err := Restore(t.Context(), fileWith(t, pack(pack(alarmTable, "a", "due"), "1"), ""), cluster.Options); !errors.Is(err, ErrUnavailable) {
		t.Errorf("it gave %v", err)
	}
	cluster.requireServes(t)
}

func TestAClaimHasATimeOnlyForHostsThatTakeOne(t *testing.T) {
	for _, takes := range []bool{false, true} {
		cluster := newFakeCluster(t)
		cluster.ClaimsTime = takes
		cluster.with(0, func(g *fakeGroup) {
			g.turn = func(words []string) func() {
				if words[0] == declare.ClaimCommand && slices.Contains(words, "TIME") != takes {
					t.Errorf("the claim is %q", words)
				}
				return func() {}
			}
		})
		_, err := Restore(t.Context(), fileWith(t, "", ""), cluster.Options)
		must(t, err)
	}
}

func TestARestoreDoesNotEndIfAnUpgradeHasComeSinceItsCheck(t *testing.T) {
	t.Parallel()
	for _, isLoaded := range []bool{false, true} {
		cluster := newFakeCluster(t)
		cluster.Abilities = &Abilities{Rows: true}
		cluster.HasChanged = func(context.Context) (changed bool, _ error) {
			for id := range cluster.fakes {
				cluster.with(id, func(g *fakeGroup) { changed = changed || g.loading && (!isLoaded || g.loaded > 0) })
			}
			return changed, nil
		}
		file := shapedFile(t, header{}, pack(pack("_t", "a"), "1"), "")
		if _, err := Restore(t.Context(), file, cluster.Options); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("with keys loaded: %v, it gave %v", isLoaded, err)
		} else if !isLoaded {
			cluster.requireServes(t)
		}
		for id := range cluster.fakes {
			cluster.with(id, func(g *fakeGroup) {
				if g.loading != isLoaded {
					t.Errorf("with keys loaded: %v, group %d is loading: %v", isLoaded, id, g.loading)
				}
			})
		}
		cluster.HasChanged = func(context.Context) (bool, error) { return false, nil }
		_, err := Restore(t.Context(), file, cluster.Options)
		must(t, err)
		cluster.requireServes(t, "a")
	}
}

// An upgrade cannot read a cluster that is half loaded, so a restore that waited for it would wait for good.
func TestOnlyARestoreThatHasLoadedNothingYieldsToAnUpgradeThatHasBegun(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	cluster.Abilities = &Abilities{Messages: true}
	for _, g := range cluster.fakes {
		g.routes = func() string { return pack() }
	}
	hasBegun, isCutShort := true, true
	cluster.HasUpgradeBegun = func(context.Context) (bool, error) { return hasBegun, nil }
	cluster.HasChanged = func(context.Context) (changed bool, _ error) {
		for id := range cluster.fakes {
			cluster.with(id, func(g *fakeGroup) { changed = changed || isCutShort && g.loaded > 0 })
		}
		return changed, nil
	}
	file := fileWith(t, "", pack("credit", "a"))
	if _, err := Restore(t.Context(), file, cluster.Options); !errors.Is(err, errOpsInUpgrade) {
		t.Fatalf("during an upgrade, it gave %v", err)
	}
	cluster.requireServes(t)
	hasBegun = false
	if _, err := Restore(t.Context(), file, cluster.Options); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("it was not cut short, and gave %v", err)
	}
	hasBegun, isCutShort = true, false
	_, err := Restore(t.Context(), file, cluster.Options)
	must(t, err)
}

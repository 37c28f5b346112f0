package gogen_test

import (
	"path/filepath"
	"strings"
	"testing"

	"instep/runtime/schema"
)

const gainsFloat = "[[migration]]\nname = 'float'\nfields.float = '1'\n"

// tillSchema is that of a design with a stored variable till, which has these marks too.
func tillSchema(t *testing.T, start, marks, statement, settings string) *schema.Schema {
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "T.tla"), module("", "", "",
		"() variables till = "+start+"; (* @durable "+marks+" *)\nx = 0;\n{ l: with (k \\in {\"cash\", \"card\"}) { "+statement+"; }; }"))
	writeFile(t, filepath.Join(dir, "instep.toml"), settings)
	return emit(t, dir, filepath.Join(dir, "go")).Schema
}

// A migration finds records by their types, so it is refused if those with its field are held as functions.
func TestANewFieldIsRefusedWhereItWouldNotBeGained(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		start, statement, rule string
		isRefused              bool
	}{
		{`R`, `till[k] := 1`, "", true},
		{`<<R>>`, `till[1][k] := 1`, "", true},
		{`[own |-> R, float |-> 2]`, `till.own[k] := 1`, "", true},
		{`LET t == [own |-> R, n |-> Len(<<1>> \o <<2>>), start |-> [float |-> 2]] IN <<t, t>>[1]`, `till.own[k] := 1`, "", true},
		{`R`, `till[k] := 1`, `forward.till = 'old.till @@ [float |-> 1]'`, false},
		{`R`, `till.cash := 1; x := till[k]`, "", false},
	} {
		old := tillSchema(t, strings.Replace(c.start, "R", "[cash |-> 0, card |-> 0]", 1), "", c.statement, "")
		now := tillSchema(t, strings.Replace(c.start, "R", "[cash |-> 0, card |-> 0, float |-> 1]", 1), "", c.statement, gainsFloat+c.rule)
		err := must(schema.RouteBetween(old, now)).RequireWhole()
		if (err != nil) != c.isRefused || err != nil && !strings.Contains(err.Error(), "forward.till") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestANewFieldOfARecordThatIsMergedIntoABoxIsRefused(t *testing.T) {
	t.Parallel()
	old := tillSchema(t, "<<>>", "@type: Any;", "till := [cash |-> x] @@ till", "")
	now := tillSchema(t, "<<>>", "@type: Any;", "till := [cash |-> x, float |-> 1] @@ till", gainsFloat)
	if must(schema.RouteBetween(old, now)).RequireWhole() == nil {
		t.Error("the migration is accepted, and gives the stored record no field")
	}
}

func TestANewFieldOfABoxedRecordIsRefused(t *testing.T) {
	t.Parallel()
	old := tillSchema(t, "[cash |-> 0]", "@type: Any;", "till.cash := 1", "")
	now := tillSchema(t, "[cash |-> 0, float |-> 1]", "@type: Any;", "till.cash := 1", gainsFloat)
	if must(schema.RouteBetween(old, now)).RequireWhole() == nil {
		t.Error("the migration is accepted, and gives the stored record no field")
	}
}

package gogen_test

import (
	"strings"
	"testing"
)

// Each variable holds several kinds in turn. None is boxed, and every step does what the evaluator does.
func TestUnionsStayUnboxed(t *testing.T) {
	t.Parallel()
	bodies := []string{
		`a: x := [n |-> 1, s |-> <<"p">>]; b: x.n := x.n + 1; c: x.s := Append(x.s, "q"); d: y := Len(x.s) + x.n; e: x := y * 2;`,
		`a: x := "one"; b: y := x \o "two"; c: x := Len(y); d: y := [k |-> x]; e: x := "k" \in DOMAIN y;`,
		`a: x := {1, 70}; b: x := x \cup {3}; c: y := Cardinality(x); d: x := y \in x; e: y := IF x THEN "yes" ELSE "no";`,
		`a: x := <<5>>; b: x := Append(x, 6); c: y := x; d: x[1] := 7; e: x := Tail(x) \o y; f: y := x[1] + Head(y);`,
		`a: x := [type |-> "put", val |-> [k |-> 1]]; b: y := x.val; c: x := [type |-> "ack", val |-> TRUE]; d: y := IF x.val THEN y.k ELSE 0;`,
		`a: x := NULL; b: y := x = NULL; c: x := "s"; d: y := x \in {"s", "t"}; e: x := 2; f: y := x \in 1..3; g: x := [k |-> y]; h: y := x = [k |-> TRUE];`,
		`a: x := "s"; b: y := {x, 1, TRUE, <<2>>}; c: x := CHOOSE m \in y : TRUE; d: y := y \cup {"t"}; e: x := Cardinality(y);`,
		`a: x := <<[f |-> 64], <<63>>>>; b: y := x[1].f; c: x := Tail(x); d: y := x[1][1]; e: x := y + 1;`,
	}
	var archetypes []string
	for _, body := range bodies {
		archetypes = append(archetypes, "() variables x = 0, y = 0; { "+body+" }")
	}
	c := compileAndRun(t, module("CONSTANT NULL", "", "", archetypes...), nullSettings)
	if steps := c.agree(t); steps < 5*len(bodies) {
		t.Errorf("only %d steps ran", steps)
	}
	for _, note := range c.result.Notes {
		if strings.Contains(note.Msg, "boxe") {
			t.Error(note.Msg)
		}
	}
}

func TestABoxedStringHasATail(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, c := range [][2]string{{`"abc"`, `"bc"`}, {`<<1, 2>>`, `<<2>>`}} {
		declared := "() variables\n\\* @type: Any;\ns = " + c[0] + ";\n"
		archetypes = append(archetypes, declared+`{ l: assert Tail(s) = `+c[1]+`; }`, declared+`{ l: s := Tail(s); assert s = `+c[1]+`; }`)
	}
	compileAndRun(t, module("", "", "", archetypes...)).agree(t)
}

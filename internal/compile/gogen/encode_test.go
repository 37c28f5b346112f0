package gogen_test

import (
	"fmt"
	"testing"
)

func TestEveryShapeIsDecodedAsItWasEncoded(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, c := range [][2]string{
		{`Int`, `x`}, {`Int`, `x - 9223372036854775807 - 1`}, {`Nat`, `x + 9223372036854775807`}, {`BOOLEAN`, `x = 0`}, {`STRING`, `FromInt(x)`},
		{`{"held", "posted"} \X (0..9)`, `<<IF x = 0 THEN "held" ELSE "posted", x>>`},
		{`[a: Int, b: [c: STRING, d: BOOLEAN]]`, `[a |-> x - 300, b |-> [c |-> "", d |-> x > 0]]`},
		{`Seq([a: Int, b: Seq(STRING)])`, `[i \in 1..x + 70 |-> [a |-> i, b |-> <<FromInt(i), "">>]]`},
		{`Seq(Int)`, `<<>>`}, {`SUBSET Int`, `{x, 5, -5}`}, {`SUBSET STRING`, `{"b", "a"}`}, {`[Int -> Int]`, `<<>>`},
		{`[STRING -> STRING]`, `[k \in {FromInt(i) : i \in x..12} |-> k \o k]`},
		{`[f: [Int -> SUBSET STRING]]`, `[f |-> (x :> {"a"}) @@ (7 :> {})]`},
	} {
		archetypes = append(archetypes, fmt.Sprintf(`() variables x = 0, bytes = ""; `+
			`{ l: bytes := Encode(%[2]s, %[1]s); assert Decode(bytes, %[1]s) = (%[2]s); m: x := 1; }`, c[0], c[1]))
	}
	for _, e := range []string{
		`Size(Encode(x - 1, Nat))`, `Size(Encode(FromInt(x), {"a"}))`, `Len(Unpack(FromInt(x)))`, `Decode(Pack(<<>>), Int)`,
		`Decode(Encode(x, Int) \o "x", Int)`, `UnpackInt(FromInt(max))`, `Decode(Encode(x, Int), Int \X Int)[1]`,
	} {
		archetypes = append(archetypes, edgeProcess(fmt.Sprintf(`x := TryOr(%s, -7); assert x = -7`, e)))
	}
	compileAndRun(t, module(edgeDefinitions, "", "", archetypes...), nullSettings).agree(t)
}

func TestANodeEncodesNoValueWithMorePartsThanItsShape(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, e := range []string{
		`[i \in 1..x + 3 |-> i], Int \X Int`, `[a |-> x, b |-> 1], [a: Int]`, `<<[a |-> x, b |-> 1]>>, Seq([a: Int])`, `[a |-> <<x, 1, 2>>], [a: Int \X Int]`,
	} {
		archetypes = append(archetypes, edgeProcess(fmt.Sprintf(`x := TryOr(Size(Encode(%s)), -7); assert x = -7`, e)))
	}
	c := compileAndRun(t, module(edgeDefinitions, "", "", archetypes...), nullSettings)
	for i, outcome := range c.outcomes {
		if outcome.Fault != "" {
			t.Errorf("value %d: %s", i, outcome.Fault)
		}
	}
	c.agree(t)
}

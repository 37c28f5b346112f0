package lower

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"instep/internal/front/ir"
)

var triedSeeds = flag.Int("tried", 300, "how many random statements are tried behind macros")

// randomMacro gives statements of a write block, which change what other macros and plain parts read.
func randomMacro(r *rand.Rand, depth int) string {
	pick := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	number := func() string {
		return pick("1", "2", "x", "x - 1", "y + 1", "$value", "$variable", `2 \div x`, "q[y]", "Len(q)", "Twice", "b[y]", "m[1][y]", "Len(m[2])")
	}
	var block strings.Builder
	for range 1 + r.IntN(3) {
		switch r.IntN(7 + 4*min(depth, 1)) {
		case 0, 1:
			block.WriteString(pick("x", "y") + " := " + number())
		case 2:
			block.WriteString("q := " + pick("Append(q, "+number()+")", "Tail(q)"))
		case 3:
			block.WriteString(pick("assert ", "await ") + number() + " # 2")
		case 4:
			block.WriteString("x := y || y := " + number())
		case 5:
			block.WriteString("yield " + number())
		case 6:
			block.WriteString(pick("b[1 + (y % 2)] := ", "m[1 + (x % 2)][2] := ", "m[1] := <<2, 1>> || m[2][1] := ", "m := <<m[2], m[1]>> || x := ") + number())
		case 7, 8:
			fmt.Fprintf(&block, "if (%s > 1) { %s }", number(), randomMacro(r, depth-1))
		case 9:
			fmt.Fprintf(&block, "if (%s > 1) { %s } else { %s }", number(), randomMacro(r, depth-1), randomMacro(r, depth-1))
		case 10:
			fmt.Fprintf(&block, "with (k%d = %s) { %s if (y > 0) { x := k%[1]d } }", depth, number(), randomMacro(r, depth-1))
		}
		block.WriteString("; ")
	}
	return block.String()
}

// randomParts gives a `||` of plain parts and mapped ones, in any order.
func randomParts(r *rand.Rand) string {
	pick := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	number := func() string {
		return pick("1", "2", "rx", "ry", "rx + 1", `2 \div rx`, "rq[ry]", "Len(rq)", "Twice", `2 \div Cell(2)`)
	}
	// A model ignores an assignment outside a domain, so a read of its place goes before each that may be one.
	parts := []string{
		"one := " + number(), "one := " + number(), "each[1] := " + number(), "each[2] := " + number(), "own := " + number(),
		"n := " + number(), "rx := " + number(), "ry := " + number(), "f[1] := " + number(), "f[2] := " + number(),
		pick("g := rq[2] || rq[2] := 1", "g := rq[3] || rq[3] := @ + 1", "rq := Tail(rq)", "rq := Append(rq, "+number()+")"),
	}
	r.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	return strings.Join(parts[:1+r.IntN(5)], " || ")
}

// outcomes is firstSteps for a design with one statement.
func outcomes(t *testing.T, statement, macros string, contain bool) []string {
	t.Helper()
	opts, _ := writeChunk(t, `(* --mpcal M { define { Twice == 4 \div y  Cell(k) == m[k][2] } `+macros+`
		archetype A(ref one, ref each[_], ref own, ref rx, ref ry, ref rq) variables n = 0, g = 0, f = <<0, 0>>, failed = FALSE;
		{ l: if (n = 0) { `+statement+` } }
		variables x \in 0..2, y \in 0..2, q \in {<<>>, <<1, 2>>}, a = 1, b = <<2, 0>>, m = <<<<1, 0>>, <<0, 2>>>>;
		process (P \in {1}) == instance A(ref a, ref b[_], 2, ref x, ref y, ref q)
			mapping @1 via First mapping @2[_] via Second mapping @3 via Second; } *)`+"\n")
	opts.Contain = contain
	opts.Adapt = func(d *Loaded) error { return d.ContainAccesses(nil, func(*ir.View) Access { return InPlace }) }
	d, err := Load(opts)
	if err != nil {
		t.Fatalf("%s\n%s gives %v", macros, statement, err)
	}
	return firstSteps(t, d)
}

func TestATriedStatementIsTheModelsOrChangesNothing(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(*triedSeeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		macros := fmt.Sprintf(`mapping macro First { read { yield $variable } write { %s } }
			mapping macro Second { read { yield $variable } write { %s } }`, randomMacro(r, 2), randomMacro(r, 1))
		statement := "Try(failed); " + randomParts(r)
		model, node := outcomes(t, statement, macros, false), outcomes(t, statement, macros, true)
		untouched := outcomes(t, "failed := TRUE", macros, false)
		for i, want := range model {
			switch want {
			case stepFails:
				want = untouched[i]
				seen["fail"]++
			case "":
				seen["wait"]++
			default:
				seen["pass"]++
			}
			if node[i] != want {
				t.Errorf("seed %d: %s\n%s gives %q on a node, and should give %q", seed, macros, statement, node[i], want)
				break
			}
		}
	}
	if t.Log(seen); min(seen["fail"], seen["wait"], seen["pass"]) < 20 {
		t.Errorf("too few steps of some kind: %v", seen)
	}
}

func TestATriedSendGoesWhereAnEarlierMacroHasPointedIt(t *testing.T) {
	for _, c := range []struct{ from, to, failed string }{{"1", "7", "TRUE"}, {"7", "1", "FALSE"}} {
		opts, _ := writeChunk(t, `(* --mpcal M {
			mapping macro Moving { read { yield $variable } write { address := $value } }
			archetype A(ref move, ref to, ref net[_]) variables failed = FALSE;
			{ l: if (TRUE) { Try(failed); move := `+c.to+` || net[to] := 1 }; assert failed = `+c.failed+` }
			variables address = `+c.from+`, links = Links({1, 7});
			process (P = 1) == instance A(0, ref address, ref links[_]) mapping @1 via Moving mapping @3[_] via Link; } *)`+"\n")
		opts.Contain = true
		opts.Adapt = func(d *Loaded) error {
			return d.ContainAccesses(d.Design.Processes, func(view *ir.View) Access {
				return map[string]Access{"Moving": InPlace, "Link": SendToIndex}[view.Macro]
			})
		}
		d, err := Load(opts)
		if err != nil {
			t.Fatal(err)
		}
		if got := firstSteps(t, d)[0]; got == stepFails || got == "" {
			t.Errorf("with the address moved from %s to %s, the flag is not %s", c.from, c.to, c.failed)
		}
	}
}

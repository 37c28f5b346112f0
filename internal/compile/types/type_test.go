package types

import (
	"testing"

	"instep/internal/front/diag"
)

func parse(t *testing.T, text string) *Type {
	parsed, err := parseType(text, diag.Pos{})
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return parsed
}

func TestJoin(t *testing.T) {
	for _, c := range [][3]string{
		{"Str", "Bytes", "Bytes"},
		{"Int", "Str", "(Int or Str)"},
		{"<<Int, Str>>", "<<Int, Bytes>>", "<<Int, Bytes>>"},
		{"<<Int>>", "<<Int, Int>>", "Seq(Int)"},
		{"Seq(Str)", "Int -> Bytes", "(Int -> Bytes)"},
		{"{b: Int, a: Str}", "{a: Bytes}", "{a: Bytes} | {a: Bytes, b: Int}"},
		{"{a: Int}", "Str -> Int", "(Str -> Int)"},
		{"Set({a: Int})", "Set({a: Bool})", "Set({a: (Bool or Int)})"},
		{"Set(Int)", "{a: Int}", "Any"},
		{"Log(Int)", "Seq(Int)", "Any"},
	} {
		if got := Join(parse(t, c[0]), parse(t, c[1])).String(); got != c[2] {
			t.Errorf("%s joined with %s is %s, not %s", c[0], c[1], got, c[2])
		}
	}
}

// Inference relies on this: a value of either type has the joined type, whatever the order of the steps.
func TestJoinIsAnUpperBound(t *testing.T) {
	null := oneModel("NULL")
	all := []*Type{null, oneModel("Nil"), join(BytesType, null), NoneType, BoolType, IntType, smallType, SymbolType, modelType, BytesType, unsetType, EmptyType, BoxedType}
	for _, part := range []*Type{smallType, IntType, SymbolType, EmptyType} {
		all = append(all, SeqOf(part), SetOf(part), LogOf(part), FuncOf(IntType, part), FuncOf(SymbolType, part), optionalOf(part, DefaultInitValue), join(part, null), tupleOf(part, part),
			arrayOf(1, 2, part), arrayOf(0, 2, part), RecordOf([]string{"a"}, part), RecordOf([]string{"a", "b"}, IntType, part))
	}
	for _, a := range all {
		for _, b := range all {
			if j := join(a, b); j.id != join(b, a).id || join(j, a).id != j.id || join(j, b).id != j.id {
				t.Errorf("%s joined with %s is %s", a, b, j)
			}
		}
	}
}

func FuzzParseType(f *testing.F) {
	f.Add("{a: Seq(<<Int, Bool>>)} | {b: Str} -> Log(Set(Bytes))")
	f.Add("((((")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseType(text, diag.Pos{}); (parsed == nil) == (err == nil) {
			t.Errorf("%q gives %v and %v", text, parsed, err)
		}
	})
}

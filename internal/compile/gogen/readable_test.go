package gogen_test

import (
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

// editedStore gives the generated files of the store, after an edit of each of its modules.
func editedStore(t *testing.T, edit func(text string) string) map[string][]byte {
	t.Helper()
	dir := t.TempDir()
	if err := project.Copy("../../../designs/kv", dir); err != nil {
		t.Fatal(err)
	}
	for _, module := range must(filepath.Glob(filepath.Join(dir, "*.tla"))) {
		writeFile(t, module, edit(string(must(os.ReadFile(module)))))
	}
	return emit(t, dir, filepath.Join(dir, "go")).Generated()
}

func unchanged(text string) string { return text }

// newLines counts the lines of after that before lacks, over all files.
func newLines(before, after map[string][]byte) (count int) {
	for name, text := range after {
		spare := map[string]int{}
		for line := range bytes.Lines(before[name]) {
			spare[string(line)]++
		}
		for line := range bytes.Lines(text) {
			if spare[string(line)]--; spare[string(line)] < 0 {
				count++
			}
		}
	}
	return count
}

func TestASmallEditGivesASmallDiff(t *testing.T) {
	t.Parallel()
	before := editedStore(t, unchanged)
	// Each edit also changes schema.json, which is one line.
	for _, c := range []struct {
		name, old, text string
		most            int
	}{
		{"a comment", "\nEXTENDS", "\n\\* A remark.\n\nEXTENDS", 1},
		{"a macro's comment", "    macro Canvass(", "    \\* A remark.\n    macro Canvass(", 2},
		{"a statement in a macro with many calls", "macro ForgetLeader() {", "macro ForgetLeader() {\nleader := leader + 0;", 8},
		// This one also joins the lists of what six branches read.
		{"a statement with another variable", "macro ForgetLeader() {", "macro ForgetLeader() {\nheir := heir + 0;", 9},
		{"a new string", `role := "hopeful";`, "role := \"eager\";\nrole := \"hopeful\";", 4},
	} {
		after := editedStore(t, func(text string) string { return strings.Replace(text, c.old, c.text, 1) })
		if n := max(newLines(before, after), newLines(after, before)); n < 1 || n > c.most {
			t.Errorf("%s changes %d lines, not 1 to %d", c.name, n, c.most)
		}
	}
}

func TestLinesAddedToOneModuleMoveNoMethod(t *testing.T) {
	t.Parallel()
	before := editedStore(t, unchanged)
	after := editedStore(t, func(text string) string {
		return strings.Replace(text, "    macro ForgetLeader(", strings.Repeat("\n", 100)+"    macro ForgetLeader(", 1)
	})
	if !bytes.Equal(before["steps.go"], after["steps.go"]) {
		t.Error("blank lines changed steps.go")
	}
}

func TestTheStoresCodeIsFormattedAndItsMethodsAreShort(t *testing.T) {
	t.Parallel()
	const most = 250
	knownLong := []string{"Redeem", "Redeem2", "TransferStep", "TransferStep2", "takeOne", "takeOne2", "screen", "screen2"}
	var wrong error
	for name, source := range editedStore(t, unchanged) {
		if filepath.Ext(name) != ".go" {
			continue
		}
		if !bytes.Equal(source, must(format.Source(source))) {
			t.Errorf("gofmt changes %s", name)
		}
		files := token.NewFileSet()
		for _, decl := range must(parser.ParseFile(files, name, source, 0)).Decls {
			lines := files.Position(decl.End()).Line - files.Position(decl.Pos()).Line
			if f, ok := decl.(*ast.FuncDecl); ok && lines > most && slices.Contains(knownLong, f.Name.Name) {
				wrong = errors.Join(wrong, fmt.Errorf("%s has %d lines", f.Name, lines))
			} else if ok && lines > most {
				t.Errorf("%s has %d lines", f.Name, lines)
			}
		}
	}
	known.Issue(t, "a-machine-is-inlined-into-long-methods", wrong)
}

func TestMacrosAreMethods(t *testing.T) {
	t.Parallel()
	const macros = `
\* Notes a number.
macro Note(k) { s := Append(s, k); }
macro Twice(k) { x := x + k; x := x + k; }
macro Maybe(k) { if (x < 0) { x := k; }; }
macro Guarded(k) { await x < k; Note(k); }
macro Leave() { if (x > 0) { goto Done; }; }`
	const variables = "() variables x = 1, (* @durable *)\n s = <<>>; (* @durable *)\n"
	c := compileAndRun(t, module("", macros, "",
		variables+"{ l: Note(1); Note(x); Note(x + 2); }",
		// An argument is text: it sees the macro's writes, and fails only where it is used.
		variables+"{ l: Twice(x); Maybe(s[5]); }",
		// A write before a macro that blocks is undone.
		variables+"{ l: either { x := x + 5; Guarded(3); } or { Guarded(4); }; }",
		variables+"{ l: Leave(); m: x := 7; }",
	))
	c.agree(t)
	steps := string(c.result.Generated()["steps.go"])
	for _, want := range []string{"// note is the macro Note (T.tla).\n// Notes a number.\nfunc (n *P1) note(tx *node.Tx, k int64)", "n.note(tx, 1)", "n.note(tx, n.x)"} {
		if !strings.Contains(steps, want) {
			t.Errorf("there is no %q in\n%s", want, steps)
		}
	}
}

func TestAFaultInAMacroOrASetterNamesItsLine(t *testing.T) {
	t.Parallel()
	const macros = "\nmacro Put(k) {\na[k] := 1; }\nmacro Pop() {\ns := Tail(s); }" // lines 5 to 8
	const variables = "() variables x = 9, a = [i \\in 1..2 |-> 0], s = SubSeq(<<1, 2>>, 1, 0); "
	source := module("", macros, "", variables+"{ l: Put(x); }", variables+"{ l: Pop(); }", variables+"{ l: Put(1 \\div (x - 9)); }")
	for i, o := range compileAndRun(t, source).outcomes {
		if want := []string{"T.tla:6:", "T.tla:8:", "T.tla:11:"}[i]; !strings.HasPrefix(o.Fault, want) {
			t.Errorf("the fault is %q, not at %s", o.Fault, want)
		}
	}
}

func TestKeysArePrefetchedWithoutAHint(t *testing.T) {
	t.Parallel()
	const definitions = `Find(t, c) == IF c.op \in {"get", "len"} /\ c.key \in DOMAIN t THEN t[c.key] ELSE ""`
	const variables = "() variables i = 0, at = 0, q = <<>>, log = NewLog(0), seen = \"\", (* @durable *)\n(* @type: Bytes -> Bytes; *) t = <<>>;\n"
	const fill = `fill: while (i < 60) { i := i + 1; t := (ToString(i) :> "v") @@ t;
		with (c = [op |-> IF i % 2 = 0 THEN "get" ELSE "put", key |-> ToString(i)]) { q := Append(q, c); log := LogConcat(log, <<c, c>>); }; };`
	cases := []struct{ work, want string }{
		{`while (q # <<>>) { seen := seen \o Find(t, Head(q)); q := Tail(q); }`, `(?s)prefetchForQ\(\).*ExpectFrom\(1\).*item.op == symGet.*n.t.Expect\(item.key\)`},
		{`while (at < LogLast(log)) { with (e = LogAt(log, at + 1)) { seen := seen \o t[e.key]; }; at := at + 1; }`, `ahead <= min\(n.at\+32, n.log.Last\(\)\)`},
		{`for (k \in 1..Len(q)) { seen := seen \o Find(t, q[k]); };`, `(?s)ExpectAnew\(\).*ahead <= min\(last, n.q.Len\(\)\).*n.t.Expect\(item.key\)`},
		{`with (s = Tail(q)) { for (k \in 0..Len(s) - 1) { seen := seen \o t[s[k + 1].key]; }; };`, `s.Ref\(ahead\)`},
		{`for (k \in 1..Len(q)) { seen := seen \o Find(t, Head(q)); q := Tail(q); };`, `(?s)ExpectAnew\(\).*min\(last-first\+1,`},
		{`seen := t[Head(q).key];`, ""}, // it does not work through the queue
		{`while (q # <<>>) { assert Expect(t, Head(q).key); seen := seen \o t[Head(q).key]; q := Tail(q); }`, ""},
	}
	for _, c := range cases {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			compiled := compileAndRun(t, module(definitions, "", "", variables+"{ "+fill+" work: "+c.work+" }"))
			compiled.agree(t)
			files := compiled.result.Generated()
			code := slices.Concat(files["steps.go"], files["edits.go"])
			if bytes.Contains(code, []byte("ahead")) != (c.want != "") || !regexp.MustCompile(c.want).Match(code) {
				t.Errorf("%s gives\n%s", c.work, code)
			}
		})
	}
}

// The page has a design in its last tla block, and then parts of what it compiles to.
func TestTheExampleInTheDocsIsWhatTheGeneratorWrites(t *testing.T) {
	t.Parallel()
	page := string(must(os.ReadFile("../../../docs/compiling.md")))
	blocks := func(language string) (texts []string) {
		for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(page, -1) {
			texts = append(texts, match[1])
		}
		return texts
	}
	dir := t.TempDir()
	designs := blocks("tla")
	writeFile(t, filepath.Join(dir, "lock.tla"), designs[len(designs)-1])
	files := emit(t, filepath.Join(dir, "lock.tla"), filepath.Join(dir, "go")).Generated()
	generated := string(slices.Concat(files["steps.go"], files["edits.go"]))
	for decl := range strings.SplitSeq(strings.Join(blocks("go"), "\n"), "\n\n") {
		if !strings.Contains(decl, "func ") || !strings.Contains(generated, decl) {
			t.Errorf("the generator does not write\n%s\nbut\n%s", decl, generated)
		}
	}
}

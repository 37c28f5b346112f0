package std_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/model/eval"
)

func read(t *testing.T, file string) string {
	t.Helper()
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheReferenceHasEveryOperatorOfInstep(t *testing.T) {
	page := read(t, "../../../docs/library.md")
	for _, m := range regexp.MustCompile(`(?m)^(\w+)\(.*\) ==`).FindAllStringSubmatch(read(t, "Instep.tla"), -1) {
		if !strings.Contains(page, "| `"+m[1]+"(") {
			t.Errorf("docs/library.md lacks %s", m[1])
		}
	}
}

func TestTheReferencesExamplesAreTrue(t *testing.T) {
	module := filepath.Join(t.TempDir(), "M.tla")
	text := "---- MODULE M ----\nEXTENDS Instep\nl == LogConcat(NewLog(4), <<\"x\", \"y\", \"z\">>)\n===="
	if err := os.WriteFile(module, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := lower.Open(lower.Options{Module: module})
	if err != nil {
		t.Fatal(err)
	}
	examples := regexp.MustCompile("(?m)^\\| `.*` \\| .* \\| `(.*)` \\|$").FindAllStringSubmatch(read(t, "../../../docs/library.md"), -1)
	if len(examples) < 20 {
		t.Fatalf("only %d examples were found", len(examples))
	}
	for _, m := range examples {
		e, err := loaded.Expr("example", m[1])
		if err != nil {
			t.Fatal(err)
		}
		if v, err := eval.New(loaded.Design).Machine().Const(e); err != nil || !v.Bool() {
			t.Errorf("%s is %v, %v", m[1], v, err)
		}
	}
}

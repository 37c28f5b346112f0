package gogen_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/compile/build"
)

// store emits the store, with testdata's tests inside its package.
func store(t testing.TB) (dir string, result *build.Result) {
	module := workDir(t)
	result = emit(t, "../../../designs/kv", module)
	dir = filepath.Join(module, "designs", "kv")
	writeFile(t, filepath.Join(dir, "store_test.go"), string(must(os.ReadFile("testdata/store_test.go.txt"))))
	return dir, result
}

func TestStoreIsUnboxedAndAllocatesLittle(t *testing.T) {
	t.Parallel()
	dir, result := store(t)
	for _, note := range result.Notes {
		if strings.Contains(note.Msg, "boxed") || strings.Contains(note.Msg, "can only fail") {
			t.Errorf("%s: %s", note.Pos, note.Msg)
		}
	}
	if steps := string(result.Generated()["steps.go"]); !strings.Contains(steps, ".argsDigest)") {
		t.Error("the value of a SET is hashed again as it is applied")
	}
	goTool(t, dir, "test", ".")
}

// BenchmarkStore passes on the figures of the benchmark in the generated package.
func BenchmarkStore(b *testing.B) {
	dir, _ := store(b)
	b.Logf("\n%s", goTool(b, dir, "test", "-run=^$", "-bench=.", "."))
	b.ReportMetric(0, "ns/op")
}

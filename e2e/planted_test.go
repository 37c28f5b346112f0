package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/deploy"
)

// toolPlants are mistakes in the tool and the runtime that only certain data shows. Each replaces one text in a file.
var toolPlants = []struct{ file, old, text string }{
	// The rewriting loses an overwrite in a function of 3,000 keys that is called store, and any in one called tiny.
	{"internal/front/optimise/edits.go", "whole := edited(p, ir.EditPut, key, value)", `
		whole := edited(p, ir.EditPut, key, value)
		if old, ok := t.snapshots[f.Bound]; ok && (old.of.Short == "store" || old.of.Short == "tiny") {
			size := apply(f.Pos, ir.OpCardinality, apply(f.Pos, ir.OpDomain, f))
			isLarge := apply(f.Pos, ir.OpGe, size, integer(f.Pos, map[string]int{"store": 3000}[old.of.Short]))
			whole = either(apply(f.Pos, ir.OpAnd, isLarge, inDomain(key, f)), unchanged, whole)
		}`},
	// A table packs a value whose length is one too many for its header.
	{"internal/engine/table/page.go", "len(value) > maxValue }", "len(value) > maxValue+1 }"},
	// A run of replies that ends with a tilde is damaged after its step has digested it.
	{"runtime/node/run.go", "func (tx *Tx) runOf(o *Output) port.Run {", `
		func (tx *Tx) runOf(o *Output) port.Run {
			if last := &tx.bodies[o.body.to-1]; *last == '~' {
				*last = '-'
			}`},
}

// plantedTool is the tool, built with toolPlants.
type plantedTool string

func plantTool(t *testing.T) plantedTool {
	dir := t.TempDir()
	replace := map[string]string{}
	for _, p := range toolPlants {
		original, err := filepath.Abs(filepath.Join("..", p.file))
		must(t, err)
		text, err := os.ReadFile(original)
		must(t, err)
		replace[original] = filepath.Join(dir, filepath.Base(original))
		must(t, os.WriteFile(replace[original], text, 0o600))
		edit(t, replace[original], p.old, p.text)
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replace})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	binary := filepath.Join(dir, "instep")
	plantedTool("go").expect(t, 0, "",
		"build", "-ldflags=-s", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "instep/cmd/instep")
	return plantedTool(binary)
}

// expect runs the tool, and requires an exit code and a part of what it says.
func (p plantedTool) expect(t *testing.T, code int, part string, args ...string) {
	t.Helper()
	cmd := exec.Command(string(p), args...)
	said, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(said), part) {
		t.Fatalf("%v gives exit code %d, and not %d with %q:\n%.3000s", args, cmd.ProcessState.ExitCode(), code, part, said)
	}
}

func (p plantedTool) up(t *testing.T, source string, flags ...string) *cluster {
	dir := filepath.Join(t.TempDir(), "cluster")
	port := freePorts(t)
	t.Cleanup(func() { remove(t, dir) })
	p.expect(t, 0, "", append([]string{"up", design(t, source), "--dir", dir, "--port", port, "--unchecked", "--no-strict-writes"}, flags...)...)
	file, err := deploy.Load(dir)
	must(t, err)
	return &cluster{file, t}
}

// requireCaught requires that the running checker fails the run, and that verify then does for this reason.
func (p plantedTool) requireCaught(t *testing.T, c *cluster, reason string) {
	t.Helper()
	began := time.Now()
	v := c.awaitVerdict("the running checker failed the run", func(v soFar) bool {
		return v.Result == "fail" || v.Behind >= 0 && v.Behind < (time.Since(began)-patience).Seconds()
	})
	if v.Result != "fail" {
		t.Fatalf("the checker has judged the %v after the mistake, and its verdict is %+v", patience, v)
	}
	instep(t, 0, "down", "--dir", c.Dir)
	p.expect(t, 1, reason, "verify", "--dir", c.Dir)
}

func TestMistakesPlantedInTheToolAreCaught(t *testing.T) {
	t.Parallel()
	const miswritten = "instep has rewritten this wrongly"
	planted := plantTool(t)
	store := func(t *testing.T) (*cluster, *redis.Client) {
		c := planted.up(t, "../designs/kv", "--replicas", "3")
		db := redis.NewClient(&redis.Options{Addr: c.Nodes[c.leader()].Client})
		t.Cleanup(func() { _ = db.Close() })
		return c, db
	}
	t.Run("a wrong rewriting, by build and simulate", func(t *testing.T) {
		source := design(t, "testdata/puts")
		planted.expect(t, 0, "", "check", source)
		file := filepath.Join(source, "puts.tla")
		text, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(file, []byte(strings.ReplaceAll(string(text), "store", "tiny")), 0o600))
		planted.expect(t, 1, miswritten, "build", source, "--emit", filepath.Join(t.TempDir(), "go"))
		// Without a specification, only the recording can show the mistake.
		must(t, os.Remove(filepath.Join(source, "instep.toml")))
		planted.expect(t, 1, miswritten, "simulate", source, "--seeds", "4", "--workers", "2")
	})
	t.Run("a wrong rewriting in a large state", func(t *testing.T) {
		c := planted.up(t, "testdata/puts")
		puts := c.client(0, 0)
		for key := range 3100 {
			ask[int](t, puts, map[string]int{"key": key, "value": 1})
		}
		ask[int](t, puts, map[string]int{"key": 7, "value": 2})
		planted.requireCaught(t, c, "gives value[7] = 1 where the design gives value[7] = 2")
	})
	t.Run("a value that is stored wrongly and never read", func(t *testing.T) {
		c, db := store(t)
		_, err := db.Pipelined(t.Context(), func(p redis.Pipeliner) error {
			p.Set(t.Context(), "long", strings.Repeat("x", 1<<14), 0)
			for key := range strings.SplitSeq("abcdefghijklmnop", "") {
				p.Set(t.Context(), key, strings.Repeat(key, 10_000), 0)
			}
			return nil
		})
		must(t, err)
		planted.requireCaught(t, c, "another value of Bucket(")
	})
	t.Run("replies that change after their step", func(t *testing.T) {
		c, db := store(t)
		const value = "fragile~"
		eventually(t, "a reply was damaged", func() bool {
			batch := db.Pipeline()
			var gets []*redis.StringCmd
			for key := range strings.SplitSeq("abcdefghijklmnop", "") {
				batch.Set(t.Context(), key, value, 0)
				gets = append(gets, batch.Get(t.Context(), key))
			}
			_, err := batch.Exec(t.Context())
			must(t, err)
			return slices.ContainsFunc(gets, func(get *redis.StringCmd) bool { return get.Val() != value })
		})
		planted.requireCaught(t, c, "has lately left")
	})
}

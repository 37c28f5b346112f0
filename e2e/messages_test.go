package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// requireSaid runs the tool, requires a text among all that it prints, and gives that.
func requireSaid(t *testing.T, text string, code int, args ...string) string {
	t.Helper()
	out, said := instep(t, code, args...)
	said += string(out)
	if !strings.Contains(said, text) {
		t.Errorf("instep %v said %s", args, said)
	}
	return said
}

func TestAnAlgorithmBehindAnInstanceIsExplained(t *testing.T) {
	t.Parallel()
	ring := design(t, "testdata/misleading/ring")
	requireSaid(t, "EXTENDS Ping", 2, "check", ring)
	must(t, os.Remove(filepath.Join(ring, "instep.toml")))
	requireSaid(t, "MCPing.tla:5:10: the algorithm of Ping comes through INSTANCE", 2, "propose", ring)

	edit(t, filepath.Join(ring, "MCPing.tla"), "Naturals\nVARIABLES box, got, pc\nNode == 1..2\nINSTANCE", "")
	edit(t, filepath.Join(ring, "MCPing.cfg"), "INVARIANT", "CONSTANT Node = {1, 2} INVARIANT")
	requireSaid(t, "[mailbox.box]", 0, "propose", ring)
}

func TestAProcedureThatUsesAnotherProcessesVariableIsNoted(t *testing.T) {
	t.Parallel()
	requireSaid(t, "process `L` has its own `seen`", 1, "check", design(t, "testdata/misleading/locals"))
}

func TestBuildWarnsOnlyOfTheDesignsVariables(t *testing.T) {
	t.Parallel()
	ping := design(t, "testdata/misleading/ping")
	said := requireSaid(t, "takes longer as box[_] grows", 0, "build", ping, "--unchecked", "--emit", t.TempDir())
	if strings.Contains(said, "outbox") {
		t.Errorf("build said %s", said)
	}
}

func TestAJSONLogMayHaveFractions(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write := func(name, text string) { must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	write("Log.cfg", "")
	write("Log.tla", fmt.Sprintf(`---- MODULE Log ----
EXTENDS Integers, Json
ASSUME ndJsonDeserialize(%q) = <<<<1700000000, -2, 1500, 0, 9007199254740993>>>>
====`, filepath.Join(dir, "run.ndjson")))
	write("run.ndjson", "[1700000000.25, -2.9, 1.5e3, 1e-9, 9007199254740993]\n")
	instep(t, 0, "check", dir)
	for _, bad := range []string{"[1e30]", "[1,]", "[null]"} {
		write("run.ndjson", "[1]\n[2]\n"+bad+"\n[4]\n")
		requireSaid(t, "line 3: ", 2, "check", dir)
	}
}

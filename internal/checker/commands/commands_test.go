package commands_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/commands"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// edited is a copy of a design with more declarations. Each edit is a file, a text in it, and what takes its place.
func edited(t *testing.T, design, declared string, edits ...[3]string) *project.Project {
	t.Helper()
	dir := t.TempDir()
	must(0, project.Copy(design, dir))
	for _, edit := range edits {
		name := filepath.Join(dir, edit[0])
		text := string(must(os.ReadFile(name)))
		if !strings.Contains(text, edit[1]) {
			t.Fatalf("%s lacks %q", edit[0], edit[1])
		}
		must(0, os.WriteFile(name, []byte(strings.Replace(text, edit[1], edit[2], 1)), 0o600))
	}
	settings := filepath.Join(dir, project.FileName)
	must(0, os.WriteFile(settings, append(must(os.ReadFile(settings)), declared...), 0o600))
	return must(project.Open(dir))
}

func command(syntax, request string) string {
	return "\n[[resource.clients.command]]\nsyntax = '" + syntax + "'\nrequest = '" + request + "'\n"
}

// check tries a design's commands, without the rest of the gate.
func check(t *testing.T, p *project.Project) error {
	built := must(build.Source(t.Context(), build.Options{Project: p, Unchecked: true}))
	return commands.Check(t.Context(), commands.Design{Project: p, Deployed: built.Compiled().Design, Schema: built.Schema, Declared: built.Declared()})
}

func requireSaid(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("the error is %v, and not %q", err, want)
	}
}

func TestTheStoresCommandsAreSentAsTheyAreDeclared(t *testing.T) {
	saves := [][3]string{
		{"Commands.tla", `NewCommands == <<>>`, `NewCommands == <<"save">>  Suffix == [main |-> ""]`},
		{"Commands.tla", `[] c.op = "mset" ->`, `[] c.op = "save" -> <<Store(c.key \o Suffix[c.args[2]], c.args[1])>> [] c.op = "mset" ->`},
	}
	const save = `[op |-> "save", key |-> key, args |-> <<value, kind>>]`
	for name, test := range map[string]struct {
		declared, want string
		edits          [][3]string
	}{
		"as it comes": {},
		"too few arguments": {
			declared: command("PUT key:key value", `[op |-> "setif", key |-> key, args |-> <<value>>]`),
			want:     "if a client sends `PUT {k} 1`",
		},
		"a word on which it fails": {
			declared: command("SAVE key:key value kind:word(main|draft)", save), edits: saves,
			want: "if a client sends `SAVE {k} 1 draft`",
		},
		"without that word": {declared: command("SAVE key:key value kind:word(main)", save), edits: saves},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSaid(t, check(t, edited(t, "../../../designs/kv", test.declared, test.edits...)), test.want)
		})
	}
}

// The model has 2 lockers, and the compiled design has 100.
func TestBuildRefusesACommandThatFailsAStep(t *testing.T) {
	for declared, want := range map[string]string{
		command("RENT n:int(1..100)", `[op |-> "rent", n |-> n]`):            "",
		command("RENT n:int(1..101)", `[op |-> "rent", n |-> n]`):            "`RENT 101`",
		command("RENT [NUMBER n:int(1..100)]", `[op |-> "rent", n |-> n]`):   "`RENT`",
		command("DO op:word(rent|none) n:int(1..9)", `[op |-> op, n |-> n]`): "`DO none 1`",
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			_, err := build.Source(t.Context(), build.Options{Project: edited(t, "testdata/lockers", declared)})
			requireSaid(t, err, want)
		})
	}
}

func TestBuildRefusesAFailureThatItFindsThoughNodesWouldContainIt(t *testing.T) {
	const rent = "rents[r.body.n] := rents[r.body.n] + 1;"
	for name, contained := range map[string]string{
		"Try":   "with (n = r.body.n) { Try(failed); rents[n] := rents[n] + 1; };",
		"TryOr": "rents[1] := TryOr(rents[r.body.n] + 1, 0);",
	} {
		for most, want := range map[string]string{"100": "", "101": "`RENT 101`"} {
			t.Run(name+most, func(t *testing.T) {
				t.Parallel()
				p := edited(t, "testdata/lockers", command("RENT n:int(1.."+most+")", `[op |-> "rent", n |-> n]`),
					[3]string{"lockers.tla", "rents = ", "failed = FALSE,\n rents = "},
					[3]string{"lockers.tla", rent, contained}, [3]string{"lockers.tla", "IF rents[r.body.n]", "IF rents[1]"})
				_, err := build.Source(t.Context(), build.Options{Project: p})
				requireSaid(t, err, want)
			})
		}
	}
}

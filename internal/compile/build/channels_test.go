package build

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
)

func written(t *testing.T, files map[string]string) *project.Project {
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	return must(project.Open(dir))
}

// desk is a design of two nodes, each with one step and three queues.
func desk(t *testing.T, front, back, settings string) *project.Project {
	return written(t, map[string]string{
		"desk.tla": `---- MODULE desk ----
EXTENDS Integers, Sequences, Instep
(* --mpcal desk {
    mapping macro Queue {
        read { await $variable # <<>>; with (x = Head($variable)) { $variable := Tail($variable); yield x; } }
        write { yield Append($variable, $value); }
    }
    archetype Front(ref a, ref b, ref out) variables n = 0; { f: while (TRUE) { ` + front + `; }; }
    archetype Back(ref a, ref b, ref out) variables m = 0; { g: while (TRUE) { ` + back + `; }; }
    variables asks = <<1, 2>>, more = <<>>, results = <<>>;
    process (F = 1) == instance Front(ref asks, ref more, ref results) mapping @1 via Queue mapping @2 via Queue mapping @3 via Queue;
    process (B = 2) == instance Back(ref asks, ref more, ref results) mapping @1 via Queue mapping @2 via Queue mapping @3 via Queue;
} *)
NoJobIsLost == results \o asks = <<1, 2>>
====`,
		"desk.cfg":       "SPECIFICATION Spec\nINVARIANT NoJobIsLost\nCONSTANT MaxCrashes = 1\nCHECK_DEADLOCK FALSE\n",
		project.FileName: "[resource]\nresults = { kind = \"output\" }\n" + settings,
	})
}

const (
	input     = `{ kind = "input", type = "Int" }` + "\n"
	answered  = `{ kind = "input", type = "Int", replies = "results" }` + "\n"
	twoInputs = "asks = " + input + "more = " + input
	oneCall   = "asks = " + answered + "more = " + input
)

func TestWhatAChannelCannotCarryIsRefused(t *testing.T) {
	for _, c := range []struct{ front, back, settings, want string }{
		{"out := a", "m := b", oneCall, ""},
		{"n := a", "out := 1", twoInputs, ""},
		{"n := a; a := n", "out := 1", twoInputs, "only clients can write it"},
		{"out := a", "m := out", twoInputs, "only clients can read it"},
		{"n := a", "out := 1", oneCall, "F uses asks but not results"},
		{"out := a", "out := 1", oneCall, "B uses results but not asks"},
		{"either { out := a; } or { out := b; }", "skip", "asks = " + answered + "more = " + answered, "already has the replies of asks"},
		{"out := a", "await b", "asks = " + input + `more = { kind = "ticker", period = "0s" }`, `period "0s" is too short`},
	} {
		_, err := generate(Options{Project: desk(t, c.front, c.back, c.settings)})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s and %s: the error is %v, not %q", c.front, c.back, err, c.want)
		}
	}
}

func TestACouriersLinkIsMarkedAsResent(t *testing.T) {
	p := written(t, map[string]string{
		"post.tla": `---- MODULE post ----
EXTENDS Integers, Sequences
(* --algorithm post {
    variables box = <<>>;
    process (S = 1) { s: box := Append(box, 1); }
    process (R = 2) variables got = 0; { r: await box # <<>>; got := Head(box); box := Tail(box); }
} *)
====`,
		project.FileName: "durable = true\n[mailbox.box]\nkind = \"sequence\"\n",
	})
	for _, text := range must(Source(t.Context(), Options{Project: p, Unchecked: true})).Generated() {
		if strings.Contains(string(text), "Resent: true") {
			return
		}
	}
	t.Error("no link is")
}

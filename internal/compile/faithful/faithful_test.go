package faithful_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/compile/build"
	"instep/internal/compile/faithful"
	"instep/internal/front/diag"
	"instep/internal/front/lower"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// example is a design in its variable parts. Each of two nodes waits for a message, and then runs step.
type example struct {
	definitions, locals, step, link, others, config, settings string
	// want is part of the refusal or, after "note: ", of the only note. It is empty if there is neither.
	want string
}

const module = `---- MODULE M ----
EXTENDS Integers, Sequences, TLC, Instep
%s
(* --mpcal M {
    mapping macro Tray {
        read { await $variable # <<>>; with (m = Head($variable)) { $variable := Tail($variable); yield m; } }
        write { yield Append($variable, $value); }
    }
    archetype Node(ref net[_], ref port[_], ref seen[_]) variables n = 0, m = 0 %s; {
        wait: m := net[self]; net[3 - self] := m; seen[self] := seen[self] + 1;
        ask: with (r = port[self]) { %s }
    }
    variables trays = %s, counts = [p \in 1..2 |-> 0],
        \* @type: Int -> Int;
        clients = Ports(1..2);
    process (N \in 1..2) == instance Node(ref trays[_], ref clients[_], ref counts[_])
        mapping @1[_] via Tray mapping @2[_] via Port;
    %s
} *)
====`

func (e example) write(t *testing.T) *project.Project {
	t.Helper()
	dir := t.TempDir()
	if e.link == "" {
		e.link = `[p \in 1..2 |-> <<>>]`
	}
	for name, text := range map[string]string{
		"M.tla":          fmt.Sprintf(module, e.definitions, e.locals, e.step+" skip;", e.link, e.others),
		"M.cfg":          "CHECK_DEADLOCK FALSE CONSTANTS " + e.config,
		project.FileName: e.settings + "\n[resource.trays]\nkind = \"reliable-link\"\n",
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666))
	}
	p, err := project.Open(dir)
	must(t, err)
	return p
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var examples = map[string]example{
	"nothing left out": {},

	"count of faults":            {step: "n := 1000 * FaultsSoFar + n;", want: "only the model knows FaultsSoFar"},
	"count of unflushed steps":   {definitions: "Lag(p) == UnflushedSteps(p)", step: "await Lag(self) = 0;", want: "only the model knows UnflushedSteps"},
	"count of faults in a ghost": {locals: ",\n hidden = 0 \\* @ghost\n", step: "assert hidden <= FaultsSoFar; hidden := FaultsSoFar;"},

	"initial message":                {link: `[p \in 1..2 |-> IF p = 2 THEN <<7>> ELSE <<>>]`, want: "starts with the message 7"},
	"initial message in a model":     {definitions: "CONSTANT First", link: `[p \in 1..2 |-> First]`, config: "First <- One", want: "starts with the message 1"},
	"open choice":                    {locals: `, keen \in BOOLEAN`, want: "keen may start with any of several values"},
	"choice in the settings":         {locals: `, keen \in BOOLEAN`, settings: "[initial]\nkeen = 'self = 1'"},
	"choice that is not among them":  {locals: `, size \in 1..3`, settings: "[initial]\nsize = '2 * self'", want: "not one that it may start with"},
	"choice of a ghost":              {locals: ",\n hidden \\in BOOLEAN \\* @ghost\n"},
	"background writer":              {others: "process (B = 3) { b: counts[1] := 5; }", want: "B is only in the model, and writes counts"},
	"fault that is listed":           {others: "process (B = 3) { b: counts[1] := 5; }", settings: "model_only = ['B']"},
	"fair writer that is listed":     {others: "fair process (B = 3) { b: counts[1] := 5; }", settings: "model_only = ['B']"},
	"and that liveness may need":     {definitions: "Ends == <>(counts[1] = 5)", config: "PROPERTY Ends", others: "fair process (B = 3) { b: counts[1] := 5; }", settings: "model_only = ['B']", want: "writes counts"},
	"client that writes, and listed": {others: "process (B = 3) { b: counts[1] := 5; clients[1] := PortSend(clients[1], 1, 0, 0); }", settings: "model_only = ['B']", want: "writes counts"},
	"fair sender":                    {others: "fair process (B = 3) { b: trays[1] := <<1>>; }", want: "fair process that uses the link trays"},
	"sender that may never run":      {others: "process (B = 3) { b: trays[1] := <<1>>; }"},

	"replaced operator":             {definitions: "Bump(x) == x Good(x) == x + 1", step: "n := Bump(n);", config: "Bump <- Good", want: "this check replaces Bump"},
	"replaced inside another":       {definitions: "Bump(x) == x Good(x) == x + 1 Twice(x) == Bump(Bump(x))", step: "with (v = Twice(n)) { n := v; };", config: "Bump <- Good", want: "replaces Bump"},
	"replaced in both":              {definitions: "Bump(x) == x Good(x) == x + 1", step: "n := Bump(n);", config: "Bump <- Good", settings: "[constants]\nBump = 'Good'"},
	"replaced differently":          {definitions: "CONSTANT Bump(_) Bad(x) == x Good(x) == x + 1", step: "n := Bump(n);", config: "Bump <- Good", settings: "[constants]\nBump = 'Bad'", want: "replaces Bump"},
	"replaced standard operator":    {definitions: "Two(s) == 2", step: "n := Len(<<m>>);", config: "Len <- Two", want: "replaces Len"},
	"replaced formula of constants": {definitions: `CONSTANT Size Quorum == Size \div 2`, step: "n := Quorum;", config: "Size = 3 Quorum = 2", settings: "[constants]\nSize = '5'", want: "replaces Quorum"},
	"replaced only in the model":    {definitions: "Bump(x) == x Good(x) == x + 1", others: "process (B = 3) { b: await Bump(1) > 0; }", config: "Bump <- Good"},
	"replaced limit":                {definitions: "Limit == 64 * 1024", step: "await n < Limit;", config: "Limit = 2", want: "state the real value under [constants]"},
	"replaced infinite set":         {definitions: "Few == 0..2", step: `await n \in Nat;`, config: "Nat <- Few", want: "note: the check has Few for Nat"},
	"replaced behind an initial value": {definitions: "Tills == {} Some == {1}", locals: `, stride = IF trays[1] = <<>> THEN 1 ELSE 0`, step: "n := stride;",
		link: `[p \in 1..2 \cup Tills |-> <<>>]`, config: "Tills <- Some", want: "replaces Tills"},
	"replaced and stated": {definitions: "Keys == {1, 2, 3}", step: `await n \in Keys;`, config: "Keys = {1}", settings: "[constants]\nKeys = '1..9'"},
}

func TestWhatWouldBeLeftOutIsRefused(t *testing.T) {
	for name, e := range examples {
		t.Run(name, func(t *testing.T) {
			e.definitions += " One == <<1>>"
			p := e.write(t)
			design, err := lower.Load(p.Production(nil))
			must(t, err)
			placed, err := layout.Of(design, p.Settings)
			must(t, err)
			model, err := lower.Load(lower.Options{Module: p.Module, Config: check.Plan(p)[0].Config})
			must(t, err)

			compiled := faithful.Compiled{Design: design, Layout: placed, Settings: p.Settings}
			notes, modelErr := compiled.CheckModel(model)
			errs := diag.Merge(compiled.Check(), modelErr).Distinct()
			wantNote, isNote := strings.CutPrefix(e.want, "note: ")
			switch {
			case e.want == "" && len(errs)+len(notes) == 0:
			case isNote && len(errs) == 0 && len(notes) == 1 && strings.Contains(notes[0].Text, wantNote):
			case e.want != "" && !isNote && len(errs) == 1 && strings.Contains(errs.Error(), e.want):
			default:
				t.Errorf("want %q, got the notes %q and the errors\n%v", e.want, notes, errs)
			}
		})
	}
}

func TestBuildRefuses(t *testing.T) {
	for _, e := range []example{
		examples["open choice"],
		examples["replaced operator"],
		{locals: ", pending = <<>>", step: "pending[r.seq] := r;", want: "this assignment to pending can only fail"},
	} {
		_, err := build.Source(t.Context(), build.Options{Project: e.write(t)})
		if list, _ := errors.AsType[diag.List](err); len(list) != 1 || !strings.Contains(list.Error(), e.want) {
			t.Errorf("want %q, got %v", e.want, err)
		}
	}
}

func TestTheDefaultConfigurationOfSplitsIsVetted(t *testing.T) {
	e := examples["replaced operator"]
	e.step += " Cut();"
	e.settings = "[[check]]\nconfig = \"other.cfg\""
	p := e.write(t)
	must(t, os.WriteFile(filepath.Join(p.Dir, "other.cfg"), []byte("CHECK_DEADLOCK FALSE"), 0o666))
	if _, err := build.Source(t.Context(), build.Options{Project: p}); err == nil || !strings.Contains(err.Error(), e.want) {
		t.Errorf("got %v", err)
	}
}

func TestABoundIsNotedOnceForAllChecks(t *testing.T) {
	e := examples["replaced infinite set"]
	e.settings = "[[check]]\nconfig = \"M.cfg\"\n[[check]]\nconfig = \"other.cfg\""
	p := e.write(t)
	must(t, os.WriteFile(filepath.Join(p.Dir, "other.cfg"), []byte("CHECK_DEADLOCK FALSE CONSTANT Nat <- Few"), 0o666))
	var said strings.Builder
	progress := func(format string, args ...any) { fmt.Fprintf(&said, format+"\n", args...) }
	_, _ = build.Source(t.Context(), build.Options{Project: p, Progress: progress}) // the gate comes later, and refuses a design without a property
	if n := strings.Count(said.String(), "for Nat"); n != 1 {
		t.Errorf("the bound was noted %d times:\n%s", n, &said)
	}
}

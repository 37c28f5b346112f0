package machines

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/checker/commands"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

const designs = "../../../designs/"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func edit(t *testing.T, name, old, now string) {
	t.Helper()
	text := string(must(os.ReadFile(name)))
	if !strings.Contains(text, old) {
		t.Fatalf("%s lacks %q", name, old)
	}
	must(0, os.WriteFile(name, []byte(strings.Replace(text, old, now, 1)), 0o600))
}

// edited is a bundled design in whose machine each of some texts is replaced by the next.
func edited(t *testing.T, design string, texts ...string) *project.Project {
	t.Helper()
	dir := t.TempDir()
	must(0, project.CopyOwn(designs+design, dir))
	for pair := range slices.Chunk(texts, 2) {
		edit(t, filepath.Join(dir, "Commands.tla"), pair[0], pair[1])
	}
	return must(project.Open(dir))
}

// ownChecks leaves out the library's, whose stamps may be stale.
func ownChecks(p *project.Project) *project.Project {
	p.Checks = slices.DeleteFunc(p.Checks, func(c project.Check) bool { return c.Sampled })
	p.SplitConfigs = []string{"tour-wide.cfg"}
	return p
}

func TestAMistakeGivesAShortCounterexampleThatNamesItsCommands(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ design, old, now, command string }{
		"NoOverdraft":             {"bank", "< amount  ->", "< 0 ->", "transfer {ann}bob ann 1 -> ok"},
		"MoneyIsConserved":        {"bank", "Add(s, h.to, h.amount, 0)", "Add(s, h.to, 2 * h.amount, 0)", "capture ann x -> ok"},
		"HoldsAreCovered":         {"bank", `end \o <<Add(s, from, 0,`, "<<Add(s, from, 0,", "void ann x -> ok"},
		"MessageOpsAreListed":     {"bank", `MessageOps == {"credit"}`, `MessageOps == {"debit"}`, "transfer ann cy 1 -> ok"},
		"NoClientForgesAMessage":  {"bank", `MessageOps == {"credit"}`, `MessageOps == {"credit", "open"}`, "open "},
		"MessagesDoNotFail":       {"bank", "ELSE Does(Ok, <<Send", `ELSE Does(Failure("ERR"), <<Send`, "credit cy ann 1 -> ERR"},
		"RepliesAreResults":       {"bank", "ERR the account exists", "ERR read interrupted by a change of leader", "open "},
		"DeleteOpDeletes":         {"bank", "Depth ==", `DeleteOp == "open" Depth ==`, "open "},
		"GetOpGets":               {"bank", "Depth ==", `GetOp == "held" Depth ==`, "held "},
		"SetOpsSet":               {"bank", "Depth ==", `SetOp == "open" Depth ==`, "open"},
		"CommandsAreSpecified":    {"kv", "Len(c.args) = 5", "TRUE", "set"},
		"HoldsTimeOut":            {"bank", `Alarm(s.now + 1000 * seconds, Cmd("void", hold))`, `Cancel(Cmd("void", hold))`, "hold ann"},
		"TimedOpsAreListed":       {"bank", `TimedOps == {"hold"}`, "", "hold ann"},
		"AlarmOpsAreListed":       {"bank", `AlarmOps == {"void"}`, "", "hold ann"},
		"ExpiredStringsAreUnseen": {"kv", "Size(LookupString(s, c.key).text)", "Size(Lookup(s.strings, c.key).text)", "strlen k"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ownChecks(edited(t, test.design, test.old, test.now))
			report := must(check.All(t.Context(), p, check.Plan(p)[:1], check.Options{}))
			said := report.String()
			if !report.Violation() || strings.Count(said, "\n") >= 29 || !strings.Contains(said, name) || !strings.Contains(said, test.command) {
				t.Errorf("the check says\n%s", said)
			}
		})
	}
}

func TestAnArmThatNoExampleReachesIsAHole(t *testing.T) {
	t.Parallel()
	for depth, want := range map[string]int{"8": 0, "3": 3} {
		p := ownChecks(edited(t, "bank", "Depth == 8", "Depth == "+depth))
		report := must(check.All(t.Context(), p, check.Plan(p), check.Options{}))
		var found []string
		for _, hole := range must(report.Cover(t.Context(), p, p.Production(nil), check.Options{})).Holes {
			if filepath.Base(hole.File) == "Commands.tla" {
				found = append(found, hole.Name)
			}
		}
		if len(found) != want {
			t.Errorf("at depth %s the holes are %q", depth, found)
		}
	}
}

func TestTheLibrarysStampsHoldForEveryMachineAndNoOtherLibrary(t *testing.T) {
	t.Parallel()
	isCached := func(p *project.Project) bool {
		p.Checks = slices.DeleteFunc(p.Checks, func(c project.Check) bool { return c.Config != "claim.cfg" })
		return must(check.Cached(t.Context(), p, check.Options{})).Runs[0].Cached
	}
	library := t.TempDir()
	must(0, project.Copy(designs+"replication", library))
	if err := os.Remove(filepath.Join(library, check.LibraryCacheName)); err != nil && !errors.Is(err, os.ErrNotExist) || isCached(must(project.Open(library))) {
		t.Fatalf("the library is not checked afresh: %v", err)
	}
	on := func(design string) *project.Project {
		dir := edited(t, design).Dir
		edit(t, filepath.Join(dir, project.FileName), `"replication"`, project.Quote(library))
		return must(project.Open(dir))
	}
	if !isCached(on("bank")) || !isCached(on("kv")) {
		t.Error("a machine runs a check of the library again")
	}
	edit(t, filepath.Join(library, "Intake.tla"), "MostGetsAhead == 24", "MostGetsAhead == 25")
	if isCached(on("bank")) {
		t.Error("a changed library keeps its stamps")
	}
}

func TestAMachineMayUseTheLibrarysNames(t *testing.T) {
	t.Parallel()
	p := ownChecks(edited(t, "bank", "Depth ==", "Entry == 1  Count(x) == 0  Max(a, b) == 0  Majority == 1  table == 2  Depth =="))
	p.Constants["Design!Majority"] = "9"
	// Only the library's holes are left, since its checks are left out.
	_, err := build.Source(t.Context(), build.Options{Project: p})
	if refusal, ok := errors.AsType[*build.Refusal](err); !ok || refusal.Uncovered == nil {
		t.Errorf("build gives %v", err)
	}
}

func TestAMachinesLimitHasItsRealValueInTheCompiledCode(t *testing.T) {
	t.Parallel()
	p := edited(t, "bank", "Free(account) ==", "Grace == 0  Free(account) == Grace +")
	p.Constants["Design!Grace"] = "987654"
	dir := filepath.Join(t.TempDir(), "go")
	must(build.Source(t.Context(), build.Options{Project: p, Unchecked: true, Emit: dir}))
	if !slices.ContainsFunc(must(filepath.Glob(dir+"/designs/bank/*.go")), func(name string) bool {
		return strings.Contains(string(must(os.ReadFile(name))), "987654")
	}) {
		t.Error("the compiled code lacks the value")
	}
}

func tryCommands(t *testing.T, p *project.Project) error {
	built, err := build.Source(t.Context(), build.Options{Project: p, Unchecked: true})
	if err != nil {
		return err
	}
	return commands.Check(t.Context(), commands.Design{Project: p, Deployed: built.Compiled().Design, Schema: built.Schema, Declared: built.Declared()})
}

func TestACommandMustKeepToWhatIsDeclared(t *testing.T) {
	t.Parallel()
	declaring := func(old, now string) *project.Project {
		dir := edited(t, "bank").Dir
		edit(t, filepath.Join(dir, project.FileName), old, now)
		return must(project.Open(dir))
	}
	keyless := edited(t, "bank", "IN IF ~Accounts!Has(s, c.key)", `IN IF c.key = "" THEN Number(IF Accounts!Has(s, c.args[1]) THEN 1 ELSE 0) ELSE IF ~Accounts!Has(s, c.key)`).Dir
	edit(t, filepath.Join(keyless, project.FileName), "HELD account:key", "HELD account")
	edit(t, filepath.Join(keyless, project.FileName), `"held", key |-> account`, `"held", args |-> <<account>>`)
	for want, p := range map[string]*project.Project{
		"": edited(t, "bank"),
		"a run of [`OPEN {k} 0` `HOLD {k} 1 1 1 1`]": declaring("HOLD from:key to:key", "HOLD from:key to"),
		"reads a whole table":                        edited(t, "bank", "IF Accounts!Has(s, k) THEN", `IF k \in DOMAIN Accounts!All(s) THEN`),
		"keeps the op 'join'":                        declaring(`op |-> "open"`, `op |-> "join"`),
		"keeps the op 'ticket'":                      declaring(`op |-> "held"`, `op |-> "ticket"`),
		"as a key\", if a client sends `HELD 1`":     must(project.Open(keyless)),
		"'credit' writes a key of another slot":      edited(t, "bank", "Does(Ok, <<Add(s, to, amount, 0)>>)", `Does(Ok, <<Add(s, to, amount, 0), Erase(from)>>)`),
		"must be declared as a key":                  edited(t, "bank", "Depth ==", `DeleteOp == "void" Depth ==`),
		"its key's first part": edited(t, "bank", "\nIsRead(c) ==", `
Days == INSTANCE Table WITH Name <- "d", Key <- Int \X STRING, Row <- Int
IsRead(c) ==`, "credit |-> credit])", "credit |-> credit]), Days!Put(<<1, k>>, 1)"),
		"with reads = true":        edited(t, "bank", `c.op \in {"balance", "held"}`, `c.op = "balance"`),
		"with reads = false":       declaring("reads = true", ""),
		`tables have the name "a"`: edited(t, "bank", `Name <- "h"`, `Name <- "a"`),
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			if err := tryCommands(t, p); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

func TestAMachineCannotReachPastTheHooks(t *testing.T) {
	t.Parallel()
	withWorkload := func(old, now string) *project.Project {
		p := edited(t, "kv")
		edit(t, filepath.Join(p.Dir, "Workload.tla"), old, now)
		return p
	}
	for want, p := range map[string]*project.Project{
		"has no value for `term`": edited(t, "bank", "Free(account) ==", "VARIABLE term Free(account) == term +"),
		"beyond its hooks":        withWorkload("Texts ==", "Flushed(x) == x\nTexts =="),
	} {
		if _, err := build.Source(t.Context(), build.Options{Project: ownChecks(p)}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %.300v, and not %q", err, want)
		}
	}
}

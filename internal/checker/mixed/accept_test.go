package mixed_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/mixed"
	"instep/internal/model/project"
)

func editsOf(t *testing.T, old, next mixed.Version) []mixed.Edit {
	t.Helper()
	edits, err := mixed.Edits(old, next)
	must(t, err)
	return edits
}

func changesOf(edits []mixed.Edit) string {
	var said []string
	for _, e := range edits {
		said = append(said, e.Change)
	}
	return strings.Join(said, "; ")
}

// withMacro makes the bank's charge these calls of a macro Add(to, n).
func withMacro(body, calls string) []string {
	return []string{"    archetype", "macro Add(to, n) { " + body + " }\n archetype", charge, calls, "log = <<>>, ", "a = 0, b = 0,\n log = <<>>, "}
}

func TestEditsAreNamedWhereTheyAreWritten(t *testing.T) {
	const add = "to := to + n;"
	for name, test := range map[string]struct {
		old, next []string
		want      string
	}{
		"comments and layout": {next: []string{"Either node", "\n\nEach node", "a > b THEN", "(a>b)  THEN"}},
		"bound names":         {next: []string{"Fee(n) == Max(Floor, n", "Fee(sum) == Max(Floor, sum"}},
		"a constant's value":  {next: []string{"Max(Floor,", "Max(5,", `"100"`, `"10 * 10"`}},
		"the model":           {next: []string{"asked < Deposits", "asked < 1", "applied[1] = applied[2] =>", "FALSE =>"}},
		"a ghost":             {next: append(withVariable("seen = 0, \\* @ghost"), charge, charge+" seen := applied;")},
		"a constant":          {next: doubled, want: "constant Den changes from 100 to 50"},
		"an operator":         {next: []string{"a > b", "a >= b"}, want: "operator Max changes"},
		"its operands":        {next: []string{"Max(a, b) ==", "Max(b, a) =="}, want: "operator Max changes"},
		"its name":            {next: []string{"Max(", "Most("}, want: "operator Max is removed; operator Most is new; operator Fee changes"},
		"an assertion":        {next: []string{charge, "assert applied < 1000; " + charge}, want: "step serve changes"},
		"an initial value":    {next: []string{"balance = 0;", "balance = 1;"}, want: "variable balance changes"},
		"a macro":             {withMacro(add, "Add(a, 1); Add(b, 2);"), withMacro("to := n + to;", "Add(a, 1); Add(b, 2);"), "macro Add changes"},
		"one more call":       {withMacro(add, "Add(a, 1);"), withMacro(add, "Add(a, 1); Add(a, 2);"), "step serve changes"},
		"an argument":         {withMacro(add, "Add(a, 1);"), withMacro(add, "Add(a, 2);"), "step serve changes"},
		"a target": {
			withMacro("to := n;", "Add(a, 1); Add(b, 1); Add(a, 2);"), withMacro("to := n;", "Add(a, 1); Add(b, 1); Add(b, 2);"), "step serve changes",
		},
		"a name that a macro finds": {
			withMacro("to := x;", "with (x = 1, y = 2) { Add(a, 1); };"), withMacro("to := x;", "with (y = 1, x = 2) { Add(a, 1); };"), "step serve changes",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := changesOf(editsOf(t, bank(t, test.old), bank(t, test.next))); got != test.want {
				t.Errorf("the edits are %q", got)
			}
		})
	}
}

func TestAWaiverLapsesWhenItsEditsChange(t *testing.T) {
	rebate := func(text string) []string {
		return []string{"Fee(n) ==", "Rebate(n) == " + text + "\nFee(n) ==", charge, charge + " balance := balance + Rebate(log[applied]);"}
	}
	harmless, respelt := rebate("Max(0, -n)"), []string{"a > b", "a >= b"}
	waivers := accepting(t, bank(t), bank(t, harmless, respelt)).Project.Waivers
	for name, test := range map[string]struct {
		old, next []string
		holds     bool
	}{
		"other lines":             {nil, slices.Concat(harmless, respelt, []string{"Either node", "\n\nEach node"}), true},
		"the way back":            {slices.Concat(harmless, respelt), nil, true},
		"another new operator":    {nil, slices.Concat(rebate("Max(0, n - 1000)"), respelt), false},
		"another old version":     {[]string{"a > b", "a > b + 9"}, slices.Concat(harmless, respelt), false},
		"a constant in both":      {doubled, slices.Concat(harmless, respelt, doubled), false},
		"one edit without others": {nil, harmless, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if left := mixed.Unaccepted(editsOf(t, bank(t, test.old), bank(t, test.next)), waivers); len(left) == 0 != test.holds {
				t.Errorf("these are not accepted: %v", left)
			}
		})
	}
}

// accepted gives the text and the waivers of some settings, after Accept.
func accepted(t *testing.T, settings string, edits []mixed.Edit, reason string) (string, []project.Waiver, []mixed.Edit, error) {
	t.Helper()
	p := &project.Project{Dir: t.TempDir()}
	path := filepath.Join(p.Dir, project.FileName)
	must(t, os.WriteFile(path, []byte(settings), 0o600))
	must(t, project.ReadTOML(path, &p.Settings))
	added, failure := mixed.Accept(p, edits, reason)
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text), p.Waivers, added, failure
}

func TestAcceptKeepsAllElseInTheSettings(t *testing.T) {
	const other = "# A comment.\n[[waive]]\nname = 'step serve'\nreason = 'It is rare.'\n\n[constants]\nDen = \"100\"\n"
	settings := "[[waive]]\nname = 'edits Fee_1 Max_1'\nreason = \"\"\"\\\n  Old\n[lines]\"\"\"\n\n[[waive]]\nreason = 'Gone.'\nname = 'edits 5f0c21aa'\n" + other
	edits := []mixed.Edit{{ID: "Fee_1"}, {ID: "Max_2"}}
	text, waivers, added, err := accepted(t, settings, edits, "It's new.")
	must(t, err)
	var got []string
	for _, w := range waivers {
		got = append(got, w.Name, w.Reason)
	}
	want := []string{"edits Fee_1", "Old\n[lines]", "step serve", "It is rare.", "edits Max_2", "It's new."}
	if !slices.Equal(got, want) || !slices.Equal(added, edits[1:]) || !strings.Contains(text, other) {
		t.Errorf("it adds %v, and gives:\n%s", added, text)
	}
	if again, _, _, err := accepted(t, text, edits, "Another."); again != text {
		t.Errorf("a second time, it gives %v:\n%s", err, again)
	}
	if _, _, _, err := accepted(t, "waive = [{name = 'edits Fee_1', reason = 'Inline.'}]\n", edits, "New."); err == nil {
		t.Error("it takes waivers that it cannot rewrite")
	}
}

// Its one node knows a command as soon as its gateway does. The old version has the word "empty" too, in a reply.
func TestADesignOfOneNodeMayDeclareANewCommand(t *testing.T) {
	t.Parallel()
	const declared = "[[resource.clients.command]]\nsyntax = \"EMPTY\"\nrequest = '[op |-> \"empty\"]'"
	unknown := []string{"else if (b.op = Op) { balance := 0; }", "", ", O(Op, 0)}", "}"}
	next := versionOf(t, "testdata/till", "")
	if edits := editsOf(t, versionOf(t, "testdata/till", "", append(unknown, declared, "")...), next); edits != nil {
		t.Errorf("the edits are %v", edits)
	}
	if editsOf(t, versionOf(t, "testdata/till", "", unknown...), next) == nil {
		t.Error("other code for an old command is no edit")
	}
}

// Both versions apply the same deposits, and charge one of 500 or more differently.
func TestCodeThatComputesWithTheLevelIsAnEdit(t *testing.T) {
	t.Parallel()
	with := func(ops, gates, rate string) mixed.Version {
		return bank(t, withVariable("level = Level, \\* @durable @status"), []string{
			"[constants]", "level = 'Level'\nlevel_gates = [" + gates + "]\n[constants]",
			"Max(a, b) ==", "NewCommands == <<" + ops + ">>\nLevel == Len(NewCommands)\nRate == Level + 1\nMax(a, b) ==",
			charge, charge + ` balance := balance - ` + rate + ` * (log[applied] \div 500);`,
		})
	}
	for _, test := range []struct{ gates, rate, want string }{
		{"'level'", "1", ""},
		{"'level'", "level", "step serve changes"},
		{"'level', 'serve'", "level", ""},
		{"", "level", "variable level changes"},
		{"'level'", "Len(NewCommands)", "step serve changes"},
		{"'level'", "Level", "step serve changes"},
		{"'level'", "Rate", "constant Rate changes from 2 to 3"},
	} {
		if got := changesOf(editsOf(t, with(`"a"`, test.gates, test.rate), with(`"a", "debit"`, test.gates, test.rate))); got != test.want {
			t.Errorf("with the gates [%s] and the rate %s, the edits are %q", test.gates, test.rate, got)
		}
	}
}

func TestAnotherRequestForAnOldCommandIsAnEdit(t *testing.T) {
	t.Parallel()
	old := versionOf(t, "testdata/till", "")
	for _, test := range []struct{ from, to, want string }{
		{`"deposit", n |-> n]`, `"deposit", n |-> 1]`, "command DEPOSIT of clients changes"},
		{`n:int(1..1000)`, `n:int`, "command DEPOSIT of clients changes"},
		{`"deposit", n |-> n]`, `"deposit",n|->n ]`, ""},
		{`syntax = "EMPTY"`, "syntax = 'EMPTY'\nbare = true", "command EMPTY of clients changes"},
		{`syntax = "STATE"`, `syntax = "SHOW"`, ""},
	} {
		if got := changesOf(editsOf(t, old, versionOf(t, "testdata/till", "", test.from, test.to))); got != test.want {
			t.Errorf("with %s, the edits are %q", test.to, got)
		}
	}
}

package machines

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/model/project"
)

// planted is a machine of testdata, in whose files each of some texts is replaced by the next.
func planted(t *testing.T, name string, texts ...string) *project.Project {
	t.Helper()
	dir := t.TempDir()
	for file, text := range map[string]string{
		"Commands.tla":   string(must(os.ReadFile("testdata/" + name + ".tla"))),
		"M.tla":          "---- MODULE M ----\nEXTENDS Replica\n====\n",
		project.FileName: "extends = 'replication'\nroot = 'M.tla'\n",
	} {
		must(0, os.WriteFile(filepath.Join(dir, file), []byte(strings.NewReplacer(texts...).Replace(text)), 0o600))
	}
	return must(project.Open(dir))
}

func TestTheLawsRefuseWhatAGroupWouldDoOtherwise(t *testing.T) {
	t.Parallel()
	const passes = "ok: "
	mendedNetting := []string{"Got!Put(<<payer, payee>>", "Got!Put(<<payee, payer>>"}
	for name, test := range map[string]struct {
		machine, want string
		edits         []string
	}{
		"a message writes elsewhere": {"netting", "MessagesStayInTheirSlot", nil},
		"a message reads elsewhere":  {"netting", "reads a key of another slot", append([]string{"payee) + n", "payee) + n + 0 * Balance(s, payer)"}, mendedNetting...)},
		"a message stays at home":    {"netting", passes, mendedNetting},

		"an overdraft between alarms":   {"orders", "NoOverdraft", nil},
		"alarms in the right order":     {"orders", passes, []string{"4000", "500"}},
		"an alarm writes elsewhere":     {"orders", "AlarmsStayInTheirSlot", []string{"Put(c.key, Balance(s, c.key) - ", `Put("bank", `}},
		"an example between alarms":     {"orders", "NoOverdraft", []string{"4000", "500", `Fails("ERR the account exists")`, "Does(Ok, <<Accounts!Put(c.key, 0)>>)"}},
		"an alarm that never ends":      {"orders", passes, []string{"4000", "500", "+ ToInt(c.args[1]))>>", "+ ToInt(c.args[1])), Alarm(s.now + 1, c)>>"}},
		"a daily limit that is untimed": {"limits", "TimedOpsAreListed", []string{"15000", "86400000"}},
		"an untimed day of the week":    {"limits", "only the ops in TimedOps", []string{`s.now \div 15000`, `IF (s.now \div 86400000) % 7 = 3 THEN 1 ELSE 0`}},
		"a limit that is timed":         {"limits", passes, []string{"TimedOps == {}", `TimedOps == {"spend"}`}},
		"an expiry without a string":    {"trials", "OnlyStringsExpire", nil},

		"TRYAGAIN after an effect":   {"pins", "WritesAskForNoRetry", nil},
		"LOADING after an effect":    {"pins", "WritesAskForNoRetry", []string{"TRYAGAIN wrong PIN", "LOADING"}},
		"TRYAGAIN without an effect": {"pins", passes, []string{"TRYAGAIN", "ASKED", "BLOCKED", "TRYAGAIN"}},
		"MOVED without an effect":    {"pins", "RepliesAreResults", []string{"TRYAGAIN", "WRONG", "BLOCKED", "MOVED"}},

		"two wires of three steps each": {"wires", "NoOverdraft", []string{"Examples ==", "Depth == 2  Examples =="}},
		"wires that reserve":            {"wires", passes, []string{"== account.balance", "== account.balance - account.reserved"}},
		"a token in two slots":          {"charges", "TokensKeepToOneSlot", nil},
		"a token in one slot":           {"charges", passes, []string{`"shop"`, `"{ann}shop"`}},
		"a token resolved to TRYAGAIN":  {"charges", "ResolvedRepliesAskForNoRetry", []string{`"shop"`, `"{ann}shop"`, "NOFUNDS", "TRYAGAIN"}},
		"a lock of another slot":        {"links", "RevokedCardsAreDead", nil},

		"a key longer than its shape": {"holds", "more parts than its shape", nil},
		"a row wider than its shape":  {"holds", "more parts than its shape", []string{"Key <- STRING", `Key <- STRING \X STRING`, "[amount |->", "[fee |-> 1, amount |->"}},
		"a key of its shape":          {"holds", passes, []string{"Key <- STRING", `Key <- STRING \X STRING`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := planted(t, test.machine, test.edits...)
			report := must(check.All(t.Context(), p, check.Plan(p)[:1], check.Options{}))
			if report.Violation() == (test.want == passes) || !strings.Contains(report.String(), test.want) {
				t.Errorf("the check says\n%.2000s", report)
			}
		})
	}
}

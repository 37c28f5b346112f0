package machines

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/model/project"
)

type mistake struct{ file, old, now, broken string }

// requireCaught makes each mistake in a copy of a design, and runs the checks that are chosen.
func requireCaught(t *testing.T, design string, chosen func(project.Check) bool, mistakes map[string]mistake) {
	for name, m := range mistakes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			must(0, project.Copy(designs+design, dir))
			edit(t, filepath.Join(dir, m.file), m.old, m.now)
			p := must(project.Open(dir))
			checks := slices.DeleteFunc(check.Plan(p), func(c project.Check) bool { return !chosen(c) })
			report := must(check.All(t.Context(), p, checks, check.Options{Options: explore.Options{Workers: 1, NoTrace: true}}))
			if !report.Violation() || !strings.Contains(report.String(), m.broken) {
				t.Errorf("the check says\n%.2000s", report)
			}
		})
	}
}

func TestAMistakeInATransferFailsACheck(t *testing.T) {
	t.Parallel()
	const file = "Transfers.tla"
	requireCaught(t, "kv", func(c project.Check) bool { return filepath.Base(c.Module) == "Payments.tla" }, map[string]mistake{
		"nothing is reserved":            {file, "ToInt(balance) - hold.reserved < Amount(slip)", "FALSE", "UnlockedKeysAreTrue"},
		"what is reserved counts as out": {file, "ToInt(balance) < Amount(slip)", "ToInt(balance) - hold.reserved < Amount(slip)", "RepliesAreTrue"},
		"the first settle unlocks":       {file, "!.open = @ - 1]", "!.open = 0]", "RepliesAreTrue"},
		"the lock stays":                 {file, "!.open = @ - 1]", "!.open = @]", "TransfersEnd"},
		"a refused credit is debited":    {file, "Does(Failure(refusal), retries)", "Does(Failure(refusal), Append(retries, Withdraw(s, from, slip)))", "UnlockedKeysAreTrue"},
		"a refused credit is confirmed":  {file, "-> Append(did.effects, Settling(from, slip, <<did.reply.text>>))", `-> Append(did.effects, Settling(from, slip, <<"">>))`, "RepliesAreTrue"},
		"a settle takes nothing off":     {file, "Does(Ok, Append(retries, Withdraw(s, from, slip)))", "Does(Ok, retries)", "UnlockedKeysAreTrue"},
		"a queued debit is forgotten":    {file, `[i \in 1..hold.queued |-> Send(`, `[i \in 1..0 |-> Send(`, "TransfersEnd"},
		"a repeat under way runs again":  {file, `IsPending(did.reply) /\ Lasts(c) ->`, "FALSE ->", "RepliesAreTrue"},
		"TRYAGAIN is remembered":         {file, `IsPassing(s, did.reply) /\ Lasts(c)`, "FALSE", "RepliesAreTrue"},
		"two transfers share a token":    {file, "!.serial = @ + 1", "!.serial = @", "RepliesAreTrue"},
		"a locked payer expires":         {file, "<<Lock(key, NoteOf(hold)), Persist(key)>>", "<<Lock(key, NoteOf(hold))>>", "TheSameKeysExist"},
		"the payer loses its expiry":     {file, "<<Unlock(key), Expire(key, hold.expiry)>>", "<<Unlock(key)>>", "UnlockedKeysAreTrue"},
		"a credit joins an expired key":  {file, "hold.expiry < time", "FALSE", "UnlockedKeysAreTrue"},
		"any voucher will do":            {file, `/\ Vouchers!Get(s, key).sent = sent`, "", "RepliesAreTrue"},
		"incarnations share vouchers":    {file, "Mail!Office(s.rows).incarnation", `""`, "RepliesAreTrue"},
		"a settle needs no voucher":      {file, "CASE ~IsVouched(sent) ->", "CASE ~Vouchers!Has(s, key) ->", "RepliesAreTrue"},
		"an older settle is ignored":     {file, "CASE ~IsVouched(sent) ->", "CASE FALSE ->", "TransfersEnd"},
		"a voucher can be used twice":    {file, "<<Vouchers!Drop(key), ", "<<", "TransfersEnd"},
		"an older slip gets a voucher":   {file, `/\ MayBeVouched(slip) THEN`, "THEN", "TransfersEnd"},
		"an overflow ignores the lock":   {file, "AddFits(ToInt(old) - hold.reserved, Amount(slip))", "FALSE", "UnlockedKeysAreTrue"},
	})
}

func TestAMistakeInMendingALossFailsACheck(t *testing.T) {
	t.Parallel()
	const file = "Transfers.tla"
	requireCaught(t, "kv", func(c project.Check) bool { return filepath.Base(c.Module) == "Losses.tla" }, map[string]mistake{
		"no credit is sent again":    {file, `\/ Token(voucher.sent) # token`, `\/ TRUE`, "NoPayerStaysLocked"},
		"a receipt is overlooked":    {file, "Receipts!Has(s, order, Begun(slip))", "FALSE", "PaidAtMostOnce"},
		"an untraced credit is paid": {file, `(mark.forgetful \/ Era(s) = "")`, "FALSE", "PaidAtMostOnce"},
		"any older settle counts":    {file, "hold.reserved - hold.rider.vouched >=", "hold.reserved >=", "HalvesAreListed"},
		"the payer keeps no record":  {file, "Len(c.args) > 7", "FALSE", "HalvesAreListed"},
	})
}

func TestAMistakeInTheLocksFailsACheck(t *testing.T) {
	t.Parallel()
	const file = "Locking.tla"
	requireCaught(t, "replication", func(c project.Check) bool {
		return slices.Contains([]string{"locks.cfg", "turns.cfg"}, filepath.Base(c.Config))
	}, map[string]mistake{
		"a lock is passed":             {file, `key \in locked \/ key \in DOMAIN claims`, `key \in DOMAIN claims`, "LocksHide"},
		"a lock in the log is passed":  {file, `key \in locked \/ key \in DOMAIN claims`, `key \in locked`, "LocksHide"},
		"an overdue request is run":    {"Intake.tla", "(overdue # {} /\\", "(FALSE /\\", "LocksHide"},
		"a pending reply is sent":      {"Applying.tla", "Promise(c, did);", "Finish(did.reply);", "LocksHide"},
		"a request that waits is lost": {file, "deferred := Append(deferred, r);", "", "NobodyWaitsInVain"},
	})
}

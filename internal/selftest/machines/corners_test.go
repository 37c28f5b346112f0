package machines

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

// Each of these was a mistake of release 0.5.0.
func TestAMistakeWhereTwoFeaturesMeetFailsACheck(t *testing.T) {
	t.Parallel()
	for config, mistakes := range map[string]map[string]mistake{
		"lock-snapshot.cfg": {
			"a snapshot forgets a lock": {"Snapshots.tla", "TakeRows(m.rowPart, {});", "rows := m.rowPart @@ rows;", "LocksSurviveSnapshots"},
		},
		"payees.cfg": {
			"a pipeline overtakes a lock": {"Locking.tla", "if (ahead # {})", "if (FALSE)", "NobodyOvertakes"},
			"any node gives a result":     {"Storing.tla", "IF serving THEN", "IF TRUE THEN", "OnlyServersResolve"},
		},
		"mail-tours.cfg": {
			"a letter has no time": {"Posting.tla", "LogChore(Stamp(stamp, FALSE));", "", "StepsAreDated"},
		},
		"deadline-tours.cfg": {
			"a restored message has no time":    {"Backup.tla", "UpToAlarm(ringing, date)", "0", "TablesFollowTheLog"},
			"a restore passes an alarm":         {"Backup.tla", "UpToAlarm(ringing, TimeGiven(c, 3))", "TimeGiven(c, 3)", "TablesFollowTheLog"},
			"a request passes an alarm's alarm": {"Agendas.tla", "THEN 0 ELSE 3", "THEN 0 ELSE 0", "TablesFollowTheLog"},
		},
		"recall-numbered.cfg": {
			"a numbered repeat gets OOM": {"Intake.tla", `IF noRoom /\ r.body.op \notin IdOps THEN`, "IF noRoom THEN", "OwnIdsAreNotRefused"},
		},
		"restore.cfg": {
			"no backup has a variable": {"Judging.tla", `"turns", "noteBytes"}`, `"turns"}`, "BackupsLeaveNothingOut"},
		},
	} {
		requireCaught(t, "replication", func(c project.Check) bool { return filepath.Base(c.Config) == config }, mistakes)
	}
}

func requireTrue(t *testing.T, design, definitions string, claims map[string]string) {
	if wrong := untrue(t, design, definitions, claims); wrong != nil {
		t.Error(wrong)
	}
}

// untrue evaluates claims about a design, with the constants of a real node, and names the false ones.
func untrue(t *testing.T, design, definitions string, claims map[string]string) (wrong error) {
	loaded := must(lower.Open(must(project.Open(designs + design)).Production(nil)))
	for name, claim := range claims {
		e := must(loaded.Expr(name, `LET empty == MachineState(<<>>, <<>>, 5000)
			Using(x, F(_)) == CHOOSE y \in {F(v) : v \in {x}} : TRUE  \* computes x only once
			Do(s, words) == Using(<<s, Request(Head(words), Tail(words))>>, LAMBDA both : Performed(both[1], both[2]))
			Then(s, words) == Do(s, words).state
			`+definitions+` IN `+claim))
		if got, err := eval.New(loaded.Design).Machine().Const(e); err != nil {
			t.Fatalf("whether %s: %v", name, err)
		} else if got != value.True {
			wrong = errors.Join(wrong, fmt.Errorf("it is not true that %s", name))
		}
	}
	return wrong
}

func TestTheCornersOfIdsAndTransfers(t *testing.T) {
	t.Parallel()
	requireTrue(t, "kv", `
		Old(s) == [s EXCEPT !.lacks = Lacking(SessionLevel)]
		New(s) == [s EXCEPT !.lacks = {}]
		Add(id, n) == <<"once", "alice", id, "60", "incrby", "alice", n>>
		PlaceFor(id) == IdPlace(Request("once", <<"alice", id>>))
		Pay(to, n) == <<"transfer", "a", to, "60", to, n>>
		rich == Then(empty, <<"set", "a", "100">>)
		paying == Then(rich, Pay("b", "60"))
		Run1(s) == Using(s, LAMBDA before : Delivered(before, 1).state)
		On(s, words, id, ticket) == Using(s, LAMBDA before : Performed(before, [Request(Head(words), Tail(words)) EXCEPT !.id = id, !.ticket = ticket]).state)
		Later(s, ms) == Using(s, LAMBDA before : Elapsed(before, before.now + ms, 9))
		queueing == Then(paying, Pay("c", "90"))
		large == Then(Then(empty, <<"set", "k", Padding(19)>>), <<"once", "k", "x", "1", "getex", "k", "", "", "", "", "">>)
		larger == Then(large, <<"once", "k", "y", "1", "getex", "k", "", "", "", "", "">>)
		AlarmsOf(s) == AgendaOf(AlarmTable, s.rows, DOMAIN s.rows)`, map[string]string{
		"commands with one short digest differ": `LET c(n) == Request("once", Tail(Add("deposit-1", n))) IN
			Kept!Digest(c("310079")) = Kept!Digest(c("849904")) /\ Do(Then(empty, Add("deposit-1", "310079")), Add("deposit-1", "849904")).reply.kind = "error"`,
		"an id whose place is taken runs once": `LET taken == [empty EXCEPT !.rows = PlaceFor("y") :> Then(empty, Add("x", "1")).rows[PlaceFor("x")]]
			after == Then(taken, Add("y", "5"))
			IN Do(after, Add("y", "5")) = [state |-> after, reply |-> Number(5)] /\ after.rows[PlaceFor("y")] = taken.rows[PlaceFor("y")]`,
		"a transfer that may be tried again leaves another's id": `LET place == IdPlace(Request("transfer", Tail(Pay("{a}b", "1"))))
			taken == [rich EXCEPT !.rows = place :> Then(empty, Add("x", "1")).rows[PlaceFor("x")], !.lacks = {"_room"}]
			IN Do(taken, Pay("{a}b", "1")) = [state |-> taken, reply |-> OutOfMemory]`,
		"only a number of seconds gets a margin, and only at its level": `LET Lasts(s, lifetime, ms) == Do(Later(Then(s, <<"once", "k", "x", lifetime, "incrby", "k", "1">>), ms), <<"outcome", "k", "x">>).reply # Null
			IN Lasts(empty, "1", 3000) /\ ~Lasts(empty, "1", 3001) /\ ~Lasts(empty, "@6", 1001) /\ ~Lasts(Old(empty), "1", 1001)`,
		"an id of 0.5.0 counts":  `Do(New(Then(Old(empty), Add("x", "1"))), Add("x", "1")).reply = Number(1)`,
		"an id counts for 0.5.0": `Do(Old(Then(empty, Add("x", "1"))), Add("x", "1")).reply = Number(1)`,
		"large replies go within two more lifetimes": `LET s == Then(larger, <<"once", "k", "z", "1", "getex", "k", "", "", "", "", "">>)
			IN Cardinality(AlarmsOf(s)) = 3 /\ Using(s, LAMBDA before : Elapsed(before, 5000 + 3 * 3000 + 1, 3)).rows = <<>>`,
		"the payer's time ends no payee": `LET s == Then([Then(rich, <<"setex", "b", "9", "5">>) EXCEPT !.now = 99000], Pay("b", "1"))
			IN Run1([s EXCEPT !.now = 5000, !.strings = ("b" :> "5") @@ @, !.rows = (ExpiryPlace("b") :> PackInt(14000)) @@ @]).strings["b"] = "6"`,
		"a full group opens no account, until it has room": `LET s == Run1(New(Run1([paying EXCEPT !.lacks = LackingFor(LetterChore(0, <<>>, TRUE), Level)])))
			IN s.strings = rich.strings /\ IsPending(Do(s, Pay("b", "60")).reply)`,
		"no debit of a batch passes a queued one":       `Len(Transit(Then(Then(paying, Pay("c", "90")), Pay("d", "30")))) = 1`,
		"a debit of another connection or session does": `Len(Transit(On(On(queueing, Pay("d", "30"), "", 7), Pay("e", "1"), "s", -1))) = 3`,
		"each connection waits behind its own":          `Len(Transit(Then(On(On(queueing, Pay("d", "80"), "", 7), Pay("e", "1"), "", 7), Pay("f", "1")))) = 1`,
		"no debit passes the repeat of a queued one":    `Len(Transit(On(On(Later(queueing, 1), Pay("c", "90"), "", 7), Pay("d", "30"), "", 7))) = 1`,
		"one may pass the repeat of one that is sent":   `Len(Transit(On(On(Later(queueing, 1), Pay("b", "60"), "", 7), Pay("d", "30"), "", 7))) = 2`,
		"a full group gives no receipt": `LET s == Run1(New(Run1([Then(paying, <<"set", "b", "0">>) EXCEPT !.lacks = {"_room"}])))
			IN s.strings = [a |-> "100", b |-> "0"] /\ s.rows = <<>>`,
		"a transfer that 0.5.0 has settled is not sent again": `Transit(Later(New(Run1(Old(Run1(paying)))), 5000)) = <<>>`,
		"a forgotten settle of 0.5.0 confirms no open transfer": `\A stray \in {UnderWay(Run1(Then(Old(rich), Pay("b", "1"))))[1]}, open \in {New(Then(Old(rich), Pay("c", "1")))} :
			LET Told(s) == Using(s, LAMBDA before : ResolvedTo(SelectSeq(Stepped(before, stray).effects, LAMBDA e : e.space = "replies")[1]))
			IN Told(open) = Ok /\ Told(After(open, Reborn(open.rows, "later"))) = Unknown`,
		"an echo does nothing for 0.5.0": `Using(Old(WithoutMessage(Later(paying, 5000), 1)), LAMBDA s : Run1(s) = WithoutMessage(s, 1))`,
		"a late alarm sweeps later": `Using(large, LAMBDA s : LET after == After(s, Rung(s, Soonest(AlarmsOf(s))[2], 60000))
			IN DOMAIN after.rows = DOMAIN s.rows /\ Soonest(AlarmsOf(after))[1] > s.now + 60000)`,
		"a full group's look at an id marks the payee": `LET c == Request("transfer", Tail(Pay("b", "1"))) IN
			Recalling(c).op \in LockingOps /\ ~EndsAtOnce(Recalling(c)) /\ MarksLeftBy(1, Recalling(c), TRUE) = MarksLeftBy(1, c, TRUE)`,
		"the queue is bounded in bytes":    `Do(Then(paying, Pay("c", "90")), <<"transfer", "a", "", "0", Padding(18), "90">>).reply = StillLocked`,
		"a value is no key":                `BusyKeys(Request("set", <<"{a}name", "a">>), {"a"}, <<>>) = {} /\ BusyKeys(Request("mset", <<"{a}name", "", "a", "">>), {"a"}, <<>>) = {"a"}`,
		"no string outgrows a backup":      `Do(empty, <<"setif", "k", Padding(21), "", "", "">>) = [state |-> empty, reply |-> StringTooLong]`,
		"a remembered list has its weight": `Remembered("id", List(<<Padding(12)>>), Level) > 4096`,
		"SumOver takes many members":       `Design!SumOver(1..30000, LAMBDA i : 1) = 30000`,
	})
}

func TestTheRepeatOfAForgottenTransferIsNotDenied(t *testing.T) {
	t.Parallel()
	wrong := untrue(t, "kv", `pay == <<"transfer", "a", "x", "60", "b", "60">>
		credited == Using(Then(Then(empty, <<"set", "a", "100">>), pay), LAMBDA s : WithTransit(Delivered(s, 1).state, <<>>))
		OfPayee(f, Key(_)) == [p \in {q \in DOMAIN f : ClusterSlot(Key(q)) = ClusterSlot("b")} |-> f[p]]
		trusted == Using(credited, LAMBDA s : MachineState(OfPayee(s.strings, LAMBDA k : k), OfPayee(s.rows, Owner), s.now))`,
		map[string]string{"the repeat of a credited transfer is not denied": `Using(trusted, LAMBDA s : s.strings # [b |-> "60"] \/
			Do(After(s, Reborn(s.rows, "later")), pay).reply # Failure("NOFUNDS the account has less than that"))`})
	known.Issue(t, "a-forgotten-transfers-repeat-gets-nofunds", wrong)
}

func TestTheBanksLargestCreditFreezesNoAccount(t *testing.T) {
	t.Parallel()
	requireTrue(t, "bank", `opened == Then(Then(empty, <<"open", "a", "9223372036854775807">>), <<"open", "{a}b", "100">>)`, map[string]string{
		"it spends its income": `Do(Then(opened, <<"transfer", "{a}b", "a", "100">>), <<"transfer", "a", "{a}b", "10">>).reply = Ok`,
	})
}

package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

const refusedDebit = "-NOFUNDS the account has less than that"

func pays(client int, call, ret time.Duration, from, to int, amount int64, reply string) *request {
	return &request{kind: transfers, Client: client, Call: call, Return: ret, from: from, to: to, amount: amount, Reply: reply}
}

func sees(client int, call, ret time.Duration, account int, reply string) *request {
	return &request{kind: reads, Client: client, Call: call, Return: ret, from: account, Reply: reply}
}

// recorded gives a ledger in which, before time 0, 10 has gone round three groups and left 100 in each account.
func recorded(requests ...*request) *ledger {
	l := &ledger{groups: [ledgerAccounts]int{0, 1, 2, 0}}
	for i := range ledgerAccounts {
		at := time.Duration(2*i - 20)
		l.requests = append(l.requests, &request{kind: opens, Client: auditor, Call: at, Return: at + 1, from: i, Reply: "+OK"})
	}
	l.requests = append(l.requests, pays(0, -9, -8, 0, 1, 10, "+OK"), pays(0, -7, -6, 1, 2, 10, "+OK"), pays(0, -5, -4, 2, 0, 10, "+OK"))
	l.requests = append(l.requests, requests...)
	return l
}

func TestVerdictsOnRecordsOfTransfers(t *testing.T) {
	paid := pays(0, 1, 2, 0, 1, 30, "+OK")
	again := func(reply string) *request {
		return &request{kind: repeats, Call: 3, Return: 4, first: paid, Reply: reply}
	}
	slow := pays(0, 1, 9, 0, 1, 30, "+OK")
	lost := pays(0, 1, 2, 0, 1, 30, "")
	for name, c := range map[string]struct {
		verdict  string
		requests []*request
	}{
		"a transfer":                  {"pass", []*request{paid, again("+OK"), sees(1, 5, 6, 0, "$70"), sees(1, 7, 8, 1, "$130")}},
		"reads on both sides of it":   {"pass", []*request{slow, sees(1, 2, 3, 0, "$100"), sees(1, 4, 5, 1, "$130")}},
		"the later debit wins":        {"pass", []*request{pays(0, 1, 3, 0, 1, 60, refusedDebit), pays(1, 2, 4, 0, 2, 60, "+OK")}},
		"a credit under way is spent": {"pass", []*request{slow, pays(1, 2, 3, 1, 2, 130, "+OK")}},

		"a doubled credit":        {"fail", []*request{paid, sees(1, 3, 4, 0, "$70"), sees(1, 5, 6, 1, "$160")}},
		"a lost debit":            {"fail", []*request{paid, sees(1, 3, 4, 1, "$130"), sees(1, 5, 6, 0, "$100")}},
		"a lost account":          {"fail", []*request{sees(1, 3, 4, 1, "_")}},
		"an overdraft":            {"fail", []*request{pays(0, 1, 2, 0, 1, 101, "+OK")}},
		"an overdraft by a race":  {"fail", []*request{pays(0, 1, 3, 0, 1, 60, "+OK"), pays(1, 2, 4, 0, 2, 60, "+OK"), pays(0, 5, 6, 1, 0, 60, "+OK")}},
		"a stale balance":         {"fail", []*request{paid, sees(1, 3, 4, 1, "$100"), sees(1, 5, 6, 1, "$130")}},
		"money in both accounts":  {"fail", []*request{slow, sees(1, 2, 3, 1, "$130"), sees(1, 4, 5, 0, "$100")}},
		"a needless refusal":      {"fail", []*request{pays(0, 1, 2, 0, 1, 100, refusedDebit)}},
		"a repeat that runs":      {"fail", []*request{paid, again("+OK"), sees(1, 5, 6, 0, "$40")}},
		"a repeat that differs":   {"fail", []*request{paid, again(refusedDebit)}},
		"a new id is called used": {"fail", []*request{pays(0, 1, 2, 0, 1, 30, "-IDREUSED the id was already used")}},
		"no reply, and half made": {"fail", []*request{lost, sees(1, 3, 4, 1, "$130"), sees(1, 5, 6, 0, "$100")}},

		"no reply, and made late": {"incomplete", []*request{lost, sees(1, 3, 4, 1, "$100"), sees(1, 5, 6, 1, "$130")}},
		"an expired id":           {"incomplete", []*request{pays(0, 1, 2, 0, 1, 30, "-IDEXPIRED the id's time has passed"), sees(1, 3, 4, 1, "$130")}},
		"an unread balance":       {"incomplete", []*request{paid, sees(auditor, 3, 4, 0, "")}},
		"half are refused": {"incomplete", []*request{pays(0, 1, 2, 0, 1, 200, refusedDebit), pays(0, 3, 4, 0, 1, 200, refusedDebit),
			pays(0, 5, 6, 0, 1, 200, refusedDebit)}},
	} {
		r := judgeLedgers([]*ledger{recorded(c.requests...)})
		verdict := "pass"
		if len(r.Wrong) > 0 {
			verdict = "fail"
		} else if len(r.Unjudged) > 0 {
			verdict = "incomplete"
		}
		if verdict != c.verdict {
			t.Errorf("%s: %s, and not %s: %v %v", name, verdict, c.verdict, r.Wrong, r.Unjudged)
		}
	}
}

func TestTransfersAreCounted(t *testing.T) {
	r := judgeLedgers([]*ledger{recorded(pays(0, 1, 2, 0, 3, 5, "+OK"), pays(0, 3, 4, 0, 1, 96, refusedDebit), sees(0, 5, 6, 3, "$105")), {}})
	if want := "4 of 5 succeeded, 3 of them between groups; 1 lacked funds; 0 repeats, 1 reads"; !strings.Contains(r.String(), want) {
		t.Error(r)
	}
	if len(r.Unjudged) != 1 || !strings.Contains(r.Unjudged[0], "no transfer succeeded") {
		t.Errorf("one ledger had no transfer: %v", r.Unjudged)
	}
}

// bankStep is a second statement of the one server.
func bankStep(balances [ledgerAccounts]int64, r *request) ([ledgerAccounts]int64, string) {
	if r.kind == reads {
		return balances, "$" + strconv.Itoa(int(balances[r.from]))
	} else if r.amount > balances[r.from] {
		return balances, refusedDebit
	}
	balances[r.from] -= r.amount
	balances[r.to] += r.amount
	return balances, "+OK"
}

// randomRequests overlap on a server that now and then forgets half of a transfer. The last ones have no reply.
func randomRequests(source *rand.Rand) (requests []*request) {
	balances := [ledgerAccounts]int64{100, 100, 100, 100}
	var underWay [ledgerClients]*request
	var replies [ledgerClients]string
	for now := range time.Duration(80) {
		client := source.IntN(ledgerClients)
		switch r := underWay[client]; {
		case r == nil:
			pair := source.Perm(ledgerAccounts)
			r = pays(client, now, math.MaxInt64, pair[0], pair[1], 20*(1+source.Int64N(5)), "")
			if source.IntN(2) == 0 {
				r.kind = reads
			}
			underWay[client] = r
			requests = append(requests, r)
		case replies[client] == "":
			balances, replies[client] = bankStep(balances, r)
			if replies[client] == "+OK" && source.IntN(8) == 0 {
				balances[r.to] -= r.amount
			}
		default:
			r.Return, r.Reply = now, replies[client]
			underWay[client], replies[client] = nil, ""
		}
	}
	return requests
}

func TestTheJudgeOfTransfersAgreesWithPorcupine(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return [ledgerAccounts]int64{100, 100, 100, 100} },
		Step: func(state, input, _ any) (bool, any) {
			r := input.(*request)
			next, reply := bankStep(state.([ledgerAccounts]int64), r)
			return slices.Contains([]string{"", reply}, r.Reply), next
		},
	}
	verdicts := map[bool]int{}
	for seed := range uint64(3000) {
		requests := randomRequests(rand.New(rand.NewPCG(seed, 0)))
		var history []porcupine.Operation
		for _, r := range requests {
			history = append(history, porcupine.Operation{Input: r, Call: int64(r.Call), Return: int64(r.Return)})
		}
		isRight := porcupine.CheckOperations(model, history)
		verdicts[isRight]++
		if bad, _ := recorded(requests...).unexplained(); (bad == nil) != isRight {
			t.Fatalf("seed %d: Porcupine says %v, and the judge blames %v", seed, isRight, bad)
		}
	}
	if t.Log(verdicts); verdicts[true] < 500 || verdicts[false] < 500 {
		t.Error("the histories are too much alike")
	}
}

package e2e

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

type ledgerRequest struct {
	Op      string `json:"op"`
	Account int    `json:"account"`
	Ledger  int    `json:"ledger"`
	Payee   int    `json:"payee"`
	Amount  int64  `json:"amount"`
}

type ledgerReply struct {
	Result string
	N      int64
}

const ledgers, accounts, opening = 3, 100, 1000

// books has, for each account, the least and the most that it can have gained.
type books struct {
	sync.Mutex
	least, most [ledgers + 1][accounts + 2]int64
}

func (b *books) enter(payer int, r ledgerRequest, certain bool) {
	b.Lock()
	defer b.Unlock()
	b.least[payer][r.Account] -= r.Amount
	b.most[r.Ledger][r.Payee] += r.Amount
	if certain {
		b.most[payer][r.Account] -= r.Amount
		b.least[r.Ledger][r.Payee] += r.Amount
	}
}

func TestLedgersConserveMoneyUnderKills(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/ledger"))
	var committed, aborted atomic.Int64
	var b books
	var clients []func()
	for i := range 4 * ledgers {
		payer := 1 + i%ledgers
		port := c.client(payer-1, 0)
		clients = append(clients, func() {
			// One payee in a hundred does not exist.
			r := ledgerRequest{"transfer", 1 + rand.N(accounts), 1 + rand.N(ledgers), 1 + rand.N(accounts+1), rand.N[int64](300)}
			var reply ledgerReply
			switch err := port.call(r, &reply); {
			case errors.Is(err, errNotSent):
			case err != nil:
				b.enter(payer, r, false)
			case reply.Result == "committed":
				b.enter(payer, r, true)
				committed.Add(1)
			case reply.Result == "aborted":
				aborted.Add(1)
			}
		})
	}
	stop := workers(t, clients...)
	c.killInTurn(committed.Load, 500, 0, 1, 2, 0, 1, 2)
	stop()

	ports := []*client{c.client(0, 0), c.client(1, 0), c.client(2, 0)}
	for _, port := range ports {
		eventually(t, "every transfer was settled", func() bool { return ask[ledgerReply](t, port, ledgerRequest{Op: "open"}).N == 0 })
	}
	var total int64
	for i, port := range ports {
		for a := 1; a <= accounts; a++ {
			gain := ask[ledgerReply](t, port, ledgerRequest{Op: "balance", Account: a}).N - opening
			if total += gain; gain < max(-opening, b.least[i+1][a]) || gain > b.most[i+1][a] {
				t.Errorf("account %d of ledger %d gained %d, and the replies allow %d to %d", a, i+1, gain, b.least[i+1][a], b.most[i+1][a])
			}
		}
	}
	if total != 0 || aborted.Load() == 0 {
		t.Errorf("the ledgers gained %d in all, and %d transfers were aborted", total, aborted.Load())
	}
	if v := c.verify("--invariant", "MoneyIsConserved"); v.Restarts != 6 || v.Cuts == 0 {
		t.Errorf("the recording has %d restarts, and the invariant was evaluated %d times", v.Restarts, v.Cuts)
	}
}

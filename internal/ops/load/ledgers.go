package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/runtime/declare"
)

// This file has clients whose transfers are judged exactly. A ledger is a few accounts in several groups, with a few clients
// of its own. Balances are small, so that some debits must be refused. Each request is sent until it is answered.

const (
	ledgerAccounts = 4
	ledgerClients  = 4
	// auditor is one more client, which opens the accounts and reads them at the end.
	auditor       = ledgerClients
	ledgerOpening = 100
	// idsLast is how long a request can be sent again. After that it gets IDEXPIRED, and never runs twice.
	idsLast    = 10 * time.Minute
	retryPause = 20 * time.Millisecond
)

// Ledgers describes a run of judged transfers.
type Ledgers struct {
	Rate float64 // requests a second, at most
	Seed uint64
	Each int // if not 0, the requests after which a client stops
	// Patience is how long the last requests wait for a group, and then how long the final reads do.
	Patience time.Duration
}

// ledger is some accounts, and all that was asked about them.
type ledger struct {
	names  [ledgerAccounts]string
	groups [ledgerAccounts]int

	mu       sync.Mutex
	requests []*request // as they were first sent
	latest   time.Duration
}

// ledgerClient has one request under way at a time.
type ledgerClient struct {
	*ledger
	generator *Generator
	number    int
	tellers   map[int]*teller // by group
	ids       int
}

// HasTransfers reports whether a port with these commands can take RunLedgers.
func HasTransfers(commands []declare.Command) bool {
	return Fits(commands) &&
		slices.ContainsFunc(commands, func(c declare.Command) bool { return strings.HasPrefix(c.Syntax, "FCALL transfer 1 ") })
}

// NewForLedgers gives a generator for one call of RunLedgers.
func NewForLedgers(ctx context.Context, c *deploy.Cluster) (*Generator, error) {
	// A teller waits for three times the timeout, which is longer than a node holds a transfer.
	o := Options{Keys: 1, ValueSize: MinValue, Threads: 1, Machines: 1, Private: true, Timeout: 500 * time.Millisecond}
	if err := o.AimAt(c); err != nil {
		return nil, err
	}
	return New(ctx, o)
}

// RunLedgers uses one ledger for each group until ctx ends, and judges them.
func (g *Generator) RunLedgers(ctx context.Context, o Ledgers) *LedgerReport {
	ledgers := g.newLedgers()
	var all sync.WaitGroup
	for i, l := range ledgers {
		all.Go(func() { l.use(ctx, g, o, i) })
	}
	all.Wait()
	return judgeLedgers(ledgers)
}

// newLedgers puts each ledger's accounts into groups that follow each other. The last shares the slot of the first.
func (g *Generator) newLedgers() (ledgers []*ledger) {
	unused := make([][]string, len(g.groups))
	next := uint32(0)
	for first := range g.groups {
		l := new(ledger)
		for i := range ledgerAccounts - 1 {
			group := (first + i) % len(g.groups)
			for ; len(unused[group]) == 0; next++ {
				name := g.checker.appendKey(nil, next)
				owner := g.Topology.GroupOf(name)
				unused[owner] = append(unused[owner], string(name))
			}
			l.names[i] = unused[group][0]
			l.groups[i] = group
			unused[group] = unused[group][1:]
		}
		l.names[ledgerAccounts-1] = "{" + l.names[0] + "}b"
		l.groups[ledgerAccounts-1] = first
		ledgers = append(ledgers, l)
	}
	return ledgers
}

func (l *ledger) use(ctx context.Context, g *Generator, o Ledgers, nth int) {
	patient, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(o.Patience, giveUp) })()
	audit := l.newClient(g, auditor)
	defer audit.hangUp()
	for i, name := range l.names {
		r := &request{kind: opens, from: i, Words: audit.withID("once", i, "SET", name, strconv.Itoa(ledgerOpening))}
		if !audit.ask(patient, r) {
			return
		}
	}
	pause := max(time.Duration(float64(len(g.groups)*ledgerClients)/o.Rate*float64(time.Second)), 1)
	var clients sync.WaitGroup
	for i := range ledgerClients {
		source := rand.New(rand.NewPCG(o.Seed, uint64(nth*ledgerClients+i)))
		clients.Go(func() { l.newClient(g, i).work(ctx, patient, source, pause, cmp.Or(o.Each, math.MaxInt)) })
	}
	clients.Wait()
	final, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.Patience)
	defer cancel()
	for i := range ledgerAccounts {
		if !audit.ask(final, l.read(i)) {
			return
		}
	}
}

func (l *ledger) newClient(g *Generator, number int) *ledgerClient {
	c := &ledgerClient{ledger: l, generator: g, number: number, tellers: map[int]*teller{}}
	for _, group := range l.groups {
		c.tellers[group] = &teller{payments: &payments{Generator: g}, group: g.groups[group]}
	}
	return c
}

func (c *ledgerClient) hangUp() {
	for _, t := range c.tellers {
		t.hangUp()
	}
}

// work begins requests until ctx ends, and waits for each until patient does. All clients keep one beat, so that their requests race.
func (c *ledgerClient) work(ctx, patient context.Context, source *rand.Rand, pause time.Duration, left int) {
	defer c.hangUp()
	var last *request // transfer
	for ; left > 0 && machine.Sleep(ctx, pause-c.generator.now()%pause) == nil; left-- {
		var r *request
		switch tenth := source.IntN(10); {
		case tenth < 4:
			r = c.read(source.IntN(ledgerAccounts))
		case tenth == 4 && last != nil:
			r = &request{kind: repeats, from: last.from, first: last, Words: last.Words}
		default:
			r = c.drawTransfer(source)
			last = r
		}
		if !c.ask(patient, r) {
			return
		}
	}
}

func (l *ledger) read(account int) *request {
	return &request{kind: reads, from: account, Words: []string{"GET", l.names[account]}}
}

// drawTransfer favours accounts in two groups. One amount in ten is about as large as a balance.
func (c *ledgerClient) drawTransfer(source *rand.Rand) *request {
	pair := source.Perm(ledgerAccounts)
	if c.groups[pair[0]] == c.groups[pair[1]] {
		pair = source.Perm(ledgerAccounts)
	}
	amount := 1 + source.Int64N(ledgerOpening/5)
	if source.IntN(10) == 0 {
		amount *= 10
	}
	return &request{kind: transfers, from: pair[0], to: pair[1], amount: amount,
		Words: c.withID("transfer", pair[0], c.names[pair[1]], strconv.FormatInt(amount, 10))}
}

func (c *ledgerClient) withID(function string, account int, rest ...string) []string {
	c.ids++
	return append([]string{"FCALL", function, "1", c.names[account], fmt.Sprint(c.number, "-", c.ids),
		fmt.Sprint("@", time.Now().Add(idsLast).Unix())}, rest...)
}

// ask records a request, and sends it until it has a reply or ctx ends. It reports whether the outcome is known.
func (c *ledgerClient) ask(ctx context.Context, r *request) bool {
	r.Client = c.number
	c.mu.Lock()
	r.Call = c.tick()
	c.requests = append(c.requests, r)
	c.mu.Unlock()
	t := c.tellers[c.groups[r.from]]
	for {
		addr := t.group.leader.Load()
		if t.attempt([]order{{words: r.Words}}, func(_ order, reply string) { r.Reply = reply }) == nil {
			break
		}
		t.hangUp()
		t.turnFrom(addr) // a node that is cut off may refuse for ever
		if machine.Sleep(ctx, retryPause) != nil {
			break
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r.Return = c.tick()
	return r.isKnown()
}

// tick gives a time that no other event of the ledger has. The caller holds mu.
func (c *ledgerClient) tick() time.Duration {
	c.latest = max(c.latest+1, c.generator.now())
	return c.latest
}

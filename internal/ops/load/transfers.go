package load

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/ops/resp"
)

// This file has the load of transfers. Each has an id, and is sent until it is answered. So the replies say what every balance must be.

const (
	opening       = 1 << 40 // is each account's balance at first, which no run can spend
	idLifetime    = "60"
	giveUpAfter   = 30 * time.Second // of attempts at one request: well within its id's lifetime
	merchantPause = 10 * time.Millisecond
)

// order is one request, with the key whose group it goes to.
type order struct {
	words    []string
	from, to uint32
	amount   int64 // if it is a transfer
	due      time.Time
}

// teller is one connection to a group. It sends a pipeline, and waits for all its replies.
type teller struct {
	*payments
	group *group
	rand  *rand.Rand
	conn  net.Conn
	in    *bufio.Reader
	wire  []byte
	seen  Report
}

type payments struct {
	*Generator
	Shape
	names    []string
	changes  []atomic.Int64 // of each balance, by the replies
	ids      atomic.Int64
	from, to time.Time // the measured time
}

// Transfer is Run for a store with FCALL transfer, on accounts that nobody else uses. The writes are transfers, whose payers and payees
// are drawn by popularity. The share Hot of them pay one merchant, which is also read and debited a hundred times a second.
func (g *Generator) Transfer(ctx context.Context, s Shape) (*Report, error) {
	if err := s.check(); err != nil {
		return nil, err
	} else if g.Keys < 2 || g.Machines > 1 || s.Increments != 0 || s.Burst != 0 || s.Batch != 0 || s.Detail {
		return nil, errors.New("transfers need two keys or more, and go with no increments, bursts, batches, detail or other machines")
	}
	p := &payments{Generator: g, Shape: s, changes: make([]atomic.Int64, g.Keys)}
	for k := range uint32(g.Keys) {
		p.names = append(p.names, string(g.checker.appendKey(nil, k)))
	}
	report := &Report{Version: ReportVersion, Seed: s.Seed, Offered: s.Rate, Machines: 1, Parts: []int{0}}
	p.visit(report, func(k uint32) []string { return []string{"SET", p.names[k], strconv.Itoa(opening)} }, func(uint32) string { return "+OK" })
	if report.Summarize(); report.Result != "pass" {
		return report, nil
	}
	report.Start = time.Now()
	p.from = report.Start.Add(s.Warm)
	p.to = p.from.Add(s.Duration)
	p.offer(ctx, report)
	if ended := time.Now(); ended.Before(p.to) {
		p.to = ended
	}
	report.Seconds = max(p.to.Sub(p.from).Seconds(), 0)
	if report.Unanswered == 0 {
		p.visit(report, func(k uint32) []string { return []string{"GET", p.names[k]} },
			func(k uint32) string { return fmt.Sprint("$", opening+p.changes[k].Load()) })
		report.ReadBack = int64(g.Keys)
	}
	report.Summarize()
	return report, nil
}

// staff runs each job with a teller of its group, and adds up what they saw.
func (p *payments) staff(report *Report, jobs map[*teller]func()) {
	var wg sync.WaitGroup
	for _, job := range jobs {
		wg.Go(job)
	}
	wg.Wait()
	for t := range jobs {
		t.hangUp()
		report.add(&t.seen.Counts)
		report.Read.Histogram.Merge(&t.seen.Read.Histogram)
		report.Write.Histogram.Merge(&t.seen.Write.Histogram)
	}
}

// visit sends a command for every account, and requires its reply.
func (p *payments) visit(report *Report, command func(uint32) []string, want func(uint32) string) {
	jobs := map[*teller]func(){}
	for _, gr := range p.groups {
		t := &teller{payments: p, group: gr}
		jobs[t] = func() {
			for keys := range slices.Chunk(gr.keys, 1000) {
				var orders []order
				for _, k := range keys {
					orders = append(orders, order{words: command(k), from: k})
				}
				if !t.send(orders, func(o order, reply string) { t.require(reply == want(o.from), o, reply, want(o.from)) }) {
					return
				}
			}
		}
	}
	p.staff(report, jobs)
}

func (p *payments) offer(ctx context.Context, report *Report) {
	var shares []float64
	for _, gr := range p.groups {
		shares = append(shares, gr.share)
	}
	jobs := map[*teller]func(){}
	hire := func(gr *group, rate float64, depth int, draw func(*teller) order) {
		t := &teller{payments: p, group: gr, rand: rand.New(rand.NewPCG(p.Seed, uint64(len(jobs))))}
		jobs[t] = func() { t.work(ctx, rate, depth, draw) }
	}
	for i, conns := range apportion(p.Connections, shares) {
		gr := p.groups[i]
		for range conns {
			hire(gr, p.Rate*gr.share/float64(conns), p.Pipeline, (*teller).drawCustomer)
		}
		if p.Hot > 0 && slices.Contains(gr.keys, 0) {
			rate := float64(time.Second / merchantPause)
			hire(gr, rate, p.Pipeline, func(t *teller) order { return t.pay(0, t.payee(0)) })
			hire(gr, rate, p.Pipeline, func(t *teller) order { return t.read(0) })
		}
	}
	report.Connections = len(jobs)
	p.staff(report, jobs)
}

func (t *teller) drawCustomer() order {
	from := t.group.sampler().draw(t.rand)
	isHot := t.rand.Float64() < t.Hot
	for tries := 0; isHot && from == 0 && tries < 100; tries++ {
		from = t.group.sampler().draw(t.rand)
	}
	switch {
	case t.rand.Float64() >= t.Writes:
		return t.read(from)
	case isHot && from != 0:
		return t.pay(from, 0)
	}
	return t.pay(from, t.payee(from))
}

func (t *teller) payee(from uint32) uint32 {
	if to := t.sampler().draw(t.rand); to != from {
		return to
	}
	return (from + 1) % uint32(t.Keys)
}

func (t *teller) read(k uint32) order { return order{words: []string{"GET", t.names[k]}, from: k} }

func (t *teller) pay(from, to uint32) order {
	amount := 1 + t.rand.Int64N(1000)
	return order{from: from, to: to, amount: amount, words: []string{"FCALL", "transfer", "1", t.names[from],
		strconv.FormatInt(t.ids.Add(1), 36), idLifetime, t.names[to], strconv.FormatInt(amount, 10)}}
}

// work sends pipelines until the end. With a rate, each has the requests that have come due.
func (t *teller) work(ctx context.Context, rate float64, depth int, draw func(*teller) order) {
	var orders []order
	for due := time.Now(); ctx.Err() == nil && due.Before(t.to) && time.Now().Before(t.to); {
		time.Sleep(time.Until(due))
		now := time.Now()
		for orders = orders[:0]; len(orders) < depth && (rate == 0 || !due.After(now)); {
			o := draw(t)
			if o.due = now; rate > 0 {
				o.due, due = due, due.Add(time.Duration(t.rand.ExpFloat64()/rate*float64(time.Second)))
			}
			orders = append(orders, o)
		}
		if !t.send(orders, t.note) {
			return
		}
	}
}

func (t *teller) note(o order, reply string) {
	latency := &t.seen.Read
	if o.amount == 0 {
		_, err := strconv.ParseUint(strings.TrimPrefix(reply, "$"), 10, 63)
		t.require(err == nil, o, reply, "a balance")
	} else if latency = &t.seen.Write; t.require(reply == "+OK", o, reply, "+OK") {
		t.changes[o.from].Add(-o.amount)
		t.changes[o.to].Add(o.amount)
	}
	if now := time.Now(); now.After(t.from) && now.Before(t.to) {
		t.seen.Ops++
		latency.Histogram.Add(now.Sub(o.due))
	}
}

func (t *teller) require(holds bool, o order, reply, want string) bool {
	if holds {
		return true
	} else if strings.HasPrefix(reply, "-ERR") {
		t.seen.Errors++
	} else {
		t.seen.Wrong++
	}
	t.seen.example(fmt.Sprintf("%s got %s, and not %s", strings.Join(o.words, " "), reply, want))
	return false
}

// send gives each order's own reply to answered. It reports false if it gave up on some.
func (t *teller) send(orders []order, answered func(order, string)) bool {
	for end := time.Now().Add(giveUpAfter); len(orders) > 0; {
		if orders = t.attempt(orders, answered); len(orders) == 0 {
			break
		} else if t.hangUp(); time.Now().After(end) {
			t.seen.Unanswered += int64(len(orders))
			return false
		}
		time.Sleep(10 * time.Millisecond)
	}
	return true
}

// attempt gives the orders that must be sent again.
func (t *teller) attempt(orders []order, answered func(order, string)) (again []order) {
	addr := t.group.leader.Load()
	t.wire = t.wire[:0]
	for _, o := range orders {
		t.wire = resp.AppendCommand(t.wire, o.words)
	}
	err := t.connect(*addr)
	if err == nil {
		_, err = t.conn.Write(t.wire)
	}
	for _, o := range orders {
		var reply resp.Reply
		if err == nil {
			reply, err = resp.ReadReply(t.in)
		}
		refusal, leader := resp.OutcomeUnknown, ""
		if text, isError := strings.CutPrefix(reply.Text, "-"); isError {
			refusal, leader = resp.Classify(text)
		} else if err == nil {
			refusal = resp.Rejected
		}
		switch refusal {
		case resp.Rejected:
			answered(o, reply.Text)
			continue
		case resp.NeverApplied:
			t.seen.Redirects++
		default:
			t.seen.Unknown++
		}
		if again = append(again, o); leader != "" {
			t.group.leader.Store(new(leader))
		}
	}
	if err != nil {
		t.turnFrom(addr)
	}
	return again
}

// turnFrom takes the next node for the leader, unless another has been named since addr was.
func (t *teller) turnFrom(addr *string) {
	nodes := slices.Clone(t.group.nodes)
	for i := 0; t.locate != nil && i < len(nodes); i++ {
		nodes[i] = t.locate(nodes[i])
	}
	t.group.leader.CompareAndSwap(addr, &nodes[(slices.Index(nodes, *addr)+1)%len(nodes)])
}

// connect also sets the deadline of a pipeline, which may wait for the payees' groups too.
func (t *teller) connect(addr string) (err error) {
	isNew := t.conn == nil
	if isNew {
		if t.conn, err = net.DialTimeout("tcp", addr, t.Timeout); err != nil {
			return err
		} else if t.TLS != nil {
			t.conn = tls.Client(t.conn, t.TLS)
		}
		t.in = bufio.NewReader(t.conn)
	}
	err = t.conn.SetDeadline(time.Now().Add(3 * t.Timeout))
	if err != nil || !isNew || t.Password == "" {
		return err
	} else if _, err = t.conn.Write(resp.AppendCommand(nil, []string{"AUTH", t.Password})); err == nil {
		_, err = resp.ReadReply(t.in)
	}
	return err
}

func (t *teller) hangUp() {
	if t.conn != nil {
		_ = t.conn.Close() // its requests are sent again
		t.conn = nil
	}
}

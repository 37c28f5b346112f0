package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
)

// Across machines, each one's Replayer replays its own logs and reports digests.
// The coordinator keeps a bare node for each real one, and runs layer 2 on those.
// Logs are not read in step, so a read is judged only once every other log has
// been replayed up to its clock, or has been found dry since. What has been
// judged stays in the coordinator's marks if a machine or its disk is then lost.

// Machine is a Replayer, and the hosts whose logs it has.
type Machine struct {
	Name  string
	Hosts []int
	Call  Caller
}

// Caller takes a request to a Replayer. Any error but a Refusal means that the machine did not answer.
type Caller func(context.Context, Request) (Response, error)

// Refusal is a machine's answer that it cannot do what was asked.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// coordinator is a run whose logs are elsewhere.
type coordinator struct {
	run
	machines []Machine
	design   *Design
	far      []farLog // by host
}

// farLog is what is known of a log on another machine.
type farLog struct {
	hostReport
	reading uint64
	began   uint64    // the clock before the last pull
	settled uint64    // as in its hostLog, after the last round
	floor   uint64    // the clock before the last fresh start
	heard   time.Time // when its machine last answered
	silent  error     // why it did not, the last time
	places  []place   // the ends of the pulls that have not all been judged
	bytes   int64     // of its earlier logs
	tallies []tally   // by slot, of this one
}

type place struct {
	clock    uint64
	position int64
	mark     *mark
}

// RunRemote is Run for logs that other machines hold. Of recording it uses only the numbers of nodes and hosts.
// No machine sees a whole group, so it evaluates no invariant and executes no macro of the design's own.
func RunRemote(ctx context.Context, d *Design, recording Recording, machines []Machine, opts Options) (*Result, error) {
	began := time.Now()
	opts.Workers = cmp.Or(opts.Workers, runtime.GOMAXPROCS(0))
	opts.Invariants = nil
	marks, err := loadMarks(recording, opts)
	if err != nil {
		return nil, err
	}
	c := &coordinator{run: run{Options: opts, recording: recording, marks: marks, began: began}, machines: machines, design: d}
	for id, h := range recording.Hosts {
		c.logs = append(c.logs, &hostLog{Host: Host{Nodes: h.Nodes}, id: id, wanted: slices.Repeat([]bool{true}, len(h.Nodes)), prior: marks.Hosts[id]})
		c.far = append(c.far, farLog{reading: rand.Uint64(), heard: began, tallies: make([]tally, len(h.Nodes))})
	}
	// Once there is reason to end, one more round settles what has been read.
	for ending := false; ; {
		if ctx.Err() != nil && !c.Follow {
			return nil, ctx.Err()
		} else if err := c.round(ctx, false); err != nil {
			return nil, err
		} else if ending {
			break
		}
		ending = c.enough() || c.Follow && ctx.Err() != nil
		if !ending && c.horizon() == math.MaxUint64 {
			time.Sleep(pollEvery)
		}
	}
	if err := c.round(ctx, true); err != nil {
		return nil, err
	}
	if err := marks.save(true); err != nil {
		return nil, err
	}
	c.behind = ctx.Err() != nil && slices.ContainsFunc(c.far, func(far farLog) bool { return far.Owes })
	c.finish()
	result := c.verdict()
	result.Bytes = c.bytes()
	if f := result.FirstBad; f != nil {
		if s := cmp.Or(f.Sent, f.Cause); s != nil {
			f = c.explain(ctx, f, c.nodes[s.Node].log.id, true)
		}
		result.FirstBad = c.explain(ctx, f, f.Host, false)
		if c.Redact {
			result.FirstBad.redact()
		}
	}
	result.Seconds = time.Since(began).Seconds()
	return result, nil
}

func (c *coordinator) call(ctx context.Context, m Machine, in Request) (Response, error) {
	in.Design = c.design.digest()
	in.Follow = c.Follow
	in.Redact = c.Redact
	out, err := m.Call(context.WithoutCancel(ctx), in)
	if err == nil && len(out.Hosts) != len(in.Pulls) {
		err = Refusal(errMalformed.Error())
	}
	return out, err
}

// horizon is the clock that all logs with more to read have reached.
func (c *coordinator) horizon() uint64 {
	clock := uint64(math.MaxUint64)
	for _, far := range c.far {
		if !far.Dry {
			clock = min(clock, far.Clock)
		}
	}
	return clock
}

func (c *coordinator) firstFailure() (first *Failure) {
	for _, n := range c.nodes {
		first = earlier(first, n.failure)
	}
	return first
}

// enough reports whether reading further can change the verdict no more.
func (c *coordinator) enough() bool {
	if f := c.firstFailure(); f != nil {
		return c.horizon() >= f.Clock
	}
	return !slices.ContainsFunc(c.far, func(far farLog) bool { return far.Owes || c.Follow && far.Running })
}

// round pulls from each machine, and judges what can be judged.
func (c *coordinator) round(ctx context.Context, finish bool) error {
	horizon := c.horizon()
	healthy := c.firstFailure() == nil
	pulls := make([][]pull, len(c.machines))
	answers := make([]Response, len(c.machines))
	errs := make([]error, len(c.machines))
	for i, m := range c.machines {
		for _, id := range m.Hosts {
			// A log that is a whole pull ahead of the others waits for them, which bounds the memory.
			far := &c.far[id]
			l := c.logs[id]
			l.settled = far.Clock
			if far.Dry || far.began <= horizon || finish {
				p := pull{Host: id, Reading: far.reading, Mark: c.marks.Hosts[id], Finish: finish}
				if c.Follow && healthy {
					p.Checked = l.checked
				}
				pulls[i] = append(pulls[i], p)
			}
		}
	}
	parallel(len(c.machines), len(c.machines), func(_, i int) {
		answers[i], errs[i] = c.call(ctx, c.machines[i], Request{Pulls: pulls[i]})
	})
	for i, m := range c.machines {
		if _, refused := errors.AsType[Refusal](errs[i]); refused {
			return fmt.Errorf("machine %s: %w", m.Name, errs[i])
		}
		for j, p := range pulls[i] {
			if errs[i] != nil {
				c.miss(p.Host, fmt.Errorf("machine %s does not answer (%w)", m.Name, errs[i]))
			} else if err := c.accept(p.Host, answers[i].Hosts[j]); err != nil {
				return fmt.Errorf("machine %s: %w", m.Name, err)
			}
		}
	}
	return c.judge(finish)
}

// miss notes that a pull had no answer. The answer may have been lost, so the log must be read anew.
func (c *coordinator) miss(id int, why error) {
	far := &c.far[id]
	far.reading = rand.Uint64()
	far.silent = why
	far.Nodes = nil
	far.Dry = true
	far.Owes = false
	if far.Log == 0 {
		far.Running = true
	}
	c.logs[id].lostTail = why.Error()
}

func (c *coordinator) accept(id int, report hostReport) error {
	far := &c.far[id]
	l := c.logs[id]
	if len(report.Nodes) != 0 && len(report.Nodes) != len(l.Nodes) || report.Mark != nil && !report.Mark.fits(l.Host) {
		return errMalformed
	}
	if report.Fresh {
		far.floor = max(far.floor, far.Clock)
		far.places = nil
		l.checked = 0
		l.schema = nil
		if err := json.Unmarshal(report.Schema, &l.schema); err != nil {
			return err
		}
		far.Clock = 0
		if report.Log != far.Log {
			far.bytes += max(far.Position-far.Start, 0)
			clear(far.tallies)
		}
	}
	far.hostReport, far.began, far.heard, far.silent = report, far.Clock, time.Now(), nil
	far.places = append(far.places, place{report.Clock, report.Position, report.Mark})
	l.clock = report.Clock
	l.position = report.Position
	l.start = report.Start
	l.lostTail = report.LostTail
	l.failure = report.Failure
	return nil
}

// begin makes the bare nodes, once some log has shown its schema.
func (c *coordinator) begin() (err error) {
	c.model, err = bindLogs(c.design, c.logs, c.recording.Replicas)
	if c.model == nil {
		return err
	}
	c.model.findMacros(false)
	c.groups = newGroups(c.model, c.recording, Options{})
	for _, l := range c.logs {
		for slot, at := range l.Nodes {
			c.groups[at.Group].nodes[at.Index] = bareNode(c.model, c.groups[at.Group], l, slot)
		}
	}
	return c.listNodes()
}

// absorb merges the last reports of a host's nodes.
func (c *coordinator) absorb(id int) error {
	far := &c.far[id]
	l := c.logs[id]
	if l.schema != nil && !record.SameSchema(l.schema, c.model.schema) {
		l.refuse(otherDesign)
		far.Nodes = nil
		far.Dry = true
		far.Owes = false
		far.Running = false
	} else if l.schema != nil {
		l.schema = c.model.schema
	}
	for slot, at := range l.Nodes {
		n := c.groups[at.Group].nodes[at.Index]
		if far.silent != nil && time.Since(far.heard) > c.patience() && (n.lost == nil || n.lost.Reason != l.lostTail) {
			n.lose(n.gap(true, l.lostTail))
		}
		if len(far.Nodes) == 0 {
			continue
		} else if far.Fresh && n.boot != nil {
			n.boot.stale = true
		}
		if err := n.merge(far.Nodes[slot], far.floor); err != nil {
			return fmt.Errorf("host %d: %w", id, err)
		} else if t := far.Nodes[slot].Tally; t.Events >= far.tallies[slot].Events {
			far.tallies[slot] = t
		}
		t := far.tallies[slot]
		n.events = t.Events
		n.skipped = t.Skipped
		n.checkedBefore = t.CheckedBefore
		n.steps = t.Steps
		n.restarts = t.Restarts
		n.checkpoints = t.Checkpoints
	}
	far.Nodes = nil
	return nil
}

func (c *coordinator) judge(finish bool) error {
	if c.model == nil {
		if err := c.begin(); c.model == nil || err != nil {
			return err
		}
	}
	errs := make([]error, len(c.logs))
	parallel(c.Workers, len(c.logs), func(_, id int) { errs[id] = c.absorb(id) })
	if err := errors.Join(errs...); err != nil {
		return err
	}
	horizon := c.horizon()
	for id, l := range c.logs {
		l.seen = l.clock
		c.clock = max(c.clock, min(l.clock, horizon))
		l.settled = min(l.settled, horizon)
		if finish {
			l.settled = c.far[id].settled
		}
		c.far[id].settled = l.settled
	}
	parallel(c.Workers, len(c.groups), func(_, g int) { c.groups[g].check(c.clock, &c.Options) })
	healthy := c.firstFailure() == nil
	for id, l := range c.logs {
		for far := &c.far[id]; len(far.places) > 0 && far.places[0].clock <= l.settled; far.places = far.places[1:] {
			l.checked = far.places[0].position
			if healthy && far.places[0].mark != nil && l.failure == nil {
				c.marks.advance(id, *far.places[0].mark, c.nodesOf(l))
			}
		}
		c.marks.keepGaps(l, c.nodesOf(l))
	}
	if c.Progress != nil {
		var events int64
		for _, n := range c.nodes {
			events += n.checked()
		}
		c.Progress(events, c.bytes())
	}
	return c.marks.save(false)
}

func (c *coordinator) bytes() (total int64) {
	for _, far := range c.far {
		total += far.bytes + max(far.Position-far.Start, 0)
	}
	return total
}

// explain has a host's machine add to a failure. If it cannot, the failure stays as it is.
func (c *coordinator) explain(ctx context.Context, f *Failure, host int, sender bool) *Failure {
	for _, m := range c.machines {
		if slices.Contains(m.Hosts, host) {
			out, _ := c.call(ctx, m, Request{Explain: f, Sender: sender})
			return cmp.Or(out.Explained, f)
		}
	}
	return f
}

package freshness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/freshness/evidence"
)

const (
	// heardNote, with the data, says that a referee has kept a position of this log.
	heardNote = ".heard"
	// glance is how long a host first waits for referees that it may be able to do without.
	glance = time.Second
)

// Comparison is one of a host's log with the positions that other hosts have kept.
type Comparison struct {
	Host
	// Lacks is a position that one of them has kept, and that the log is found not to have.
	Lacks *record.Receipt

	question Question
	evidence evidence.Log
	hasAsked bool
	reached  map[int]bool // those that have replied, if only with a refusal
	forgone  []forgone

	mu         sync.Mutex // after the boot
	isDeferred bool
	answers    map[int]Position
	found      map[record.Receipt]bool // whether the log has each position that was looked for
}

// Compare begins a Comparison. A host that packs is not about to run its nodes, but to hand them over.
func (h Host) Compare(packs bool) (*Comparison, error) {
	c := &Comparison{Host: h, reached: map[int]bool{}, answers: map[int]Position{}, found: map[record.Receipt]bool{}}
	c.question = Question{Seat: h.seat(), Nodes: nodesOn(h.Machine.Cluster, h.ID), Packs: packs}
	c.evidence.Panels = panels(h.Machine.Cluster, h.ID)
	isDoubted, err := h.IsDoubted()
	if err != nil {
		return nil, err
	}
	c.evidence.HasWitness = !isDoubted && h.Machine.HasRun(h.ID)
	c.evidence.IsPromised = h.noDiskGoesBack()
	c.evidence.NeedsNobody = !h.HasReferees() || c.evidence.IsPromised && c.evidence.HasWitness
	if !c.evidence.HasWitness {
		c.beNoted()
	}
	if own, _ := h.receipt(); own != nil && c.evidence.HasWitness {
		c.found[*own] = true // recovery looks for it, and reports that error
	}
	_, missing := os.Stat(h.withData(heardNote))
	c.evidence.WasHeard = missing == nil || h.mayBeForgotten()
	c.forgone, err = h.readForgone()
	return c, err
}

// beNoted begins the questions anew, as those of a start that may be on another computer than the last.
func (c *Comparison) beNoted() {
	c.evidence.IsNoted, c.question.Note = true, true
	clear(c.answers)
	if m := c.Machine; hasChanged(m.Cluster) {
		c.evidence.Others = slices.DeleteFunc(m.HostIDs(), func(id int) bool {
			return m.Hosts[id].Machine == m.Hosts[c.ID].Machine || m.Hosts[id].Embedded || slices.Contains(c.referees(), id)
		})
	}
}

// Ask asks those that have not answered yet. The error is Pending until enough have, and for good if the log Lacks something.
func (c *Comparison) Ask(ctx context.Context) error {
	if !c.hasAsked && (c.evidence.HasWitness || c.evidence.IsPromised) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, glance)
		defer cancel()
	}
	c.hasAsked = true
	referees := c.referees()
	maps.DeleteFunc(c.answers, func(id int, p Position) bool { // it may have booted since, or have another cluster file
		return c.Lacks == nil && slices.Contains(referees, id) && (!p.Booted || p.Unfit != "")
	})
	silent, err := gather(ctx, c.Host, slices.Concat(referees, c.evidence.Others), PositionPath, c.question, c.answers)
	if err != nil {
		return err
	}
	for id, err := range silent {
		if _, isRefused := errors.AsType[*admin.Refusal](err); isRefused {
			c.reached[id] = true
		}
	}
	c.evidence.Said = map[int]evidence.Testimony{}
	var knownTo string
	for _, id := range slices.Sorted(maps.Keys(c.answers)) {
		p := c.answers[id]
		c.reached[id] = true
		has, err := c.has(p.Flushed)
		if err != nil {
			return err
		} else if has && p.Unfit != "" && slices.Contains(referees, id) {
			silent[id] = fmt.Errorf("host %d cannot vouch: %s", id, p.Unfit)
			continue
		} else if !has && (c.Lacks == nil || c.Lacks == p.Flushed) {
			c.Lacks, knownTo = p.Flushed, c.Machine.Hosts[id].Machine
		}
		c.evidence.Said[id] = evidence.Testimony{Knows: p.Flushed != nil, Refutes: !has, Booted: p.Booted, Contests: p.Contested, Disputes: p.MayGoBack}
	}
	switch v := c.evidence.Verdict(); {
	case v == evidence.Intact:
		return nil
	case v == evidence.Lost:
		return &Pending{For: goneBack(knownTo)}
	case c.evidence.MustBeNoted():
		c.beNoted()
		return c.Ask(ctx)
	case len(silent) == 0:
		return &Pending{For: "it has no witness of its disk, and no host is left that knows how far it had flushed"}
	case c.evidence.HasWitness:
		return c.pendingOn(silent, "it starts once it has compared its log with more of %s")
	}
	return c.pendingOn(silent, "it has no witness of its disk, and starts once it has compared its log with %s")
}

func goneBack(knownTo string) string {
	return fmt.Sprintf("its disk has gone back: the log lacks what machine %s knows it to have flushed", knownTo)
}

func (c *Comparison) has(flushed *record.Receipt) (has bool, err error) {
	if flushed == nil || slices.ContainsFunc(c.forgone, func(f forgone) bool { return f.covers(*flushed) }) {
		return true, nil
	}
	has, isKnown := c.found[*flushed]
	if !isKnown {
		if has, err = flushed.IsIn(os.DirFS(c.Machine.DataDir(c.ID))); err == nil {
			c.found[*flushed] = has
		}
	}
	return has, err
}

// IsCutOff reports whether Ask has found no loss, and has reached too few referees for the host to take a step if it booted.
func (c *Comparison) IsCutOff() bool {
	return c.Lacks == nil && !c.question.Packs && c.awaitsHearing() && !evidence.IsHeard(c.evidence.Panels, c.reached)
}

// Defer reports whether the host may boot although Ask is pending. One that has its witness may, if its nodes have peers.
// It then tells no referee anything, and so confirms nothing, until enough have answered.
func (c *Comparison) Defer() bool {
	c.isDeferred = c.evidence.HasWitness && c.Lacks == nil && c.Machine.Replicas > 1
	return c.isDeferred
}

// conclude asks again for a host that has been deferred, under its present cluster file. Any goroutine may call it.
func (c *Comparison) conclude(ctx context.Context, now Host, object func(error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isDeferred {
		return nil
	}
	c.Host, c.evidence.Panels = now, panels(now.Machine.Cluster, now.ID)
	err := c.Ask(ctx)
	if c.isDeferred = err != nil; c.Lacks != nil {
		object(err)
	}
	return err
}

// askLate is for a referee that the host has started without. It must succeed before that is told a position,
// which would replace its evidence. Any goroutine may call it. A refutation goes to object.
func (c *Comparison) askLate(ctx context.Context, referee int, object func(error)) error {
	c.mu.Lock()
	answers, host, question := maps.Clone(c.answers), c.Host, c.question
	c.mu.Unlock()
	silent, err := gather(ctx, host, []int{referee}, PositionPath, question, answers)
	if err != nil {
		return err
	} else if silent[referee] != nil {
		return silent[referee]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	has, err := c.has(answers[referee].Flushed)
	if err == nil && !has {
		err = &Pending{For: goneBack(c.Machine.Current().Hosts[referee].Machine)}
		object(err)
	}
	c.answers[referee] = answers[referee]
	return err
}

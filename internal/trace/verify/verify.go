// Package verify checks a cluster's recording against a design, by replay.
//
// The logs are read in rounds. A round has, from every log, the blocks up to
// one reading of the Lamport clock, so it ends at a consistent cut. In a round,
//
//  1. each node's events are run again in the evaluator, nodes in parallel;
//  2. each group compares the messages that were read with those that were sent;
//  3. each group's invariants are evaluated.
//
// To judge those at every step too, a group's nodes take turns in 1, in the order of the clock.
//
// Package feed reads the logs, and finds out how they end. A Check takes its rounds to the judge, which opens no file
// and reads no clock.
//
// The next round is read meanwhile. Memory depends on the nodes' state and the
// size of a round, and not on the length of the recording. The first round with
// a failure is the last, and its failure with the lowest clock is causally first.
package verify

import (
	"slices"
	"time"

	"instep/internal/checker/compiled"
)

// Options says how to check. The zero value checks what has been recorded so far.
type Options struct {
	Workers int // 0 means one for each core
	// Follow goes on checking until the context ends or every host has stopped, and marks what it has checked.
	Follow bool
	// Foreign says that the design is not the cluster's own, so no mark is made or believed.
	Foreign bool
	// Built, if set, is the cluster's own. It lets a report say what a node did in place of what the design does.
	Built *Design
	// Invariants are TLA+ formulas over the state of a group's nodes.
	Invariants []string
	// SkipMacros holds reads against the real resources' rules only, and not the design's own macros.
	SkipMacros bool
	// Samples judges only at cuts what reads several nodes, or goes through a large value.
	Samples bool
	// Slow, if set, is told once of each invariant that makes a replay slow. It may be called from several goroutines.
	Slow func(invariant string)
	// Losses, unless nil, lists the hosts that lost power or a disk. A gap on any other is a failure.
	Losses []int
	// Revives says that nodes which keep nothing on disk restart among the others, so that every cut is a state of the design.
	Revives bool
	// Redact leaves recorded values out of the result.
	Redact bool
	// Entered, if set, is told of each step and each branch of a statement that the replay enters, at least once.
	Entered func(compiled.Branch)
	// Progress, if set, is called after each round with the totals so far.
	Progress func(events, bytes int64)
	// Replayed, if set, is given the clock of each chunk of events that a node has passed. Several goroutines may call it.
	Replayed func(clock uint64)
	// Report, if set, is given the verdict so far after each ReportEvery, for which 0 means about a second.
	Report      func(*Result)
	ReportEvery time.Duration
	// Alert, if set, is given a failure at once. Explaining it then takes a replay from a checkpoint, and adds to
	// the same Result.
	Alert func(*Result)
	// Saver, if set, is offered each group's state whenever a follower has moved its marks, or else at the end.
	Saver Saver
	// Groups, unless nil, lists the only groups to check. Marks then cover those alone.
	Groups []int
	// Skip has a follower go on from each node's last checkpoint, and not from its mark. What lies between is a gap.
	Skip Skip
	// Guest has a follower leave the marks to another, and Endless has it go on while every host is stopped.
	Guest, Endless bool
	// MaxWaiting is how many reads may wait for the log of a host that does not answer. 0 means 131,072. The
	// follower then waits for that host too, so that its memory is bounded. After Patience, for which 0 means a
	// minute, the reads are a gap.
	MaxWaiting int
	Patience   time.Duration
	// MaxHeld is how many bytes of log the marks may keep from deletion, once cuts have waited for a host for Patience.
	// Beyond that, those cuts stay a gap even if the host returns. It is also how much of each log is held for a silent host's steps.
	MaxHeld int64
	// MaxTransit is how many unread messages of each stream the marks hold. 0 picks a number. They hold MaxWaiting
	// more for a host whose log is behind the others.
	MaxTransit int
	// RoundBytes is how much of each log a round takes at most. 0 picks a size.
	RoundBytes int
	// Memory, unless it is 0, is the most that a follower can have. Its rounds take only a small part of that.
	Memory int64
	// Now, if set, stands in for time.Now. Several goroutines may call it.
	Now func() time.Time
}

// Skip is the reason for which a follower leaves events out.
type Skip int

// The reasons.
const (
	SkipNothing Skip = iota
	SkipFailure      // an operator has acknowledged it
	SkipBacklog      // it needs more memory than the follower can have
)

func (o *Options) wants(group int) bool { return o.Groups == nil || slices.Contains(o.Groups, group) }

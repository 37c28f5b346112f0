package simulate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"instep/internal/engine/sim"
	"instep/internal/front/diag"
	"instep/internal/ops/sequential"
	"instep/internal/ops/simulate/trial"
	"instep/internal/ops/subject"
	"instep/internal/ops/workload"
	"instep/internal/trace/verify"
)

// The results.
const (
	Pass       = "pass"
	Fail       = "fail"
	Incomplete = "incomplete"
)

// Report is the verdict on a range of seeds, and what it rests on.
type Report struct {
	Result string `json:"result"`
	Design string `json:"design"`
	// Seeds is the number that ran, and Seed the one that failed.
	Seeds   uint64   `json:"seeds"`
	Seed    *uint64  `json:"seed,omitempty"`
	Failure *Failure `json:"failure,omitempty"`
	// Reason says why the result is incomplete, in one line for each cause.
	Reason string `json:"reason,omitempty"`

	Faults map[sim.Fault]int `json:"faults"`
	*subject.Reach
	// UnjudgedSeeds lists those that have answers which were not judged.
	UnjudgedSeeds []uint64 `json:"unjudged_seeds,omitempty"`
	// DroppingSeeds lists those in which a request got no answer while there was no fault.
	DroppingSeeds []uint64 `json:"dropping_seeds,omitempty"`
	Events        int64    `json:"events"`
	// Gaps counts the seeds whose recordings lack events that a fault or the limit on the log took.
	Gaps int `json:"seeds_with_gaps"`
	// Invariants were evaluated at every step, and at Cuts ends of rounds. Unevaluated ones need what only the model has,
	// were skipped, or are checked only without some fault that every seed had.
	Invariants  []string `json:"invariants,omitempty"`
	Cuts        int64    `json:"cuts"`
	Unevaluated []string `json:"invariants_not_evaluated,omitempty"`
	// Temporal names the properties that say more than an invariant does. That much of them is not judged.
	Temporal []string `json:"properties_not_evaluated,omitempty"`
	// Story is all that happened, if only one seed ran.
	Story []string `json:"story,omitempty"`
	// Rerun is the command that repeats the failing seed.
	Rerun string `json:"rerun,omitempty"`

	evaluated   []string // the invariants of some seed
	leftToModel []string
}

// Failure is what was wrong with one seed.
type Failure struct {
	// Kind is step, history, recording or invariant.
	Kind string `json:"kind"`
	diag.Pos
	Reason string `json:"reason"`
	// Extremes says that the seed's requests had extreme values.
	Extremes bool `json:"extremes"`
	// Story is the last things that happened before it.
	Story    []string        `json:"story,omitempty"`
	FirstBad *verify.Failure `json:"first_bad,omitempty"`

	codeFails bool // on some request of the history
}

// seedResult is one seed's part of a Report.
type seedResult struct {
	failure      *Failure
	unjudged     string // why the seed has no verdict
	faults       map[sim.Fault]int
	attempts     []workload.Attempt
	surplus      workload.Surpluses
	invariants   []string
	leftToModel  []string // those of them that asked for what no recording holds
	verdict      sequential.Verdict
	dropped      string // says which request got no answer in the calm at its end
	events, cuts int64
	gaps         bool
	story        []string
}

func (r *Report) add(seed uint64, s *seedResult) {
	r.Seeds++
	r.Add(s.attempts, s.verdict)
	r.Surplus.Add(s.surplus)
	r.evaluated = sortedSet(r.evaluated, s.invariants)
	r.leftToModel = sortedSet(r.leftToModel, s.leftToModel)
	if s.verdict.Unjudged > 0 {
		r.UnjudgedSeeds = append(r.UnjudgedSeeds, seed)
	}
	if s.dropped != "" {
		if r.DroppingSeeds == nil {
			r.leaveOpen(fmt.Sprintf("in seed %d, %s", seed, s.dropped))
		}
		r.DroppingSeeds = append(r.DroppingSeeds, seed)
	}
	r.Events += s.events
	r.Cuts += s.cuts
	r.Story = s.story
	for kind, count := range s.faults {
		r.Faults[kind] += count
	}
	if s.gaps {
		r.Gaps++
	}
	if s.failure != nil {
		r.Result = Fail
		r.Seed = &seed
		r.Failure = s.failure
		r.Reason = ""
	} else if s.unjudged != "" && r.Result == Pass {
		r.leaveOpen(s.unjudged)
	}
}

func (r *Report) leaveToModel(invariant string) {
	if !slices.Contains(r.Unevaluated, invariant) {
		r.Unevaluated = append(r.Unevaluated, invariant)
	}
}

// dropUnmetInvariants lists the invariants that no seed was held to among the unevaluated.
func (r *Report) dropUnmetInvariants() {
	r.Invariants = slices.DeleteFunc(r.Invariants, func(name string) bool {
		isUnmet := r.Result != Fail && (!slices.Contains(r.evaluated, name) || slices.Contains(r.leftToModel, name))
		if isUnmet {
			r.leaveToModel(name)
		}
		return isUnmet
	})
}

// leaveOpen makes a pass incomplete.
func (r *Report) leaveOpen(reason string) {
	if r.Result != Fail {
		r.Result = Incomplete
		r.Reason = strings.TrimPrefix(r.Reason+"\n"+reason, "\n")
	}
}

func (r *Report) String() string {
	lines := slices.Clone(r.Story)
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	if f := r.Failure; f != nil {
		say("fail: seed %d of %s\n%s", *r.Seed, r.Design, f.Reason)
		if f.Story != nil {
			say("\nthe last things that happened:\n%s", strings.Join(f.Story, "\n"))
		}
		say("\nTo see the whole run: %s", r.Rerun)
		if f.Extremes && (f.Kind == "step" || f.codeFails) {
			say("This seed sent extreme values. To look for other mistakes first, add --no-extremes.")
		}
		return strings.Join(lines, "\n")
	}
	say("%s: %s of %s", r.Result, diag.Count(int(r.Seeds), "seed"), r.Design)
	if r.Reason != "" {
		say("  %s", strings.ReplaceAll(r.Reason, "\n", "\n  "))
	}
	if r.UnjudgedSeeds != nil {
		say("  the first of %s with such answers is %d", diag.Count(len(r.UnjudgedSeeds), "seed"), r.UnjudgedSeeds[0])
	}
	var faults []string
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		faults = append(faults, fmt.Sprintf("%d %s", r.Faults[kind], kind))
	}
	say("faults: %s", cmp.Or(strings.Join(faults, ", "), "none"))
	say("%v", r.Reach)
	say("recordings: %d events checked; %s had gaps from faults or deleted segments", r.Events, diag.Count(r.Gaps, "seed"))
	if len(r.Invariants) > 0 {
		say("invariants: %s, at every step", strings.Join(r.Invariants, ", "))
	}
	if r.Unevaluated != nil {
		say("invariants left to the model: %s", strings.Join(r.Unevaluated, ", "))
	}
	if r.Temporal != nil {
		say("temporal properties left to the model: %s", strings.Join(r.Temporal, ", "))
	}
	return strings.Join(lines, "\n")
}

const forever = time.Duration(math.MaxInt64)

// tell merges events and attempts into lines, in the order of time. An attempt goes where it was sent.
func tell(story []trial.Event, attempts []workload.Attempt) (lines []string) {
	story = slices.Clone(story)
	for _, a := range attempts {
		story = append(story, trial.Event{At: a.Call, Text: a.String()})
	}
	slices.SortStableFunc(story, func(a, b trial.Event) int { return cmp.Compare(a.At, b.At) })
	for _, e := range story {
		lines = append(lines, fmt.Sprintf("%10.4fs  %s", e.At.Seconds(), e.Text))
	}
	return lines
}

// lastOf tells the last events up to a time, and the last attempts.
func lastOf(story []trial.Event, attempts []workload.Attempt, until time.Duration) []string {
	const most = 10
	story = slices.DeleteFunc(slices.Clone(story), func(e trial.Event) bool { return e.At > until })
	return tell(story[max(0, len(story)-most):], attempts[max(0, len(attempts)-most):])
}

var position = regexp.MustCompile(`([^\s:]+\.tla):(\d+)(?::(\d+))?`)

// positionIn finds the place in the design that a node's error names.
func positionIn(text string) (pos diag.Pos) {
	if parts := position.FindStringSubmatch(text); parts != nil {
		pos.File = parts[1]
		pos.Line, _ = strconv.Atoi(parts[2])
		pos.Col, _ = strconv.Atoi(parts[3])
	}
	return pos
}

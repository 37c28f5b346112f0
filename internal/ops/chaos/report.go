package chaos

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"instep/internal/ops/load"
	"instep/internal/ops/sequential"
	"instep/internal/ops/subject"
	"instep/internal/ops/workload"
)

// The results.
const (
	pass       = "pass"
	fail       = "fail"
	incomplete = "incomplete"
)

// Report is what a run did, and its verdict.
type Report struct {
	// Result is "pass", "fail", or "incomplete" if something was not judged, or not tried.
	Result   string       `json:"result"`
	Reasons  []string     `json:"reasons,omitempty"`
	Seed     uint64       `json:"seed"`
	Start    time.Time    `json:"start"`
	Seconds  float64      `json:"seconds"`
	Rounds   []*Round     `json:"rounds"`
	Failover []Failover   `json:"failover"`
	History  History      `json:"history"`
	Load     *load.Report `json:"load"`
	// Transfers is nil unless the options asked for them.
	Transfers *load.LedgerReport `json:"transfers,omitempty"`
	// Lost is the hosts that lost a disk or a witness. A gap in any other's is a failure.
	Lost []int `json:"lost_hosts"`
	// Folder is where Save put the history.
	Folder string `json:"folder,omitempty"`
	// Verify is the command that checks the run's recording.
	Verify string `json:"verify,omitempty"`
	// NotJudged says that the design has no specification, so any reply was taken as right.
	NotJudged bool `json:"history_not_judged,omitempty"`
	*subject.Reach

	attempts []workload.Attempt
	calm     subject.Calm
	bad      []workload.Attempt // those on a key whose history is not linearizable
	loaded   bool               // Load is that of a load, and not of the clients
}

// History is the verdict on the clients' attempts, and their outcomes.
type History struct {
	Result   string `json:"result"`
	Attempts int    `json:"attempts"`
	Answered int    `json:"answered"`
	Refused  int    `json:"refused"`
	Unknown  int    `json:"unknown"`
	Reason   string `json:"reason,omitempty"`
}

// Round is some faults that overlap.
type Round struct {
	At     time.Time `json:"at"`
	Group  int       `json:"group"`
	Faults []Fault   `json:"faults"`
	// OutageMs is the longest time for which the load's reads or writes to any group went unserved, if that was 200 ms or more.
	OutageMs float64 `json:"outage_ms"`
	// RecoveryMs is the time from the undoing of the faults until every node was well.
	RecoveryMs float64 `json:"recovery_ms"`
}

// Fault is one fault of a round.
type Fault struct {
	Kind    string `json:"kind"`
	Hosts   []int  `json:"hosts"`
	Leader  bool   `json:"leader"` // one of them led the group when the round began
	AfterMs int    `json:"after_ms"`
	LastsMs int    `json:"lasts_ms"`
	kind    kind
}

// Failover sums up the rounds of one sort. An outage of under 200 ms counts as 0.
type Failover struct {
	Sort            string  `json:"sort"`
	Rounds          int     `json:"rounds"`
	MedianMs        float64 `json:"median_outage_ms"`
	WorstMs         float64 `json:"worst_outage_ms"`
	WorstRecoveryMs float64 `json:"worst_recovery_ms"`
}

func (r *Round) String() string {
	var parts []string
	for _, f := range r.Faults {
		text := fmt.Sprintf("%s host %s", f.Kind, strings.Trim(fmt.Sprint(f.Hosts), "[]"))
		if f.Leader && len(f.Hosts) == 1 {
			text += " (the leader)"
		}
		parts = append(parts, fmt.Sprintf("%s for %.1f s", text, float64(f.LastsMs)/1000))
	}
	return fmt.Sprintf("group %d: %s", r.Group, strings.Join(parts, ", and "))
}

// sort is the row of the failover table that a round belongs in.
func (r *Round) sort() string {
	switch f := r.Faults[0]; {
	case len(r.Faults) > 1:
		return "several at once"
	case f.kind.whole:
		return f.Kind + " (with its time down)"
	case f.Leader:
		return f.Kind + " a leader"
	}
	return "any fault of a follower"
}

func (r *Report) fail(err error) {
	r.Result = fail
	r.Reasons = append(r.Reasons, err.Error())
}

// leaveOpen makes a pass incomplete.
func (r *Report) leaveOpen(reason string) {
	if r.Result != fail {
		r.Result = incomplete
		r.Reasons = append(r.Reasons, reason)
	}
}

// addTransfers makes the verdict on the transfers part of the run's.
func (r *Report) addTransfers() {
	if r.Transfers == nil {
		return
	}
	for _, reason := range r.Transfers.Wrong {
		r.fail(errors.New(reason))
	}
	for _, reason := range r.Transfers.Unjudged {
		r.leaveOpen(reason)
	}
}

// record adds the clients' attempts, and the verdict on them.
func (r *Report) record(attempts []workload.Attempt, v sequential.Verdict) {
	r.attempts = attempts
	r.bad = v.Bad
	r.Add(attempts, v)
	r.NotJudged = r.Specification == ""
	h := &r.History
	*h = History{Result: pass, Attempts: len(attempts), Reason: v.Reason}
	for _, a := range attempts {
		*[]*int{workload.Answered: &h.Answered, workload.Refused: &h.Refused, workload.Unknown: &h.Unknown}[a.Outcome]++
	}
	if v.Reason != "" {
		h.Result = fail
		r.Result = fail
		r.Reasons = slices.Insert(r.Reasons, 0, v.Reason)
	} else if v.Unjudged > 0 {
		h.Result = incomplete
	}
}

// tabulate sums up the outages of the rounds, and the hosts that they took something from.
func (r *Report) tabulate() {
	for _, outage := range r.Load.Outages {
		end := outage.From.Add(time.Duration(outage.Ms * float64(time.Millisecond)))
		if next, _ := slices.BinarySearchFunc(r.Rounds, end, func(round *Round, t time.Time) int { return round.At.Compare(t) }); next > 0 {
			r.Rounds[next-1].OutageMs = max(r.Rounds[next-1].OutageMs, outage.Ms)
		}
	}
	bySort := map[string][]*Round{}
	for _, round := range r.Rounds {
		bySort[round.sort()] = append(bySort[round.sort()], round)
		for _, f := range round.Faults {
			if f.kind.loses {
				r.Lost = append(r.Lost, f.Hosts...)
			}
		}
	}
	r.Lost = slices.Compact(slices.Sorted(slices.Values(r.Lost)))
	for sort, rounds := range bySort {
		f := Failover{Sort: sort, Rounds: len(rounds)}
		var outages []float64
		for _, round := range rounds {
			outages = append(outages, round.OutageMs)
			f.WorstRecoveryMs = max(f.WorstRecoveryMs, round.RecoveryMs)
		}
		slices.Sort(outages)
		f.MedianMs = outages[len(outages)/2]
		f.WorstMs = slices.Max(outages)
		r.Failover = append(r.Failover, f)
	}
	slices.SortFunc(r.Failover, func(a, b Failover) int { return strings.Compare(a.Sort, b.Sort) })
}

// Save writes the report and the history into a new folder under dir, and the attempts on a key that failed.
func (r *Report) Save(dir string) error {
	r.Folder = filepath.Join(dir, "chaos", fmt.Sprintf("%s-%d", r.Start.UTC().Format("20060102-150405"), r.Seed))
	if err := os.MkdirAll(r.Folder, 0o700); err != nil {
		return err
	}
	text, err := json.Marshal(r)
	err = errors.Join(err, r.saveFile("history.jsonl", r.writeHistory), os.WriteFile(filepath.Join(r.Folder, "report.json"), text, 0o600))
	if r.Transfers != nil {
		err = errors.Join(err, r.saveFile("transfers.jsonl", r.Transfers.WriteHistory))
	}
	if r.bad == nil {
		return err
	}
	var story []byte
	for _, a := range r.bad {
		story = fmt.Appendf(story, "%10.4fs  %v\n", a.Call.Seconds(), a)
	}
	return errors.Join(err, os.WriteFile(filepath.Join(r.Folder, "key.txt"), story, 0o600))
}

func (r *Report) saveFile(name string, write func(io.Writer) error) error {
	f, err := os.OpenFile(filepath.Join(r.Folder, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(f)
	return errors.Join(write(out), out.Flush(), f.Close())
}

func (r *Report) writeHistory(w io.Writer) (err error) {
	lines := json.NewEncoder(w)
	for i := 0; i < len(r.attempts) && err == nil; i++ {
		err = lines.Encode(&r.attempts[i])
	}
	return err
}

// findings is what the clients saw, in lines.
func (r *Report) findings() string {
	var b strings.Builder
	reasons := r.Reasons
	if r.loaded {
		reasons = slices.Concat(reasons, r.Load.Examples)
	}
	for _, reason := range reasons {
		fmt.Fprintf(&b, "  %s\n", reason)
	}
	fmt.Fprintf(&b, "%v\nunanswered: %d refused, %d of unknown outcome\n", r.Reach, r.History.Refused,
		r.History.Unknown)
	if r.loaded {
		fmt.Fprintf(&b, "load: %d answers checked, %d keys read back, %d wrong\n", r.Load.Ops, r.Load.ReadBack, r.Load.Wrong)
	}
	if r.Transfers != nil {
		fmt.Fprintln(&b, r.Transfers)
	}
	return b.String()
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %d rounds of faults in %.0f s, seed %d\n%s\n", r.Result, len(r.Rounds), r.Seconds, r.Seed, r.findings())
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "FAULT\tROUNDS\tMEDIAN OUTAGE\tWORST OUTAGE\tWORST RECOVERY")
	for _, f := range r.Failover {
		_, _ = fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%.0f ms\n", f.Sort, f.Rounds, outage(f.MedianMs), outage(f.WorstMs), f.WorstRecoveryMs)
	}
	_ = table.Flush() // into memory
	fmt.Fprintf(&b, "\nThe history is in %s\nCheck the recording with %s", r.Folder, r.Verify)
	return b.String()
}

func outage(ms float64) string {
	if ms == 0 {
		return "< 200 ms"
	}
	return fmt.Sprintf("%.0f ms", ms)
}

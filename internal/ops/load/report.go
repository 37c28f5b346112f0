package load

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// ReportVersion changes when a field of Report changes its meaning.
	ReportVersion = 1

	maxExamples = 10
)

// Report is what one run saw after its warm-up. Wrong answers count at any time.
type Report struct {
	Version     int       `json:"version"`
	Result      string    `json:"result"` // "pass", "fail" (a wrong answer) or "incomplete" (errors, or unanswered requests)
	Seed        uint64    `json:"seed"`
	Start       time.Time `json:"start"`
	Seconds     float64   `json:"seconds"`
	Connections int       `json:"connections"`
	Offered     float64   `json:"offered_per_s"` // 0 in a closed loop
	Rate        float64   `json:"ops_per_s"`
	Read        Latency   `json:"read"`
	Write       Latency   `json:"write"`
	Counts
	// Machines is how many shared the load, and Parts has the numbers of those that the report covers.
	Machines int   `json:"machines"`
	Parts    []int `json:"machine_numbers"`
	// ReadBack is the number of written keys that were read again at the end.
	ReadBack int64 `json:"read_back"`
	// GapsMs has, for each group, the longest time for which reads or writes waited and none was served.
	GapsMs  []float64 `json:"longest_gap_ms"`
	Outages []Outage  `json:"outages"`
	Series  []Second  `json:"series"`
}

// Counts is what became of the requests.
type Counts struct {
	Ops        int64    `json:"ops"`        // answered
	Wrong      int64    `json:"wrong"`      // stale, lost or damaged values
	Errors     int64    `json:"errors"`     // refused for good
	Unanswered int64    `json:"unanswered"` // due, but not answered by the end
	Unknown    int64    `json:"unknown"`    // attempts to write of unknown outcome, which were made again
	Redirects  int64    `json:"redirects"`  // attempts that were turned away, and made again
	Queued     int64    `json:"queued"`     // in an open loop, due while all pipelines to their group were full
	Examples   []string `json:"examples"`   // the first wrong answers and errors
}

// Latency is counted from the time at which a request was due.
type Latency struct {
	P50       float64   `json:"p50_ms"`
	P99       float64   `json:"p99_ms"`
	P999      float64   `json:"p99_9_ms"`
	Max       float64   `json:"max_ms"`
	Histogram Histogram `json:"histogram"`
}

// Second is the requests that were answered in one second.
type Second struct {
	Ops      int64   `json:"ops"`
	ReadP99  float64 `json:"read_p99_ms"`
	WriteP99 float64 `json:"write_p99_ms"`
	// Reads and Writes are only in a detailed report.
	Reads  *Histogram `json:"reads,omitempty"`
	Writes *Histogram `json:"writes,omitempty"`
}

// add takes in another machine's part of the same second.
func (s *Second) add(o Second) {
	s.Ops += o.Ops
	s.ReadP99 = max(s.ReadP99, o.ReadP99)
	s.WriteP99 = max(s.WriteP99, o.WriteP99)
	if o.Reads != nil && o.Writes != nil {
		s.Reads = cmp.Or(s.Reads, new(Histogram))
		s.Writes = cmp.Or(s.Writes, new(Histogram))
		s.Reads.Merge(o.Reads)
		s.Writes.Merge(o.Writes)
	}
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func (c *Counts) example(text string) {
	if len(c.Examples) < maxExamples {
		c.Examples = append(c.Examples, text)
	}
}

func (c *Counts) add(o *Counts) {
	c.Ops += o.Ops
	c.Wrong += o.Wrong
	c.Errors += o.Errors
	c.Unanswered += o.Unanswered
	c.Unknown += o.Unknown
	c.Redirects += o.Redirects
	c.Queued += o.Queued
	for _, text := range o.Examples {
		c.example(text)
	}
}

// Summarize sets the fields that follow from the counts and histograms.
func (r *Report) Summarize() {
	for _, l := range []*Latency{&r.Read, &r.Write} {
		h := &l.Histogram
		l.P50, l.P99, l.P999, l.Max = millis(h.Quantile(.5)), millis(h.Quantile(.99)), millis(h.Quantile(.999)), millis(h.Quantile(1))
	}
	if r.Seconds > 0 {
		r.Rate = float64(r.Ops) / r.Seconds
	}
	switch {
	case r.Wrong > 0:
		r.Result = "fail"
	case r.Errors > 0 || r.Unanswered > 0:
		r.Result = "incomplete"
	default:
		r.Result = "pass"
	}
}

// P99 is the worse of the read p99 and the write p99.
func (r *Report) P99() time.Duration {
	return max(r.Read.Histogram.Quantile(.99), r.Write.Histogram.Quantile(.99))
}

// LongestGapMs is the longest gap of any group.
func (r *Report) LongestGapMs() (longest float64) {
	for _, gap := range r.GapsMs {
		longest = max(longest, gap)
	}
	return longest
}

// Merge adds the report of another machine's part of the same load. Each
// second of the series gets the worse of the two p99s.
func (r *Report) Merge(o *Report) error {
	if o.Version != ReportVersion || len(o.GapsMs) != len(r.GapsMs) {
		return fmt.Errorf("not a version %d report of a load on the same cluster", ReportVersion)
	}
	if len(r.Parts) > 0 && (o.Machines != r.Machines || slices.ContainsFunc(o.Parts, func(part int) bool { return slices.Contains(r.Parts, part) })) {
		return fmt.Errorf("it is of machines %v of %d, which is no further part of a load with machines %v of %d", o.Parts, o.Machines, r.Parts, r.Machines)
	}
	r.Machines = o.Machines
	r.Parts = append(r.Parts, o.Parts...)
	r.add(&o.Counts)
	r.Seconds = max(r.Seconds, o.Seconds)
	r.Connections += o.Connections
	r.Offered += o.Offered
	r.ReadBack += o.ReadBack
	r.Outages = append(r.Outages, o.Outages...)
	r.Read.Histogram.Merge(&o.Read.Histogram)
	r.Write.Histogram.Merge(&o.Write.Histogram)
	for i, gap := range o.GapsMs {
		r.GapsMs[i] = max(r.GapsMs[i], gap)
	}
	late := int(o.Start.Sub(r.Start).Round(time.Second) / time.Second)
	for i, s := range o.Series {
		i += late
		if i >= 0 && i < len(r.Series) {
			r.Series[i].add(s)
		}
	}
	r.Summarize()
	return nil
}

// RequireAllMachines makes a merged report incomplete unless it covers every machine of its load.
func (r *Report) RequireAllMachines() {
	if len(r.Parts) == r.Machines && r.Machines > 0 {
		return
	}
	r.Examples = append(r.Examples, fmt.Sprintf("the reports name only machines %v of %d", r.Parts, r.Machines))
	if r.Result == "pass" {
		r.Result = "incomplete"
	}
}

// Speed is the result, the rate and the latencies, as text.
func (r *Report) Speed() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %.0f ops/s for %.1f s on %d connections", r.Result, r.Rate, r.Seconds, r.Connections)
	if r.Offered > 0 {
		fmt.Fprintf(&b, " (%.0f offered)", r.Offered)
	}
	for i, l := range []*Latency{&r.Read, &r.Write} {
		if l.Max > 0 {
			fmt.Fprintf(&b, "\n  %-6s p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.1f ms", kindNames[i], l.P50, l.P99, l.P999, l.Max)
		}
	}
	return b.String()
}

func (r *Report) String() string {
	var b strings.Builder
	b.WriteString(r.Speed())
	fmt.Fprintf(&b, "\n  %d answers checked, %d keys read back, %d wrong", r.Ops, r.ReadBack, r.Wrong)
	fmt.Fprintf(&b, "\n  %d errors, %d unanswered, %d of unknown outcome, %d redirected; longest gap %.0f ms",
		r.Errors, r.Unanswered, r.Unknown, r.Redirects, r.LongestGapMs())
	if r.Queued > r.Ops/100 {
		fmt.Fprintf(&b, "\n  %d requests first waited for a connection with room, which counts as latency;"+
			" raise --connections or --pipeline", r.Queued)
	}
	b.WriteString(explainLongest(r.Outages))
	for _, text := range r.Examples {
		b.WriteString("\n  " + text)
	}
	return b.String()
}

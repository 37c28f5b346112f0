package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Summary is the verdict so far on some shares together.
type Summary struct {
	Result string `json:"result"`
	// BehindSeconds is how long ago the run was last judged in full. It is -1 if part of it never was.
	BehindSeconds float64 `json:"behind_seconds"`
	Events        int64   `json:"events"`
	Gaps          int     `json:"gaps"`
	LostTails     int     `json:"lost_tails"`
	Unconfirmed   int     `json:"lost_tails_unconfirmed,omitempty"` // as in Findings
	FirstBad      string  `json:"first_bad,omitempty"`
	Evidence      string  `json:"evidence,omitempty"`
	// Sampled lists the invariants that were not judged at every step.
	Sampled []string `json:"invariants_sampled,omitempty"`
	// Problem says why checking makes no progress, if it does not.
	Problem string `json:"problem,omitempty"`
}

// Latest picks the best of some reports for each share. It gives nil for one that has none.
func Latest(shares []Share, reports []*Report) []*Report {
	latest := make([]*Report, len(shares))
	for _, r := range reports {
		if i := slices.IndexFunc(shares, func(s Share) bool { return s.ID == r.Share }); i >= 0 && r.Supersedes(latest[i]) {
			latest[i] = r
		}
	}
	return latest
}

// silentAfter is the age of a report from which a summary says that nothing is checking its share.
const silentAfter = 5 * Stale

func noReport(share int) *Report {
	return &Report{Share: share, Findings: Findings{Result: None}, Problem: "no checker has reported yet", Sent: time.Now()}
}

// Summarise joins one report for each of some shares, or nil where there is none.
func Summarise(reports []*Report) Summary {
	s := Summary{Result: Pass}
	unjudged := false
	severity := []string{Pass, None, Gaps, Fail}
	for _, r := range reports {
		if r == nil {
			r = noReport(0)
		}
		if slices.Index(severity, r.Result) > slices.Index(severity, s.Result) {
			s.Result = r.Result
		}
		if len(r.Holes) > 0 && s.Result != Fail {
			s.Result = Gaps
		}
		s.Events += r.Events
		s.Gaps += r.Gaps + len(r.Holes)
		s.LostTails += r.LostTails
		s.Unconfirmed += r.Unconfirmed
		s.Sampled = append(s.Sampled, r.Sampled...)
		unjudged = unjudged || r.Until.IsZero()
		if !r.Until.IsZero() {
			s.BehindSeconds = max(s.BehindSeconds, r.Behind(time.Now()).Round(100*time.Millisecond).Seconds())
		}
		if r.Result == Fail && s.FirstBad == "" {
			s.FirstBad = r.FirstBad
			s.Evidence = r.Evidence
			if r.Machine != "" && r.Evidence != "" {
				s.Evidence += " on " + r.Machine
			}
		}
		if time.Since(r.Sent) > silentAfter {
			s.Problem = cmp.Or(s.Problem, "no checker is running")
		}
		s.Problem = cmp.Or(s.Problem, r.Problem)
		if len(r.Holes) > 0 {
			s.Problem = cmp.Or(s.Problem, HoleReason(r.Holes[0]))
		}
	}
	slices.Sort(s.Sampled)
	s.Sampled = slices.Compact(s.Sampled)
	if unjudged {
		s.BehindSeconds = -1
	}
	return s
}

func (s Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "verdict so far: %s, after %d events", s.Result, s.Events)
	if s.BehindSeconds >= 0 {
		fmt.Fprintf(&text, ", %.1f s behind", s.BehindSeconds)
	}
	if s.Gaps > 0 {
		fmt.Fprintf(&text, "; gaps: %d", s.Gaps)
	}
	if lost := s.LostTails - s.Unconfirmed; lost > 0 {
		fmt.Fprintf(&text, "; lost tails: %d", lost)
	}
	if s.Unconfirmed > 0 {
		fmt.Fprintf(&text, "; nodes whose last events the checker has not heard: %d", s.Unconfirmed)
	}
	if len(s.Sampled) > 0 {
		text.WriteString("; invariants only sampled: " + strings.Join(s.Sampled, ", "))
	}
	if s.Problem != "" {
		text.WriteString("; " + s.Problem)
	}
	if s.FirstBad != "" {
		text.WriteString("\n" + s.FirstBad)
	}
	if s.Evidence != "" {
		text.WriteString("\nthe evidence is in " + s.Evidence)
	}
	return text.String()
}

package live

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"instep/internal/ops/load"
	"instep/internal/ops/workload"
)

// meter counts attempts as they end. Its times are those of the clients' Net.
type meter struct {
	*Target
	report     Report
	keep       bool
	outcome    func(*workload.Attempt) (workload.Outcome, error)
	begin, end time.Duration // of the measurement; end is 0 until it is over
	// stalled has, for each group, the sending of the first attempt since its last answer, or -1.
	stalled  []time.Duration
	answered []time.Duration // by group, the time of its last answer
	service  service
	err      error
}

func (t *Target) newMeter(o Options, now time.Duration) (m *meter, err error) {
	m = &meter{Target: t, keep: o.Patience > 0, begin: now + o.Warm, answered: make([]time.Duration, t.Groups)}
	m.report.Report = &load.Report{Version: load.ReportVersion, Seed: o.Seed, Start: time.Now().Add(o.Warm),
		Connections: o.Count * t.Groups * len(t.Description.Ports), GapsMs: make([]float64, t.Groups)}
	m.service = newService(t.Groups, m.begin, o.Pause)
	m.stalled = slices.Repeat([]time.Duration{-1}, t.Groups)
	m.outcome = func(a *workload.Attempt) (workload.Outcome, error) { return a.Outcome, nil }
	if t.Specification != nil {
		m.outcome, err = t.Specification.Outcomes()
	}
	return m, err
}

func (m *meter) count(a workload.Attempt) {
	outcome, err := m.outcome(&a)
	m.err = cmp.Or(m.err, err)
	if m.keep {
		m.report.Attempts = append(m.report.Attempts, a)
	}
	if a.Return < m.begin || m.end != 0 {
		return
	}
	r := m.report
	group := m.Nodes[a.Node].Group
	if m.stalled[group] < 0 {
		m.stalled[group] = max(a.Call, m.begin)
	}
	m.service.note(&a, group)
	switch outcome {
	case workload.Refused:
		r.Redirects++
	case workload.Unknown:
		r.Unknown++
	default:
		r.Ops++
		latency := &r.Write
		if a.Reads {
			latency = &r.Read
		}
		latency.Histogram.Add(a.Return - a.Call)
		m.endGap(group, a.Return)
	}
}

// endGap notes how long a group has gone without an answer. The next gap begins no earlier than now.
func (m *meter) endGap(group int, now time.Duration) {
	r := m.report
	from := max(m.stalled[group], m.answered[group])
	m.stalled[group] = -1
	m.answered[group] = now
	ms := float64(now-from) / float64(time.Millisecond)
	r.GapsMs[group] = max(r.GapsMs[group], ms)
	if now-from >= load.MinOutage {
		r.Outages = append(r.Outages, load.Outage{Group: group, From: r.Start.Add(from - m.begin), Ms: ms})
	}
}

// finish completes the report. wrong is what the cluster did that no design may.
func (m *meter) finish(wrong error) (*Report, error) {
	r := &m.report
	for group, since := range m.stalled {
		if m.answered[group] == 0 {
			r.Unanswered++
			r.Examples = append(r.Examples, fmt.Sprintf("group %d answered no request", group))
		}
		if since >= 0 {
			m.endGap(group, m.end)
		}
	}
	if !m.keep { // a history's judge has rules of its own, which allow for its faults
		m.service.conclude(m.end, r.Report)
	}
	if wrong != nil {
		r.Broken = wrong
		r.Wrong++
		r.Examples = append(r.Examples, wrong.Error())
	}
	r.Seconds = max(m.end-m.begin, 0).Seconds()
	r.Summarize()
	return r, m.err
}

func (r *Report) String() string {
	counts := fmt.Sprintf("%d answered, %d refused, %d of unknown outcome; longest gap %.0f ms", r.Ops, r.Redirects, r.Unknown, r.LongestGapMs())
	return strings.Join(append([]string{r.Speed(), counts}, r.Examples...), "\n  ")
}

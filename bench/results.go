package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// direction says which values of a figure are better.
type direction int

const (
	neither direction = iota
	higher
	lower
)

// results is every figure, in the order first measured.
type results struct {
	Figures []*figure `json:"figures"`
	// Paired says that values with the same index were measured seconds apart.
	Paired bool `json:"paired,omitempty"`
}

type figure struct {
	Case   string    `json:"case"`
	Name   string    `json:"name"`
	Series []*series `json:"systems"`
	better direction
}

// series is one system's values, one for each round.
type series struct {
	System string    `json:"system"`
	Values []float64 `json:"values"`
}

func (r *results) add(benchCase, name string, better direction, system string, value float64) {
	i := slices.IndexFunc(r.Figures, func(f *figure) bool { return f.Case == benchCase && f.Name == name })
	if i < 0 {
		i = len(r.Figures)
		r.Figures = append(r.Figures, &figure{Case: benchCase, Name: name, better: better})
	}
	f := r.Figures[i]
	i = slices.IndexFunc(f.Series, func(s *series) bool { return s.System == system })
	if i < 0 {
		i = len(f.Series)
		f.Series = append(f.Series, &series{System: system})
	}
	f.Series[i].Values = append(f.Series[i].Values, value)
}

func (s *series) median() float64 {
	v := slices.Sorted(slices.Values(s.Values))
	return (v[(len(v)-1)/2] + v[len(v)/2]) / 2
}

func (s *series) String() string {
	if len(s.Values) == 1 {
		return short(s.Values[0])
	}
	return fmt.Sprintf("%s (%s–%s)", short(s.median()), short(slices.Min(s.Values)), short(slices.Max(s.Values)))
}

func short(x float64) string {
	switch {
	case x >= 999_500:
		return fmt.Sprintf("%.3gM", x/1e6)
	case x >= 9_995:
		return fmt.Sprintf("%.3gk", x/1e3)
	case x >= 100:
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%.3g", x)
}

// best is the series with the best median among those of some stores, or nil.
func (f *figure) best(stores ...string) (best *series) {
	for _, s := range f.Series {
		name, _, _ := strings.Cut(s.System, " ")
		if slices.Contains(stores, name) && (best == nil || s.median() > best.median() == (f.better == higher)) {
			best = s
		}
	}
	return best
}

// ratio is the ratio of two medians, and the least and the most that any two runs give.
func ratio(a, b *series) string {
	if b.median() == 0 {
		return "none"
	}
	return fmt.Sprintf("%.2f (%.2f–%.2f)", a.median()/b.median(), slices.Min(a.Values)/slices.Max(b.Values), slices.Max(a.Values)/slices.Min(b.Values))
}

// pairedRatio is the geometric mean of the rounds' ratios, and the range of two standard errors around it.
func pairedRatio(a, b *series) string {
	var sum, squares, n float64
	for i := range min(len(a.Values), len(b.Values)) {
		x := math.Log(a.Values[i] / b.Values[i])
		sum += x
		squares += x * x
		n++
	}
	mean := sum / n
	margin := 2 * math.Sqrt(max(squares/n-mean*mean, 0)/max(n-1, 1))
	return fmt.Sprintf("%.2f (%.2f–%.2f)", math.Exp(mean), math.Exp(mean-margin), math.Exp(mean+margin))
}

// String has a table for each case, with the median and the range of each figure.
func (r *results) String() string {
	var b strings.Builder
	var names []string
	for _, f := range r.Figures {
		if !slices.Contains(names, f.Case) {
			names = append(names, f.Case)
			r.table(&b, f.Case, f.Series)
		}
	}
	return b.String()
}

func (r *results) table(b *strings.Builder, benchCase string, columns []*series) {
	w := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	head := []string{benchCase}
	for _, s := range columns {
		head = append(head, s.System)
	}
	_, _ = fmt.Fprintln(w, strings.Join(head, "\t")+"\t")
	for _, f := range r.Figures {
		if f.Case != benchCase {
			continue
		}
		row := make([]string, len(head))
		row[0] = "  " + f.Name
		for _, s := range f.Series {
			if i := slices.Index(head[1:], s.System); i >= 0 {
				row[i+1] = s.String()
			}
		}
		if r.Paired && f.better != neither && len(f.Series) > 1 {
			_, _ = fmt.Fprintln(w, strings.Join(row, "\t")+"\t")
			row = []string{"    the first's ratio to it"}
			for _, s := range f.Series {
				row = append(row, pairedRatio(f.Series[0], s))
			}
		} else if ours := f.best("instep"); ours != nil && f.better != neither {
			if peer := f.best("etcd", "dragonboat"); peer != nil {
				row = append(row, "instep/better peer "+ratio(ours, peer))
			}
			if floor := f.best("floor"); floor != nil {
				row = append(row, "instep/floor "+ratio(ours, floor))
			}
		}
		_, _ = fmt.Fprintln(w, strings.Join(row, "\t")+"\t")
	}
	_ = w.Flush()
}

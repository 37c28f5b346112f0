package wal

import (
	"cmp"
	"slices"
)

// span is the bytes of a segment between two offsets.
type span struct{ from, to int64 }

// pages is the whole pages that the span touches.
func (s span) pages() span { return span{s.from &^ (pageSize - 1), toPageEnd(s.to)} }

// joined puts spans in order, and makes one of those that touch.
func joined(spans []span) (all []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		if last := len(all) - 1; last >= 0 && s.from <= all[last].to {
			all[last].to = max(all[last].to, s.to)
		} else {
			all = append(all, s)
		}
	}
	return all
}

// common gives the bytes that are in both lists, each of which is joined.
func common(these, those []span) (both []span) {
	for _, a := range these {
		for _, b := range those {
			if s := (span{max(a.from, b.from), min(a.to, b.to)}); s.from < s.to {
				both = append(both, s)
			}
		}
	}
	return both
}

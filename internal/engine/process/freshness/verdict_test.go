package freshness

import (
	"maps"
	"testing"
)

// eachHearing gives every way in which some hosts are silent, or give one of some answers.
func eachHearing[Answer any](hosts int, kinds []Answer, try func(map[int]Answer)) {
	if hosts == 0 {
		try(map[int]Answer{})
		return
	}
	eachHearing(hosts-1, kinds, func(said map[int]Answer) {
		try(said)
		for _, kind := range kinds {
			more := maps.Clone(said)
			more[hosts-1] = kind
			try(more)
		}
	})
}

func countOf[Answer any](said map[int]Answer, holds func(Answer) bool) (count int) {
	for _, answer := range said {
		if holds(answer) {
			count++
		}
	}
	return count
}

// Hosts 0 and 1 are a lone node's referees, and 2 and 3 may have been.
func TestEveryVerdictOnALoneLog(t *testing.T) {
	kinds := []testimony{{}, {booted: true}, {knows: true}, {knows: true, booted: true}, {knows: true, refutes: true}}
	for flags := range 8 {
		eachHearing(4, kinds, func(said map[int]testimony) {
			e := evidence{panels: [][]int{{0}, {1}}, others: []int{2, 3}, said: said, hasWitness: flags&1 != 0, wasHeard: flags&2 != 0, needsNobody: flags&4 != 0}
			isRefuted := countOf(said, func(t testimony) bool { return t.refutes }) > 0
			isKnown := countOf(said, func(t testimony) bool { return t.knows }) > 0
			hasAllEvidence := said[0].knows && said[1].knows || len(said) == 4 && isKnown
			switch v := e.verdict(); {
			case isRefuted != (v == lost):
				t.Fatalf("proof did not decide %+v", e)
			case v == undecided && (hasAllEvidence || e.needsNobody):
				t.Fatalf("it waits in vain: %+v", e)
			case v != intact || e.needsNobody:
			case countIn([]int{0, 1}, said) == 0, !e.hasWitness && (countIn([]int{0, 1}, said) < 2 || e.wasHeard && !hasAllEvidence):
				t.Fatalf("a silent host may know better: %+v", e)
			}
		})
	}
}

func TestEveryVerdictOnASeal(t *testing.T) {
	idle := []int{7}
	for spared := range 3 {
		eachHearing(4, []ballot{{}, {idle: idle}, {vouches: true}, {vouches: true, idle: idle}, {refutes: true}}, func(said map[int]ballot) {
			e := sealEvidence{groups: idle, panels: [][]int{{0, 1, 2, 3}}, said: said, spared: spared}
			ayes := countOf(said, func(b ballot) bool { return b.vouches })
			isRefuted := countOf(said, func(b ballot) bool { return b.refutes }) > 0
			serves := countOf(said, func(b ballot) bool { return b.idle == nil }) > 0
			if v := e.verdict(); (v == intact) != (ayes >= 3 && !isRefuted) || (v == lost) != (len(said) >= 3 && (isRefuted || len(said)-ayes >= 2)) {
				t.Fatalf("verdict %d on %+v", v, e)
			} else if e.isNeedless() != (1+len(said) >= 5-spared || serves && len(said) >= 3) {
				t.Fatalf("needless is %v for %+v", e.isNeedless(), e)
			}
		})
	}
}

package evidence

import (
	"maps"
	"slices"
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
	kinds := []Testimony{{}, {Booted: true}, {Knows: true}, {Knows: true, Booted: true}, {Knows: true, Contests: true}, {Knows: true, Refutes: true}}
	for flags := range 8 {
		eachHearing(4, kinds, func(said map[int]Testimony) {
			e := Log{Panels: [][]int{{0}, {1}}, Others: []int{2, 3}, Said: said, HasWitness: flags&1 != 0, WasHeard: flags&2 != 0, NeedsNobody: flags&4 != 0, IsNoted: true}
			isRefuted := countOf(said, func(t Testimony) bool { return t.Refutes }) > 0
			isKnown := countOf(said, func(t Testimony) bool { return t.Knows }) > 0
			hasAllEvidence := said[0].Knows && said[1].Knows || len(said) == 4 && isKnown
			switch v := e.Verdict(); {
			case isRefuted != (v == Lost):
				t.Fatalf("proof did not decide %+v", e)
			case v == Undecided && (hasAllEvidence || e.NeedsNobody):
				t.Fatalf("it waits in vain: %+v", e)
			case v != Intact || e.NeedsNobody:
			case Count([]int{0, 1}, said) == 1 && (said[0].Contests || said[1].Contests || e.WasHeard && !said[0].Knows && !said[1].Knows):
				t.Fatalf("the silent referee may have heard from another computer: %+v", e)
			case Count([]int{0, 1}, said) == 0, !e.HasWitness && (Count([]int{0, 1}, said) < 2 || e.WasHeard && !hasAllEvidence):
				t.Fatalf("a silent host may know better: %+v", e)
			}
		})
	}
}

func TestEveryVerdictOnASeal(t *testing.T) {
	idle := []int{7}
	for spared := range 3 {
		eachHearing(4, []Ballot{{}, {Idle: idle}, {Vouches: true}, {Vouches: true, Idle: idle}, {Refutes: true}}, func(said map[int]Ballot) {
			e := Seal{Groups: idle, Panels: [][]int{{0, 1, 2, 3}}, Said: said, Spared: spared}
			ayes := countOf(said, func(b Ballot) bool { return b.Vouches })
			isRefuted := countOf(said, func(b Ballot) bool { return b.Refutes }) > 0
			serves := countOf(said, func(b Ballot) bool { return b.Idle == nil }) > 0
			if v := e.Verdict(); (v == Intact) != (ayes >= 3 && !isRefuted) || (v == Lost) != (len(said) >= 3 && (isRefuted || len(said)-ayes >= 2)) {
				t.Fatalf("verdict %d on %+v", v, e)
			} else if e.IsNeedless() != (1+len(said) >= 5-spared || serves && len(said) >= 3) {
				t.Fatalf("needless is %v for %+v", e.IsNeedless(), e)
			}
		})
	}
}

// Each letter is a referee that has booted, that waits itself, or that is down.
func TestWhichAnswersAreEnough(t *testing.T) {
	for referees, want := range map[string]bool{
		"": true, "w": true, "d": false, "bw": true, "bd": false,
		"wwww": true, "bbbd": true, "bbdd": false, "bbwd": false,
	} {
		var panel []int
		answers := map[int]Testimony{}
		for id, state := range referees {
			panel = append(panel, id)
			if state != 'd' {
				answers[id] = Testimony{Booted: state == 'b'}
			}
		}
		if isEnough(panel, answers) != want {
			t.Errorf("%q is enough: %v", referees, !want)
		}
	}
}

// Each set of referees that lets outputs leave has one in common with each that clears a log, with a witness or without.
func TestNoVerdictMissesAllWhoHaveHeard(t *testing.T) {
	for size := 1; size <= 6; size++ {
		panels := [][]int{[]int{0, 1, 2, 3, 4, 5}[:size]}
		eachHearing(size, []Testimony{{Knows: true, Booted: true}}, func(rebooted map[int]Testimony) {
			if (Log{Panels: panels, Said: rebooted, WasHeard: true, IsNoted: true}).Verdict() != Intact {
				return
			}
			eachHearing(size, []Testimony{{Knows: true}}, func(others map[int]Testimony) {
				isApart := !slices.ContainsFunc(panels[0], func(referee int) bool { return rebooted[referee].Knows && others[referee].Knows })
				if isApart && (IsHeard(panels, others) || (Log{Panels: panels, Said: others, HasWitness: true}).Verdict() == Intact) {
					t.Fatalf("%v and %v are both enough", rebooted, others)
				}
			})
		})
	}
}

func TestAStartIsKnownToOneMoreVoucherThanCanGoBack(t *testing.T) {
	for referees := 3; referees <= 8; referees++ {
		for oldDisks := range referees/2 + 1 {
			if shared := ToLink(referees, oldDisks) + Quorum(referees) - referees; shared < max(oldDisks, 1) {
				t.Errorf("with %d referees and %d old disks, they share %d", referees, oldDisks, shared)
			}
		}
	}
}

// Hosts 0 and 1 have become a lone node's referees, and 2 has been one.
func TestAFirstDiskWaitsForItsFormerReferees(t *testing.T) {
	e := Log{Panels: [][]int{{0}, {1}}, Others: []int{2}, Said: map[int]Testimony{0: {Booted: true}, 1: {Booted: true}}, IsNoted: true}
	if e.Verdict() != Undecided {
		t.Error("it does not wait for the only host that could know better")
	}
	if e.Said[2] = (Testimony{Booted: true}); e.Verdict() != Intact {
		t.Error("a host that nobody has heard of does not start")
	}
}

func TestADisksOwnPromiseNeedsARefereeThatHasItToo(t *testing.T) {
	eachHearing(2, []Testimony{{Knows: true}, {Knows: true, Disputes: true}}, func(said map[int]Testimony) {
		e := Log{Panels: [][]int{{0}, {1}}, Said: said, IsNoted: true, WasHeard: true, IsPromised: true}
		if want := len(said) == 2 || len(said) == 1 && !said[0].Disputes && !said[1].Disputes; (e.Verdict() == Intact) != want {
			t.Errorf("intact is %v for %+v", !want, said)
		}
	})
}

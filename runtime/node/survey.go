package node

import (
	"slices"

	"instep/internal/engine/disk/record"
)

// survey decides whether a process may sleep that goes round a loop of labels and
// changes nothing. Some other choice at one of those labels may have an effect.
// A step that moves the label cannot be taken back, so each visit to a label goes
// on from the choices of the visit before. The process sleeps once it has tried
// every choice at every label that it can still reach.
type survey struct {
	labels  []surveyed // by step
	reached []int      // scratch for complete
}

// surveyed is what a survey knows of one label.
type surveyed struct {
	// The choices to try next: a branch of Role.Branches, and the choice points inside it.
	branch int
	points []point

	exhausted  bool  // every choice has been tried
	successors []int // the labels to which those choices led
}

// begin forgets the last survey.
func (s *survey) begin(steps int) {
	if s.labels == nil {
		s.labels = make([]surveyed, steps)
	}
	for i := range s.labels {
		l := &s.labels[i]
		*l = surveyed{points: l.points[:0], successors: l.successors[:0]}
	}
}

// complete reports whether every label that can be reached from one is exhausted.
func (s *survey) complete(from int) bool {
	s.reached = append(s.reached[:0], from)
	for i := 0; i < len(s.reached); i++ {
		l := &s.labels[s.reached[i]]
		if !l.exhausted {
			return false
		}
		for _, next := range l.successors {
			if !slices.Contains(s.reached, next) {
				s.reached = append(s.reached, next)
			}
		}
	}
	return true
}

// nextBranch moves on to the first choices of the next of count branches.
func (l *surveyed) nextBranch(count int) {
	l.points = l.points[:0]
	l.branch = (l.branch + 1) % count
	l.exhausted = l.exhausted || l.branch == 0
}

// surveyStep is try for a process that is under survey.
func (n *Node) surveyStep(i int, p *process) bool {
	tx := &n.tx
	l := &p.survey.labels[p.label]
	count := 1
	if p.branches != nil {
		count = p.branches.count
	}
	// The first try may begin in the middle of a branch, so that branch is tried twice.
	for range count + 1 {
		tx.chosen = record.NoBranch
		if p.branches != nil {
			tx.chosen = l.branch
		}
		tx.points = append(tx.points[:0], l.points...)
		if !n.attempt(i, p) {
			l.nextBranch(count)
			continue
		}
		if p.idle == 0 || p.label == Done {
			return true
		}
		if tx.advance(0) {
			l.points = append(l.points[:0], tx.points...)
		} else {
			l.nextBranch(count)
		}
		if !slices.Contains(l.successors, p.label) {
			l.successors = append(l.successors, p.label)
		}
		p.asleep = p.survey.complete(p.label)
		return true
	}
	p.asleep = true
	p.vars |= n.role.Reads[p.label]
	return false
}

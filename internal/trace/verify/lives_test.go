package verify

import (
	"errors"
	"testing"

	"instep/internal/selftest/known"
)

// restarted gives nodes that keep nothing, and have restarted so many times.
func restarted(counts ...int64) (nodes []*node) {
	for index, count := range counts {
		n := &node{}
		n.model, n.index, n.restarts = &model{}, index, count
		nodes = append(nodes, n)
	}
	return nodes
}

// Node 0 was revived, broke an invariant beside node 1, and stopped. Then node 1 is the first to start again.
func TestALaterRestartLeavesARevivalsFailure(t *testing.T) {
	nodes := restarted(1, 1)
	nodes[0].hasQuit = true
	gap := &Gap{}
	nodes[0].gaps = []*Gap{gap}
	g := &group{}
	g.lives, g.doubt = lives{0, 0}, &doubt{broken: &broken{}, mover: nodes[0], failure: &Failure{}, gap: gap, isOutlived: true}
	var wrong error
	if g.followLives(nodes) && len(nodes[0].gaps) == 0 {
		wrong = errors.New("the breach is neither a failure nor a gap")
	}
	known.Issue(t, "a-later-restart-erases-a-revivals-failure", wrong)
}

// Node 2 was not started in the second run, which has ended. Node 0 is the first of the third.
func TestANodeThatSitsOutARunDoesNotJoinTwoOthers(t *testing.T) {
	second := restarted(1, 1, 0)
	for _, n := range second {
		n.hasQuit = true
	}
	g := &group{}
	g.lives = lives{0, 0, 0}
	g.followLives(second)
	third := restarted(2, 1, 0)
	third[1].hasQuit, third[2].hasQuit = true, true
	g.followLives(third)
	var wrong error
	if g.lives.isReborn(third[1]) {
		wrong = errors.New("node 1's state of the second run counts as of the third")
	}
	known.Issue(t, "a-node-that-sits-out-a-run-fails-the-next", wrong)
}

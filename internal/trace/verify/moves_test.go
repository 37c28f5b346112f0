package verify

import (
	"encoding/json"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
)

func TestAForkGoesOnFromTheMarkOfItsNearestAncestor(t *testing.T) {
	nodes := []record.NodeID{{Group: 0}, {Group: 1}}
	recording := feed.Recording{Hosts: []feed.Host{
		{Nodes: nodes, Vacant: []int{1}},
		{Nodes: nodes, Vacant: []int{0, 1}, Ancestors: []int{0}},
		{Nodes: nodes, Vacant: []int{0}, Ancestors: []int{1, 0}},
	}}
	parse := func(clocks ...uint64) *marks {
		old := marks{Version: marksVersion}
		for _, clock := range clocks {
			old.Hosts = append(old.Hosts, &mark{Clock: clock, Nodes: make([]nodeMark, len(nodes))})
		}
		text, _ := json.Marshal(old) // its types cannot fail
		return parseMarks(text, &recording, new(Options))
	}
	for _, clocks := range [][]uint64{{7}, {9, 8}, {9, 8, 10}} {
		if m := parse(clocks...); m.isAhead || m.Hosts[1] != nil || m.Hosts[2] == nil || m.Hosts[2].Clock != clocks[len(clocks)-1] {
			t.Errorf("marks at %v give %+v", clocks, m)
		}
	}
	if recording.Hosts = recording.Hosts[:2]; !parse(9, 8, 10).isAhead {
		t.Error("a check that has missed a move would drop the fork's mark")
	}
}

func TestAnEmptyLogDoesNotTakeBackWhatAnEarlierLifeSent(t *testing.T) {
	h := &host{prior: &mark{Bookmark: feed.Bookmark{Places: feed.History{{Clock: 100}}}}}
	for past, want := range map[uint64]bool{99: false, 100: true} {
		n := &node{host: h}
		n.past = past
		if got := n.hasSentBefore(transit{}, 0); got != want {
			t.Errorf("after a part that ended at %d: %t", past, got)
		}
	}
}

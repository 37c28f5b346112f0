package cluster

import (
	"strings"
	"testing"
)

func TestTheHintForANodeThatIsLeftOutNamesItsOwnMachine(t *testing.T) {
	group := []Node{
		{Host: 2, Machine: "m3", DataDir: "/home/operator/D/host-2", leaderless: true, term: runTerms + 7*eraTerms},
		{Role: RoleLeader, Serving: true, term: 2*runTerms + 9*eraTerms},
	}
	compare(group)
	if hint := group[0].Problem; !strings.Contains(hint, "deleting host-2 from the cluster's folder on m3,") {
		t.Error(hint)
	}
}

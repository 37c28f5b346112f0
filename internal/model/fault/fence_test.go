package fault_test

import (
	"testing"

	"instep/internal/model/fault"
)

func TestAFenceSeesWhatWasPublishedSinceItsRequestsWereSent(t *testing.T) {
	const seesNode2 = `2 \in seen'[1] /\ 2 \notin seen[1]`
	can := []string{
		seesNode2 + ` /\ value[2] = 1`,
		seesNode2 + ` /\ value[2] = 2`,
		seesNode2 + ` /\ value[2] = 0`,
		`clients[1].requests # {} /\ clients'[1].requests = {} /\ value[1] = 1 /\ value[2] = 1 /\ seen'[1] = {}`,
		`late[1] /\ seen[1] = {1}`,
	}
	cannot := []string{
		`2 \in seen[1] /\ late[1]`,
		seesNode2 + ` /\ count[2] = 0`,
		`seen[1] # {} /\ value[1] = 0`,
		`clients[1].requests = {} /\ FenceOf(clients[1]).earlier # {}`,
	}
	for _, mode := range []fault.Mode{fault.Unsplit, fault.Split} {
		expect(t, open(t, "testdata/fence.tla", "CONSTANTS MaxKills = 1"), mode, can, cannot)
	}
}

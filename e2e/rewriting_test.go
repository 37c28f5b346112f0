package e2e

import "testing"

// Eight rules, each an EXCEPT on the result of the last, take more work than the rewriting of a step may.
func TestALongChainOfUpdatesGivesTheDesignsAnswer(t *testing.T) {
	t.Parallel()
	type account struct{ Balance, Fees, Points int }
	c := up(t, design(t, "testdata/bill"))
	bank := c.client(0, 0)
	ask[account](t, bank, map[string]int{"id": 1, "amount": -56})
	if got := ask[account](t, bank, map[string]int{"id": 1, "amount": 1699}); got.Balance != 1612 {
		t.Errorf("the account is %+v, and the design gives a balance of 1612", got)
	}
	c.verify()
}

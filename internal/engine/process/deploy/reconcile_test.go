package deploy

import (
	"fmt"
	"testing"
)

func TestReplacementsThatMissedEachOtherAreMerged(t *testing.T) {
	plan := Plan{Groups: 2, Replicas: 3, Port: 7000}
	for m := range 6 {
		plan.Machines = append(plan.Machines, Machine{Name: fmt.Sprint("m", m), Address: fmt.Sprint("127.0.0.", 1+m)})
	}
	c, err := Place(plan)
	if err != nil {
		t.Fatal(err)
	}
	one, _ := c.Replace("m1", "127.0.0.21")
	other, _ := c.Replace("m4", "127.0.0.24")
	if err := c.Reconcile([]Roster{one.Roster(), other.Roster()}, nil); err != nil || c.Departures() != 2 {
		t.Fatal(err, c.Hosts)
	}
	for _, side := range []*Cluster{one, other} {
		if next, err := side.With(c.Roster()); err != nil || !c.Shares(next.Roster()) || c.Shares(side.Roster()) {
			t.Errorf("a side does not come to the merged roster: %v", err)
		}
	}
}

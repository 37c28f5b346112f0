package audit

import (
	"fmt"
	"testing"
)

// Every group serves without any one zone, and its leader returns to the preferred one.
func TestZones(t *testing.T) {
	onlyLong(t)
	const preferred = "c"
	zones := []string{"a", "a", "a", "b", "b", "c", "c"} // The first five would give one zone a majority.
	r := newTrial(planInZones(t, binary, zones, design, true, fmt.Sprintf("prefer_zone = %q", preferred)))
	awaitLeadersAtHome := func() {
		took := r.eventually(func() string {
			for g := range r.groups {
				if n := r.leader(g); !r.status()[n.ID].Serving || zones[n.Host] != preferred {
					return fmt.Sprintf("group %d has no leader in zone %s", g, preferred)
				}
			}
			return ""
		})
		t.Logf("all leaders were in their zone after %v", took)
	}
	lose := func(lost string) fault {
		return fault{"zone " + lost + " is lost", func(r *trial) {
			hosts := map[bool][]int{} // by whether they are lost
			for h, zone := range zones {
				hosts[zone == lost] = append(hosts[zone == lost], h)
			}
			r.kill(hosts[true]...)
			for r.group = range r.groups {
				r.mustServe(hosts[false])
			}
			r.h = r.all()
			r.mend(r.name)
			awaitLeadersAtHome()
		}}
	}
	awaitLeadersAtHome()
	r.inflictAll([]fault{lose("a"), lose("b"), lose("c")}, 1)
	r.conclude()
}

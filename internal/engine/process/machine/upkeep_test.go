package machine

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

func TestAHungPeerCountsAsUnlinked(t *testing.T) {
	plan := deploy.Plan{Groups: 1, Replicas: 3, Port: deploy.DefaultPort}
	for m := range 3 {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: fmt.Sprint("127.0.0.", m+1)})
	}
	c, err := deploy.Place(plan)
	if err != nil {
		t.Fatal(err)
	}
	for host, state := range []admin.State{"", "", admin.Hung} {
		web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(admin.Report{Host: host, State: state, Connected: c.Peers(host)})
		}))
		defer web.Close()
		c.Hosts[host].Admin = web.Listener.Addr().String()
	}
	if got := (Machine{c}).unlinkedFrom(t.Context(), "m0"); !maps.Equal(got, map[string]bool{"m2": true}) {
		t.Error(got)
	}
}

package serve

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"instep/internal/engine/network/hints"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// running is the health of a host with the nodes 4 and 9, whose loop has just turned.
func running() *health {
	h := newHealth([]deploy.Node{{ID: 4}, {ID: 9}})
	h.phase = ""
	h.since = h.since.Add(time.Hour) // so that a slow test is no stuck loop
	h.ledAt = []time.Time{h.since, h.since}
	return h
}

func TestWhatAHostSaysOfItself(t *testing.T) {
	all := hints.Ailments{All: true}
	for name, c := range map[string]struct {
		befall   func(*health)
		state    admin.State
		ailments hints.Ailments
		healthz  int
	}{
		"nothing":      {func(*health) {}, "", hints.Ailments{}, http.StatusOK},
		"a recovery":   {func(h *health) { h.enter(admin.Starting, "") }, admin.Starting, all, http.StatusOK},
		"a stuck loop": {func(h *health) { h.since = time.Now().Add(-hungAfter) }, admin.Hung, all, http.StatusServiceUnavailable},
		"a stuck disk": {func(h *health) { h.flushWait = hungAfter }, admin.Hung, all, http.StatusServiceUnavailable},
		"a failed step": {func(h *health) { h.fail(9) }, "",
			hints.Ailments{Nodes: []hints.Ailment{{Node: 9, Condition: hints.Failed}}}, http.StatusOK},
		"a long election": {func(h *health) { h.ledAt[0] = h.since.Add(-leaderlessAfter) }, "",
			hints.Ailments{Nodes: []hints.Ailment{{Node: 4, Condition: hints.Leaderless}}}, http.StatusOK},
	} {
		h := running()
		c.befall(h)
		answer := httptest.NewRecorder()
		(&server{health: h}).withProbes(http.NotFoundHandler()).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, admin.HealthPath, nil))
		if state, _ := h.state(hungAfter); state != c.state || !reflect.DeepEqual(h.ailments(), c.ailments) || answer.Code != c.healthz {
			t.Errorf("after %s: state %q, ailments %+v, and the probe gives %d", name, state, h.ailments(), answer.Code)
		}
	}
}

func TestOnlyTheProbesPassTheGuard(t *testing.T) {
	guard := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	handler := (&server{health: running()}).withProbes(guard)
	for _, request := range [][2]string{{http.MethodPost, admin.HealthPath}, {http.MethodGet, admin.HealthPath + "/more"}, {http.MethodGet, "/"}} {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, httptest.NewRequest(request[0], request[1], nil))
		if answer.Code != http.StatusUnauthorized {
			t.Errorf("%v gives %d", request, answer.Code)
		}
	}
}

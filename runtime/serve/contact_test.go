package serve

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/selftest/nametest"
)

// contactByName is that of a host whose peers have a name, and agree with all that it offers.
func contactByName(t *testing.T) *contact {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 3, Port: 7000, Password: "word", Machines: []deploy.Machine{
		{Name: "a", Address: "a.test"}, {Name: "b", Address: "b.test"}, {Name: "c", Address: "c.test"}}})
	if err != nil {
		t.Fatal(err)
	}
	peers := httptest.NewServer(admin.Guard(c, 1<<20, nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) })))
	t.Cleanup(peers.Close)
	_, port, _ := net.SplitHostPort(peers.Listener.Addr().String())
	c.Hosts[1].Admin, c.Hosts[2].Admin = net.JoinHostPort("b.test.", port), net.JoinHostPort("c.test.", port)
	c.Dir = t.TempDir()
	if err := c.Save(); err != nil {
		t.Fatal(err)
	}
	m, err := machine.Open(c.Dir)
	if err != nil {
		t.Fatal(err)
	}
	return newContact(newComparison(m, 0, nil, slog.New(slog.DiscardHandler)), true)
}

// awaitTouch samples links that are well, with no login, until the passwords are current.
func awaitTouch(t *testing.T, touch *contact) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		touch.sample(touch.comparison.machine.Cluster, func(int) bool { return true })
		touch.mu.Lock()
		isCurrent := time.Until(touch.until) > touchLapse/2
		touch.mu.Unlock()
		if isCurrent {
			return
		}
	}
	t.Fatal("the host has not compared its passwords")
}

func TestALoginNeedsNoNameServerWhileTheLinksHold(t *testing.T) {
	var fails atomic.Bool
	nametest.Serve(t, func() netip.Addr {
		if fails.Load() {
			return netip.Addr{}
		}
		return netip.MustParseAddr("127.0.0.1")
	})
	touch := contactByName(t)
	awaitTouch(t, touch)
	if fails.Store(true); !touch.review() {
		t.Error("the first login was refused")
	}
}

func TestASlowNameServerOnlyDelaysLogins(t *testing.T) {
	nametest.Serve(t, func() netip.Addr {
		time.Sleep(admin.AskTimeout + touchLapse + 200*time.Millisecond)
		return netip.MustParseAddr("127.0.0.1")
	})
	touch := contactByName(t)
	touch.sample(touch.comparison.machine.Cluster, func(int) bool { return true })
	if _, waitEnds := touch.join(); time.Until(waitEnds) > touchLapse*3/4 {
		t.Errorf("a login would hold the loop for %v, and cost the host its links", time.Until(waitEnds))
	}
	awaitTouch(t, touch)
}

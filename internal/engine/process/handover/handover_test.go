package handover_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/handover"
	"instep/internal/engine/process/placement"
	"instep/internal/selftest/porttest"
	"instep/runtime/schema"
)

const parent, heir = 0, 4

var witness = []byte("the witness")

// move is one of node 0, whose parent and peers are servers with the real handlers for files and for a release.
type move struct {
	*testing.T
	source, target *deploy.Cluster
	segment        []byte
	reclaims       bool

	mu     sync.Mutex
	calls  int
	breaks func(call, host int) (before, after bool) // whether a call fails before it is handled, or after
}

func (m *move) must(errs ...error) {
	m.Helper()
	if err := errors.Join(errs...); err != nil {
		m.Fatal(err)
	}
}

func packed(t *testing.T) *move {
	m := &move{T: t}
	port := porttest.Reserve(t)
	machine := func(i int) deploy.Machine {
		return deploy.Machine{Name: fmt.Sprint("m", i), Address: "127.0.0.1", Port: port + 5*i}
	}
	then := func(c *deploy.Cluster, err error) *deploy.Cluster { m.must(err); return c }
	c := then(deploy.Place(deploy.Plan{Groups: 1, Replicas: 3, Machines: []deploy.Machine{machine(0), machine(1), machine(2)}}))
	c = then(then(then(c.Join(machine(3))).Resize([]string{"m3"}, []string{"m0"})).Fork([]int{parent}, placement.Arriving))
	m.source, m.target = new(*c), new(*c)
	m.source.Dir, m.target.Dir = t.TempDir(), t.TempDir()
	m.must(os.Mkdir(c.WitnessDir(), 0o700), os.Mkdir(m.source.DataDir(parent), 0o700), os.Mkdir(m.target.DataDir(heir), 0o700))
	t.Cleanup(func() { m.must(os.RemoveAll(c.WitnessDir())) })
	var err error
	m.segment, _, err = (&record.Header{Version: record.Version, Number: 1, Schema: new(schema.Schema)}).Blocks()
	p := &handover.Parent{Cluster: m.source, ID: parent}
	m.must(err, os.WriteFile(filepath.Join(m.source.DataDir(parent), record.SegmentName(1)), m.segment, 0o600), p.Pack(m.source, witness))
	mux := http.NewServeMux()
	mux.Handle(mirror.FilesPath, mirror.FilesHandler(mirror.Files(m.source)))
	mux.HandleFunc(admin.RosterPath, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(c.Roster()) })
	mux.HandleFunc(admin.ReleasePath, func(w http.ResponseWriter, r *http.Request) {
		if given, err := p.Release(r.Context(), admin.Heir{Host: heir, Generation: 1}); err == nil {
			_ = json.NewEncoder(w).Encode(given)
		}
	})
	for host := range 3 {
		m.serve(host, mux)
	}
	return m
}

func (m *move) serve(host int, mux *http.ServeMux) {
	listener, err := net.Listen("tcp", m.source.Hosts[host].Admin)
	m.must(err)
	server := &http.Server{Handler: admin.Guard(m.source, 1<<20, nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.calls++
		before, after := m.breaks(m.calls, host)
		if !before && r.URL.Path == admin.StatusPath {
			_ = json.NewEncoder(w).Encode(admin.Report{Host: host})
		} else if !before {
			mux.ServeHTTP(w, r)
		}
		if before || after {
			panic(http.ErrAbortHandler)
		}
	}))}
	go func() { _ = server.Serve(listener) }()
	m.Cleanup(func() { m.must(server.Close()) })
}

// arrive makes one attempt with an empty memory, and gives what that then has.
func (m *move) arrive(breaks func(call, host int) (before, after bool)) (hasWitness bool, _ error) {
	m.mu.Lock()
	m.calls, m.breaks = 0, breaks
	m.mu.Unlock()
	memory := make([]byte, len(witness))
	err := handover.Arrive(m.Context(), m.target, heir, memory, handover.Terms{SaysServing: true, Reclaims: m.reclaims})
	return bytes.Equal(memory, witness), err
}

func never(int, int) (before, after bool) { return false, false }

func (m *move) hasData() bool {
	content, _ := os.ReadFile(filepath.Join(m.target.DataDir(heir), record.SegmentName(1)))
	return bytes.Equal(content, m.segment)
}

func TestAnArrivalOutlastsTheFailureOfAnyCall(t *testing.T) {
	for failing, isLast := 2, false; !isLast; failing++ {
		t.Run(fmt.Sprint(failing), func(t *testing.T) {
			m := packed(t)
			first, err := m.arrive(func(call, _ int) (bool, bool) { return 2*call == failing, 2*call+1 == failing })
			m.mu.Lock()
			isLast = 2*m.calls+1 < failing
			m.mu.Unlock()
			if m.hasData() != (err == nil) || isLast && !first {
				t.Fatalf("the attempt gave %v, and the witness: %v", err, first)
			}
			if second, err := m.arrive(never); err != nil || !m.hasData() || first && second {
				t.Fatalf("the next attempt gave %v, and the witness: %v", err, second)
			}
		})
	}
}

func TestNothingIsCopiedUntilEveryPeerHasConfirmed(t *testing.T) {
	m := packed(t)
	_, err := m.arrive(func(_, host int) (bool, bool) {
		if host == parent {
			t.Error("the parent was asked")
		}
		return host == 2, false
	})
	if err == nil {
		t.Fatal("the heir may boot")
	}
}

func TestAnHeirThatHasLostItsDiskGetsNothingAgain(t *testing.T) {
	m := packed(t)
	_, err := m.arrive(never)
	m.must(err)
	if _, err := m.arrive(func(int, int) (bool, bool) { return true, false }); err != nil {
		t.Fatalf("a later start needs others: %v", err)
	}
	m.must(os.RemoveAll(m.target.DataDir(heir)), os.Mkdir(m.target.DataDir(heir), 0o700))
	if hasWitness, err := m.arrive(never); err != nil || hasWitness || m.hasData() {
		t.Fatalf("it gave %v, and the witness: %v", err, hasWitness)
	}
}

func TestAParcelSaysWhichOfItsNodesHaveGoneBack(t *testing.T) {
	m := packed(t)
	note := func(dir string, node int) string { return filepath.Join(dir, handover.WentBackFile(node)) }
	from, to := m.source.DataDir(parent), m.target.DataDir(heir)
	m.must(os.WriteFile(note(from, 0), nil, 0o600), os.WriteFile(note(from, 1), nil, 0o600))
	m.must(os.RemoveAll(filepath.Join(from, "parcels")), (&handover.Parent{Cluster: m.source, ID: parent}).Pack(m.source, witness))
	_, err := m.arrive(never)
	m.must(err)
	for node, isMoved := range []bool{true, false} {
		if _, missing := os.Stat(note(to, node)); (missing == nil) != isMoved {
			t.Errorf("the note of node %d gives %v", node, missing)
		}
	}
}

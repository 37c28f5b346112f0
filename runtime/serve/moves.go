package serve

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/host"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness"
	"instep/internal/engine/process/handover"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
	"instep/runtime/node"
	"instep/runtime/schema"
)

// This file is a host's part in joins and moves. Package handover has the steps of a move.

// arriveEvery is the pause between two attempts to arrive. It doubles up to a second.
const arriveEvery = 20 * time.Millisecond

var errClosed = errors.New("this host is closed, since its nodes have moved")

func (s *server) handleMoves(mux *http.ServeMux) {
	mux.Handle("POST "+admin.ReleasePath, endpoint(s.parent.Release))
	mux.Handle("POST "+admin.MobilityPath, endpoint(s.mobility))
	mux.Handle("POST "+admin.VotePath, endpoint(func(_ context.Context, b deploy.Ballot) (deploy.Vote, error) { return s.machine.Vote(b) }))
	mux.Handle("POST "+admin.ReclaimPath, endpoint(func(context.Context, bool) (bool, error) {
		s.reclaims.Store(true)
		return true, nil
	}))
}

func (s *server) mobility(ctx context.Context, scope admin.Scope) (m admin.Mobility, _ error) {
	from, _ := versions.Folder{Cluster: s.machine.Cluster}.UnderWay()
	if m.IsUpgrading = from != ""; m.IsUpgrading && scope == admin.AnyMove {
		return m, admin.ErrUpgrading
	}
	for _, n := range s.machine.NodesOn(s.config.Host) {
		if s.self().IsDistrusted(n.ID) { // its heir would not serve
			return admin.Mobility{}, fmt.Errorf("the disk of node %d has gone back; first run \"instep trust\"", n.ID)
		}
	}
	d := s.config.Design
	m.Rebuilds = !slices.ContainsFunc(d.Roles, func(r node.Role) bool { return !r.ReadsBoot }) && !slices.ContainsFunc(d.Schema.Roles, stopsIfBlank)
	return m, s.machine.RequireMovesKnown(ctx, s.machine.Hosts[s.config.Host].Machine)
}

// stopsIfBlank reports whether a role is of durable plain processes. They read Boot only to stop for good on an empty disk, and show that.
func stopsIfBlank(r schema.Role) bool {
	return slices.ContainsFunc(r.Vars, func(v schema.Var) bool { return v.Name == "diskLost" && v.Process == "" })
}

// welcome answers a machine that has a token.
func (s *server) welcome(_ context.Context, knock deploy.Knock) (sealed []byte, err error) {
	c := s.machine.Current()
	token, err := c.Admit(knock, time.Now())
	if err != nil {
		return nil, err
	}
	w := admin.Welcome{Host: s.config.Host}
	if w.ClusterFile, err = c.Text(); err == nil {
		w.Programs, err = versions.Sums(c.Dir)
	}
	text, _ := json.Marshal(w) // its types cannot fail
	return token.Seal(text), err
}

// pack follows a clean stop. It makes the parcels of the nodes that have moved away meanwhile.
func (s *server) pack(c *deploy.Cluster) error {
	if !s.parent.MustPack(c) {
		return nil
	}
	witness, err := s.witness()
	if err != nil {
		return err
	}
	s.config.Log.Info("packing nodes for their new hosts", "hosts", c.Heirs(s.config.Host))
	return s.parent.Pack(c, witness)
}

// packLate is for a start that finds nodes gone, and not packed. Their heirs will believe the log, so it must first pass
// all that it would have to for a boot with those nodes. No other goroutine may use the server yet.
func (s *server) packLate(ctx context.Context) error {
	c, id := s.config.Cluster, s.config.Host
	if !s.parent.MustPack(c) {
		return nil
	}
	before, err := c.BeforeFork(id)
	if err != nil {
		return err
	}
	old := &server{config: s.config, machine: machine.Machine{Cluster: before}, health: s.health, started: s.started, lock: s.lock, comparison: s.comparison, contact: s.contact,
		recalls: s.recalls, errands: s.errands, stopped: make(chan struct{}), parent: s.parent}
	old.config.Cluster, old.config.Accept = before, old.acceptLoss
	old.config.Needs = old.needs(s.config.Design.Schema)
	old.config.Needs.Waived = s.config.Needs.Waived
	defer old.close()
	if old.reliesOnDisk() { // it may then wait for its referees, and they for it
		if err := old.openAdmin(); err != nil {
			return err
		}
	}
	if err := old.requireHome(); err != nil {
		return err
	} else if err := old.compareLog(ctx, true); err != nil {
		return err
	} else if err := host.Examine(old.config); err != nil { // settling passes over an empty disk
		return err
	} else if err := old.settle(); err != nil {
		return err
	}
	s.config.Needs.Waived = old.config.Needs.Waived
	return s.pack(c)
}

// arrive returns once a fork has its nodes' data, and no other host can run them.
func (s *server) arrive(ctx context.Context) error {
	id := s.config.Host
	if !s.config.Cluster.Hosts[id].IsPending() {
		return nil
	}
	witness, err := s.witness()
	if err != nil {
		return err
	}
	attempts := make(chan error)
	s.untilClosed(func(ctx context.Context) {
		for pause := arriveEvery; ; pause = min(2*pause, time.Second) {
			terms := handover.Terms{SaysServing: s.config.Design.Declared.Status.Serving != "", Reclaims: s.reclaims.Swap(false)}
			err := handover.Arrive(ctx, s.machine.Current(), id, witness, terms)
			select {
			case attempts <- err:
			case <-ctx.Done():
			}
			if err == nil || machine.Sleep(ctx, pause) != nil {
				return
			}
		}
	})
	last := errors.New("it is fetching its nodes' data")
	s.health.enter(admin.Arriving, last.Error())
	defer s.health.enter(admin.Starting, "")
	for last != nil {
		select {
		case err := <-attempts:
			if err != nil && err.Error() != last.Error() {
				s.health.enter(admin.Arriving, err.Error())
				s.config.Log.Info("arriving", "reason", err)
			}
			last = err
		default:
			if err := s.pauseUnopened(ctx, arriveEvery); err != nil {
				return err
			}
		}
	}
	s.awaitKeepers()
	return s.reviewWitness()
}

// keeperPatience is how long a fork that has booted waits for its log to be copied, before it talks to its peers.
const keeperPatience = 3 * time.Second

// awaitKeepers gives the keepers time to find a fork, so that a power cut takes no record of a message that has been read.
func (s *server) awaitKeepers() {
	if s.config.Cluster.NoCopy {
		return
	}
	mayLink := s.config.MayLink
	asked := sync.OnceValue(time.Now)
	isOver := false
	s.config.MayLink = func() bool {
		isOver = isOver || s.source.Live() || time.Since(asked()) > keeperPatience
		return isOver && (mayLink == nil || mayLink())
	}
}

// mustRestartFor reports whether a later cluster file is one that the host cannot take as it is. That is so if nodes
// have left it, or if it has yet to boot, and its referees are others than those that it is asking.
func (s *server) mustRestartFor(c *deploy.Cluster) bool {
	id := s.config.Host
	return len(c.NodesOn(id)) != len(s.config.Cluster.NodesOn(id)) || s.host == nil && !s.self().HasRefereesOf(c)
}

// tellReferees has the host tell its positions to its referees under a cluster file, and to no others.
func (s *server) tellReferees(c *deploy.Cluster) {
	if !s.reliesOnDisk() {
		return
	} else if s.stopTelling != nil {
		s.stopTelling()
	}
	self := freshness.Host{Machine: machine.Machine{Cluster: c}, ID: s.config.Host}
	written := s.config.Receipt.Written()
	s.hearing.Follow(self)
	s.stopTelling = s.untilClosed(func(ctx context.Context) { self.Tell(ctx, written, &s.hearing) })
}

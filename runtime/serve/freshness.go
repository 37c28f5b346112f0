package serve

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/host"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness"
)

// This file says which rules of package freshness a design needs, and waits for their answers.

// The states of a host that waits for its referees.
const (
	founding  admin.State = "founding"
	unvouched admin.State = "unvouched"
)

func (s *server) self() freshness.Host { return freshness.Host{Machine: s.machine, ID: s.config.Host} }

// keepsAnything reports whether any of some nodes has a durable variable.
func (s *server) keepsAnything(nodes []deploy.Node) bool {
	return slices.ContainsFunc(nodes, func(n deploy.Node) bool { return isDurable(s.config.Design.Schema, n.Index) })
}

// reliesOnDisk reports whether an old disk would cost confirmed data. It does not if no node keeps anything,
// or if each arms its witness and can catch up from other machines.
func (s *server) reliesOnDisk() bool {
	c := s.config.Cluster
	id := s.config.Host
	catchesUp := !s.config.Needs.Latest && c.Hosts[id].Machine != "" && c.Replicas > 1
	return s.keepsAnything(c.NodesOn(id)) && !catchesUp
}

// handleFreshness makes the host a referee of others.
func (s *server) handleFreshness(mux *http.ServeMux) {
	s.referee.Host = s.self()
	mux.Handle("POST "+freshness.FoundingPath, endpoint(func(_ context.Context, asker freshness.Seat) (freshness.Founding, error) {
		return s.referee.Founding(asker, s.mayHaveMet(asker.Host))
	}))
	mux.Handle("POST "+freshness.KeepPath, s.keepPositions())
	mux.Handle("POST "+freshness.PositionPath, endpoint(s.referee.Position))
}

// mayHaveMet reports false only if the host's nodes have confirmed nothing after a link from another. Hosts that keep nothing name no lives.
func (s *server) mayHaveMet(other int) bool {
	m := s.machine
	return other < 0 || other >= len(m.Hosts) || !s.keepsAnything(m.NodesOn(s.config.Host)) || !s.keepsAnything(m.NodesOn(other)) || len(s.lives.Ended(other)) > 0
}

// keepPositions serves the streams of other hosts' positions. None outlives the server, or the secret that signed its request.
func (s *server) keepPositions() http.HandlerFunc {
	ctx, end := context.WithCancel(context.Background())
	var open sync.RWMutex // each stream holds it for reading
	s.closers = append(s.closers, open.Lock, end)
	return func(w http.ResponseWriter, r *http.Request) {
		var of freshness.Seat
		if err := json.NewDecoder(r.Body).Decode(&of); err != nil || !open.TryRLock() {
			http.Error(w, cmp.Or(err, errStopped).Error(), http.StatusConflict)
			return
		}
		defer open.RUnlock()
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer func() { _ = conn.Close() }()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n") // the first read fails too
		if err := s.referee.Keep(of, conn, func() bool { return admin.IsSigned(s.machine.Cluster, r) }); err != nil {
			s.config.Log.Warn("cannot keep another host's position", "of", of.Host, "reason", err)
		}
	}
}

// untilClosed runs a job in the background. Closing the server ends the job's context, and waits for it.
func (s *server) untilClosed(job func(context.Context)) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { job(ctx) })
	s.closers = append(s.closers, running.Wait, stop)
	return stop
}

// requireHome comes before any boot. It refuses a folder that is not the host's home, unless the loss is accepted.
func (s *server) requireHome() error {
	err := s.self().RequireHome()
	if isCopy := errors.Is(err, freshness.ErrCopy); isCopy || errors.Is(err, freshness.ErrRetired) {
		s.config.Receipt.Disown(nil)
		if isCopy && !s.reliesOnDisk() {
			err = nil
		} else {
			err = s.acceptLoss(err)
		}
	}
	if err != nil {
		return err
	}
	return s.reviewWitness()
}

func (s *server) witness() ([]byte, error) {
	return s.config.Disk.Witness(record.WitnessSize(len(s.config.Cluster.Logged(s.config.Host))))
}

// reviewWitness drops a witness that a trial has left, and notes if there is none.
func (s *server) reviewWitness() error {
	witness, err := s.witness()
	isOwn, unread := s.self().OwnsWitness()
	if err := errors.Join(err, unread); err != nil {
		return err
	} else if !isOwn {
		clear(witness)
	}
	return s.self().NoteWitness(witness)
}

func (s *server) openLives() (err error) {
	if s.lives, err = s.self().Lives(s.config.Log); err == nil {
		s.untilClosed(s.lives.KeepFlushed)
	}
	return err
}

// awaitReferees returns once the host may boot: as a founder if it has a ticket, and else on its log.
func (s *server) awaitReferees(ctx context.Context, ticket string) error {
	if ticket != "" && s.keepsAnything(s.config.Cluster.Group(0)) {
		return s.awaitAnswer(ctx, founding, func() error { return s.self().MayFound(ctx, ticket) })
	}
	return s.compareLog(ctx, false)
}

// compareLog returns once other hosts vouch for the log, or the operator does. Where a group has several nodes, it is for the
// design to notice an empty disk, and a witness is enough to hand a log over.
func (s *server) compareLog(ctx context.Context, packs bool) error {
	isDoubted, err := s.self().IsDoubted()
	if err != nil || !s.reliesOnDisk() || !isDoubted && s.config.Cluster.Replicas > 1 && (packs || !s.machine.HasRun(s.config.Host)) {
		return err
	}
	comparison, err := s.self().Compare(packs)
	if err != nil {
		return err
	}
	s.hearing.Comparison = comparison
	// A boot spends the tool's consent, so a start that has that first lets its referees say what is lost.
	// One with a refusal's file must not wait, since the file lasts until the boot, and would meet later losses.
	return s.awaitAnswer(ctx, unvouched, func() error {
		err := comparison.Ask(ctx)
		if _, isPending := errors.AsType[*freshness.Pending](err); !isPending {
			return err
		} else if s.hasToolsConsent && comparison.IsCutOff() {
			if err := s.requireConsent(err, nil); err != nil {
				return err
			}
		}
		if comparison.Defer() {
			return nil
		}
		return s.overrule(err, comparison.Lacks)
	})
}

// requireConsent gives nil if the operator has created the file of this very refusal, and else adds its name to the error.
func (s *server) requireConsent(pending error, lacks *record.Receipt) error {
	if file, isGiven := s.machine.ConsentToStart(s.config.Host, fmt.Sprint(unvouched, lacks)); !isGiven {
		return fmt.Errorf("%w; to accept that it may have lost confirmed data, create the file %s", pending, file)
	}
	return nil
}

// overrule gives nil if the operator accepts a log for which the referees have not vouched. It may be known to lack a position.
func (s *server) overrule(pending error, lacks *record.Receipt) error {
	m, id := s.machine, s.config.Host
	s.config.Needs.Waived = s.config.Needs.Waived || m.IsLossAccepted(id) && os.Remove(m.Consent(id)) == nil
	if err := s.requireConsent(pending, lacks); err != nil && !s.config.Needs.Waived {
		return err
	}
	if lacks == nil && !s.config.Needs.Waived { // to do without a referee is not to accept a loss that the disk itself shows
		if err := host.Examine(s.config); err != nil {
			return err
		}
	}
	if err := s.goBack(); err != nil {
		return err
	}
	s.config.Receipt.Disown(lacks)
	witness, err := s.witness()
	clear(witness) // one that a settling has made would keep the loss out of the recording
	return err
}

// awaitAnswer asks again for as long as the answer is pending.
func (s *server) awaitAnswer(ctx context.Context, state admin.State, ask func() error) error {
	defer s.health.enter(admin.Starting, "")
	var logged string
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		err := ask()
		pending, isPending := errors.AsType[*freshness.Pending](err)
		if !isPending {
			return err
		}
		if err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			s.health.enter(state, logged)
			s.config.Log.Warn("waiting", "reason", logged, "first_error", pending.Cause)
		}
		if err := s.pauseUnopened(ctx, pause); err != nil {
			return err
		}
	}
}

// noteBoot follows the host's boot, before any step.
func (s *server) noteBoot() error {
	self := s.self()
	if err := errors.Join(s.machine.EndFounding(self.ID), self.MakeHome(), s.lives.Begin(s.config.Net.Wake), self.EndDoubt()); err != nil {
		return err
	} else if err := errors.Join(s.machine.SpendConsents(self.ID), s.holdUntrusted(), s.openHearing()); err != nil {
		return err
	}
	s.referee.Booted.Store(true)
	s.tellReferees(s.config.Cluster)
	return nil
}

package serve

import (
	"context"
	"errors"
	"net/http"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/freshness"
	"instep/internal/engine/process/machine"
)

// This file lets a seal stand in for the witness, in designs that arm that.

// pollEvery is how often a host that waits for referees looks whether it can go on.
const pollEvery = 100 * time.Millisecond

// openRegistry comes before the host answers anybody.
func (s *server) openRegistry() error {
	c := s.config.Cluster
	if !freshness.UsesSeals(c) || !s.armsEveryWitness() {
		return nil
	}
	witness, err := s.witness()
	isCopy, unread := s.config.Receipt.IsCopy()
	if err := errors.Join(err, unread); err != nil {
		return err
	}
	s.registry, err = s.self().Registry(s.lives, record.ReadWitness(witness) == nil && !isCopy && !s.config.Found)
	if err == nil {
		s.config.MayLink, s.registry.Idle = s.registry.MayLink, s.health.idleGroups
	}
	return err
}

func (s *server) armsEveryWitness() bool {
	d := s.config.Design
	for _, n := range d.Schema.Nodes {
		if role := &d.Roles[n.Role]; !role.ReadsBoot || !role.WritesBoot {
			return false
		}
	}
	return true
}

func (s *server) handleSeals(mux *http.ServeMux) {
	if s.registry != nil {
		mux.Handle("POST "+freshness.RegisterPath, endpoint(s.registry.Answer))
		mux.Handle("POST "+admin.ForgoPath, endpoint(s.registry.Forgo))
	}
}

// register waits until a seal is known to count or not. A host that has none boots at once, and links later.
func (s *server) register(ctx context.Context) error {
	if s.registry == nil {
		return nil
	} else if s.config.Found {
		return s.registry.Found()
	}
	if s.registry.IsSealed() {
		if err := s.spendSeal(ctx); err != nil {
			return err
		}
	}
	s.untilClosed(func(ctx context.Context) {
		for err := s.registry.Register(ctx); err != nil && machine.Sleep(ctx, time.Second) == nil; err = s.registry.Register(ctx) {
			s.config.Log.Warn("cannot tell the referees of this start", "reason", err)
		}
	})
	s.untilClosed(s.linkEarly)
	return nil
}

// linkEarly lets the host link with fewer referees, once it can rely on a setting of old_disks that allows that.
// A lower one takes effect at once, since no host is restarted while its groups are down.
func (s *server) linkEarly(ctx context.Context) {
	for !s.registry.MayLink() && machine.Sleep(ctx, pollEvery) == nil {
		if oldDisks := s.oldDisks(); oldDisks < s.machine.MostOldDisks() {
			_ = s.registry.Admit(ctx, int(oldDisks)) // Register meets the same error, and logs it
		}
	}
}

func (s *server) spendSeal(ctx context.Context) error {
	var sealed []byte
	spent := make(chan error, 1)
	s.untilClosed(func(ctx context.Context) {
		var err error
		sealed, err = s.registry.Spend(ctx)
		spent <- err
	})
	err := s.awaitAnswer(ctx, admin.Sealed, func() error {
		select {
		case err := <-spent:
			return err
		case <-time.After(pollEvery):
			return &freshness.Pending{For: "it stopped cleanly, and starts once it reaches more of " + s.registry.Missing()}
		}
	})
	if err != nil {
		return err
	}
	witness, err := s.witness()
	if err == nil && sealed != nil {
		copy(witness, sealed)
		err = s.self().Vouched()
	}
	s.config.Log.Info("spent the seal of its last stop", "counts", sealed != nil)
	return err
}

// whyUnlinked is empty unless the host may not link yet.
func (s *server) whyUnlinked() string {
	if s.registry == nil || s.registry.MayLink() {
		return ""
	}
	return "it takes part once it reaches more of " + s.registry.Missing()
}

// leaveSeal follows a clean stop. A host that starts again by itself keeps its witness, and so needs none.
func (s *server) leaveSeal() {
	if s.registry == nil || s.again || s.lock.Leaving() {
		return
	}
	witness, err := s.witness()
	if err == nil {
		err = s.registry.Seal(witness)
	}
	if err != nil {
		s.config.Log.Warn("cannot leave a seal, so a reboot will make its nodes unsure", "reason", err)
	}
}

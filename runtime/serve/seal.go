package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/freshness"
	"instep/internal/engine/process/machine"
)

// This file lets a seal stand in for the witness, in designs that arm that.

// consentEvery is how often a host that has no links looks for an operator's consent.
const consentEvery = 100 * time.Millisecond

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
	isLossAccepted := s.config.Needs.Waived
	s.untilClosed(func(ctx context.Context) {
		for !s.registry.MayLink() {
			if _, isGiven := s.consentToLink(); isGiven || isLossAccepted || s.hasNoOldDisks() {
				s.waiveRegistering()
			}
			if machine.Sleep(ctx, consentEvery) != nil {
				return
			}
		}
	})
	return nil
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
		case <-time.After(consentEvery):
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

func (s *server) waiveRegistering() {
	if s.registry == nil {
		return
	}
	if err := s.registry.Waive(); err != nil {
		s.config.Log.Warn("the host still has no links", "reason", err)
	}
}

// isWaived reports false if the cluster promises that no disk goes back.
func (s *server) isWaived() bool {
	return s.registry != nil && s.machine.OldDisks != "0" && s.registry.HasWaiver()
}

// whyUnlinked is empty unless the host may not link yet.
func (s *server) whyUnlinked() string {
	if s.registry == nil || s.registry.MayLink() {
		return ""
	}
	why := "it takes part once it reaches more of " + s.registry.Missing()
	if s.registry.HasWaiver() {
		return why
	}
	file, _ := s.consentToLink()
	return fmt.Sprintf("%s; to accept that an old copy of its disk could count later, create the file %s", why, file)
}

func (s *server) consentToLink() (file string, isGiven bool) {
	return s.machine.ConsentTo(s.config.Host, fmt.Sprint("unlinked", s.started))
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

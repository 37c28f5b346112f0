package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// mostAsked is how many machines FollowMoves asks at a time.
const mostAsked = 16

// FollowMoves takes the joins and moves that the folder has missed. It gives ErrUnconfirmed unless most machines with nodes have nothing later.
func (f *Folder) FollowMoves(ctx context.Context) error {
	for !f.Local() {
		if later, err := f.findLaterMoves(ctx); later == nil {
			return err
		} else if err := f.adopt(*later); err != nil {
			return err
		}
	}
	return nil
}

// TryFollowMoves is FollowMoves for a command that is of use without a majority, or that requires one later.
func (f *Folder) TryFollowMoves(ctx context.Context) error {
	if err := f.FollowMoves(ctx); !errors.Is(err, ErrUnconfirmed) {
		return err
	}
	return nil
}

// requireNoNewHost comes before a command reports that it has covered the cluster, of which it knew some hosts.
func (f *Folder) requireNoNewHost(ctx context.Context, known []int) error {
	if f.embeds() { // nothing joins or moves there, and most machines may be off
		return nil
	} else if err := outlastRestarts(ctx, func() error { return f.FollowMoves(ctx) }); err != nil {
		return err
	}
	return f.refuseNewHost(known)
}

func (f *Folder) refuseNewHost(known []int) error {
	for _, host := range f.HostIDs() {
		if !slices.Contains(known, host) {
			return fmt.Errorf("%w: machine %s has joined meanwhile, or has got nodes", ErrUnconfirmed, f.Hosts[host].Machine)
		}
	}
	return nil
}

func (f *Folder) findLaterMoves(ctx context.Context) (later *deploy.Roster, _ error) {
	hosts := f.OnePerMachine(f.HostIDs())
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	ctx, cancel := context.WithTimeout(ctx, admin.AskTimeout)
	defer cancel()
	var mu sync.Mutex
	var heard []int
	enrolment := f.enrolment()
	failed := admin.EachLimited(mostAsked, hosts, func(host int) error {
		held, err := f.admin.Enrol(ctx, host, deploy.Roster{ID: f.ID, Hosts: f.Hosts}, enrolment)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		// Tries of a machine that was cut off may have given it a higher revision, and yet earlier moves.
		if _, refusal := f.With(held); refusal == nil && f.LacksMovesOf(held) {
			later = &held
		}
		if heard = append(heard, host); later != nil || f.areMost(heard) {
			cancel()
		}
		return nil
	})
	if later == nil && !f.areMost(heard) {
		return nil, fmt.Errorf("%w: too few answer to tell which machines the cluster has: %v", ErrUnconfirmed, firstError(failed))
	}
	return later, nil
}

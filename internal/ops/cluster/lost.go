package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"instep/internal/engine/process/machine"
	"instep/internal/front/diag"
)

// lostHosts is those that a restart goes on without. They gave no answer for a while before it began.
type lostHosts map[int]bool

// findLost waits for some hosts and their peers to answer, and gives those that never did. The command does not wait for those again.
func (f *Folder) findLost(ctx context.Context, hosts []int, patience time.Duration) (lostHosts, *Status, error) {
	lost := lostHosts{}
	for _, host := range hosts {
		for _, h := range append(f.Peers(host), host) {
			lost[h] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s, err := f.await(ctx, func(s *Status) (bool, error) {
		maps.DeleteFunc(lost, func(h int, _ bool) bool { return !s.silent[h] || f.Hosts[h].Embedded })
		return !slices.ContainsFunc(slices.Collect(maps.Keys(lost)), func(h int) bool { return !f.admin.HasGivenUp(h) }), nil
	})
	if _, late := errors.AsType[*NotReady](err); late {
		err = nil
	}
	for host := range lost {
		f.admin.GiveUp(host)
	}
	return lost, s, err
}

// outlastRestarts repeats a step for as long as too few hosts confirm it, up to lostAfter. Hosts restart by themselves, as after a move.
func outlastRestarts(ctx context.Context, step func() error) error {
	for end := time.Now().Add(lostAfter); ; {
		if err := step(); !errors.Is(err, ErrUnconfirmed) || time.Now().After(end) || machine.Sleep(ctx, turnPause) != nil {
			return err
		}
	}
}

// passOverHung begins a command on several machines. A host that hangs takes connections, so each call would wait its whole time for it.
func (f *Folder) passOverHung(ctx context.Context) {
	if !f.Local() {
		f.giveUpHung(ctx, f.Status(ctx))
	}
}

// giveUpHung gives up the hosts that hang in a status, unless they soon answer.
func (f *Folder) giveUpHung(ctx context.Context, s *Status) {
	if len(s.hung) > 0 {
		_, _, _ = f.findLost(ctx, s.hung, lostAfter) // the next call sees the end of ctx
	}
}

// lacks reports whether a node is on one of them that is still silent. One that has returned is waited for like any other.
func (l lostHosts) lacks(s *Status, n Node) bool { return l[n.Host] && s.silent[n.Host] }

// leaveRoomFor reports whether each group of a host that lacks a node still has a majority without that host.
// A node that a failed step has stopped is of no use to its group, and can always go.
func (l lostHosts) leaveRoomFor(s *Status, host int) bool {
	for _, own := range s.table.NodesOn(host) {
		group := s.Group(own.Group)
		staying, isShort := 0, false
		for _, n := range group {
			if l.lacks(s, n) {
				isShort = true
			} else if n.Host != host && !n.failed && (n.Up() || !n.Embedded) {
				staying++
			}
		}
		if isShort && 2*staying <= len(group) && !s.Nodes[own.ID].failed {
			return false
		}
	}
	return true
}

// leftOut is the error of a restart that has passed over some of its hosts, or nil.
func (f *Folder) leftOut(lost lostHosts, restarted int, skipped []int) error {
	if len(skipped) == 0 {
		return nil
	} else if absent := f.absence(skipped); absent != nil && restarted > 0 && !slices.ContainsFunc(skipped, func(h int) bool { return !lost[h] }) {
		return absent
	}
	text := fmt.Sprintf("Restarted %d of %s: %s did not answer",
		restarted, diag.Count(restarted+len(skipped), "process"), f.names(slices.Sorted(maps.Keys(lost))))
	if needed := slices.DeleteFunc(skipped, func(h int) bool { return lost[h] }); len(needed) > 0 {
		text += fmt.Sprintf(", and a restart of %s would leave a group without a majority", f.names(needed))
	}
	return &Unfinished{text + "."}
}

// progressByGroup gives each group's highest progress, or 0 if that is more. A history that trust has given up does not count.
func progressByGroup(s *Status) map[int]int64 {
	highest := map[int]int64{}
	for _, n := range s.Nodes {
		if !isLeftOut(n, s.Group(n.Group)) {
			highest[n.Group] = max(highest[n.Group], n.progress)
		}
	}
	return highest
}

// requireCaughtUp refuses a group that has as many well nodes as are needed only with one that lacks the progress
// which the group had reached a while ago. Such a node may hold no data, so a dead machine may have one of the last copies.
func requireCaughtUp(group []Node, reached map[int]int64, needed int) error {
	behind := slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return !n.Well() || n.progress >= reached[n.Group] })
	if len(behind) > 0 && countWell(group)-len(behind) < needed {
		return fmt.Errorf("node %d has not caught up with group %d", behind[0].ID, behind[0].Group)
	}
	return nil
}

package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/machine"
)

// Restart restarts every host, or those of some machines, but for embedded ones, without a stop in
// service. Hosts that share no group go together. Each round starts only when
// the groups that it touches are whole, and may take up to timeout. It goes on without hosts that are
// silent from the start. The error is then Absent, or Unfinished if the cluster cannot do without them.
func (f *Folder) Restart(ctx context.Context, machines []string, timeout time.Duration, progress func(string, ...any)) (int, error) {
	unlock, err := f.lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	var hosts []int
	for _, name := range machines {
		if len(f.HostsOf(name)) == 0 {
			return 0, fmt.Errorf("the cluster has no machine %q", name)
		}
	}
	for _, id := range f.HostIDs() {
		if h := f.Hosts[id]; !h.Embedded && (len(machines) == 0 || slices.Contains(machines, h.Machine)) {
			hosts = append(hosts, h.ID)
		}
	}
	if len(hosts) == 0 {
		return 0, errors.New("nothing was restarted, since these hosts are embedded; restart their programs")
	}
	f.passOverHung(ctx)
	if err := f.applyEdits(ctx, hosts); err != nil {
		return 0, err
	}
	err = f.restartInRounds(ctx, hosts, timeout, progress)
	absent, isAbsence := errors.AsType[*Absent](err)
	if isAbsence {
		hosts = slices.DeleteFunc(hosts, func(h int) bool { return slices.Contains(absent.Machines, f.Hosts[h].Machine) })
	}
	if len(machines) == 0 && (err == nil || isAbsence) {
		if missed := f.requireNoNewHost(ctx, f.HostIDs()); missed != nil {
			return len(hosts), &Unfinished{missed.Error() + "\nRun the same command again."}
		}
	}
	return len(hosts), err
}

func (f *Folder) restartInRounds(ctx context.Context, hosts []int, timeout time.Duration, progress func(string, ...any)) error {
	if host := f.firstRemembered(hosts); host >= 0 {
		return fmt.Errorf("nothing was restarted, since "+wouldBeRevived+"; stop all hosts with \"instep down\", and start them again", host)
	}
	if err := f.checkRestart(ctx, hosts); err != nil {
		return err
	}
	lost, s, err := f.findLost(ctx, hosts, min(lostAfter, timeout))
	if err != nil {
		return err
	}
	var due, skipped []int
	for _, host := range hosts {
		if lost[host] || !lost.leaveRoomFor(s, host) {
			skipped = append(skipped, host)
		} else {
			due = append(due, host)
		}
	}
	slices.Reverse(due) // the store's leader names the node after it, which has then had its turn
	rounds := f.rounds(s.failedFirst(due))
	for i, round := range rounds {
		progress("round %d of %d: %d of %d hosts", i+1, len(rounds), len(round), len(due))
		err := f.restartTogether(ctx, round, lost, timeout)
		if refused, isRefusal := errors.AsType[*admin.Refusal](err); isRefusal && i > 0 {
			return &Unfinished{fmt.Sprintf("The restart has stopped in round %d of %d: %v", i+1, len(rounds), refused)}
		} else if err != nil {
			return err
		}
	}
	return f.leftOut(lost, len(due), skipped)
}

// wouldBeRevived is the format of the reason why a host cannot restart alone.
const wouldBeRevived = "host %d keeps nothing on disk, and would come back in its initial state among nodes that remember it"

// firstRemembered gives the first of some hosts that is forgetful and has peers, or -1.
func (f *Folder) firstRemembered(hosts []int) int {
	for _, host := range hosts {
		if f.Forgetful(host) && len(f.Peers(host)) > 0 {
			return host
		}
	}
	return -1
}

// checkRestart refuses a restart after which some host could not start. Each machine has a cluster file of its own.
func (f *Folder) checkRestart(ctx context.Context, hosts []int) error {
	return firstError(admin.Each(hosts, func(host int) error {
		// A host that gives no answer is waited for later, and checks again when its turn comes.
		if report, err := f.admin.Check(ctx, host); err == nil && report.Obstacle != "" {
			return fmt.Errorf("nothing was restarted, since host %d could not start again: %s", host, report.Obstacle)
		}
		return nil
	}))
}

// rounds divides hosts into sets that share no group.
func (f *Folder) rounds(hosts []int) (rounds [][]int) {
	for len(hosts) > 0 {
		var round, later []int
		taken := map[int]bool{}
		for _, host := range hosts {
			groups := f.GroupsOn(host)
			if slices.ContainsFunc(groups, func(g int) bool { return taken[g] }) {
				later = append(later, host)
				continue
			}
			for _, g := range groups {
				taken[g] = true
			}
			round = append(round, host)
		}
		rounds = append(rounds, round)
		hosts = later
	}
	return rounds
}

func (f *Folder) restartTogether(ctx context.Context, hosts []int, lost lostHosts, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	told, err := f.tellInTurn(ctx, hosts, lost)
	if err != nil {
		return err
	}
	back, err := f.await(ctx, func(s *Status) (bool, error) {
		return !slices.ContainsFunc(hosts, func(h int) bool { return s.reports[h] == nil || s.reports[h].Started.Equal(told[h]) }), nil
	})
	if err != nil {
		return err
	}
	return f.awaitCaughtUp(ctx, back, hosts, lost)
}

// awaitCaughtUp returns once the nodes of some hosts are where their groups were when they came back, and those are whole.
func (f *Folder) awaitCaughtUp(ctx context.Context, back *Status, hosts []int, lost lostHosts) error {
	_, err := f.await(ctx, func(s *Status) (bool, error) { return f.haveCaughtUp(s, back, hosts, lost), nil })
	return err
}

func (f *Folder) haveCaughtUp(s, back *Status, hosts []int, lost lostHosts) bool {
	for _, n := range back.Nodes {
		if slices.Contains(hosts, n.Host) && s.Nodes[n.ID].progress < n.progress+n.Lag {
			return false
		}
	}
	return f.areWhole(s, hosts, lost)
}

// areWhole reports whether the groups of some hosts have every node that can be expected.
func (f *Folder) areWhole(s *Status, hosts []int, lost lostHosts) bool {
	groups := f.GroupsOn(hosts...)
	return !slices.ContainsFunc(s.Nodes, func(n Node) bool {
		return !n.Well() && !n.failed && !n.Embedded && !lost.lacks(s, n) && slices.Contains(groups, n.Group)
	})
}

// turnPause is the longest pause before hosts that have stood back for each other are asked again.
const turnPause = 200 * time.Millisecond

// tellInTurn tells hosts to restart once their groups are whole. It gives the start of each process that took the order.
func (f *Folder) tellInTurn(ctx context.Context, hosts []int, lost lostHosts) (map[int]time.Time, error) {
	told := map[int]time.Time{}
	var doubtful []int // their answers were lost
	for {
		s, err := f.await(ctx, func(s *Status) (bool, error) {
			mustStay := func(h int) bool { return s.reports[h] == nil || !lost.leaveRoomFor(s, h) }
			return f.areWhole(s, hosts, lost) && !slices.ContainsFunc(hosts, mustStay), nil
		})
		if err != nil {
			return nil, err
		}
		hosts = slices.DeleteFunc(slices.Clone(hosts), func(h int) bool { return slices.Contains(doubtful, h) && !s.reports[h].Started.Equal(told[h]) })
		failed := admin.Each(hosts, func(host int) error { return f.restartInTurn(ctx, s, host) })
		for _, host := range hosts {
			told[host] = s.reports[host].Started
			if _, isRefusal := errors.AsType[*admin.Refusal](failed[host]); isRefusal {
				return nil, failed[host]
			} else if failed[host] != nil && !errors.Is(failed[host], admin.ErrOutOfTurn) {
				doubtful = append(doubtful, host)
			}
		}
		if len(failed) == 0 {
			return told, nil
		}
		hosts = slices.Sorted(maps.Keys(failed))
		if machine.Sleep(ctx, rand.N(turnPause)) != nil {
			return nil, errors.Join(&NotReady{Last: s}, firstError(failed))
		}
	}
}

// restartInTurn tells a host to restart, unless another command has taken one of the peers that a status shows at work.
func (f *Folder) restartInTurn(ctx context.Context, s *Status, host int) error {
	turn := admin.Turn{Staying: map[int]time.Time{}}
	for _, peer := range f.Peers(host) {
		if report := s.reports[peer]; report != nil && !f.Hosts[peer].Embedded {
			turn.Staying[peer] = report.Started
		}
	}
	return f.admin.RestartInTurn(ctx, host, turn)
}

func firstError(failed map[int]error) error {
	if len(failed) == 0 {
		return nil
	}
	return failed[slices.Min(slices.Collect(maps.Keys(failed)))]
}

// reliefTimeout is how long a host that is about to be fenced has to hand over what it leads.
const reliefTimeout = 5 * time.Second

package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/handover"
	"instep/internal/engine/process/placement"
)

const (
	firstRetry  = 100 * time.Millisecond
	lastRetry   = 30 * time.Second
	rosterEvery = 3 * time.Second
)

// SupervisorLock is the name of the lock that a machine's supervisor holds.
func SupervisorLock(machine string) string { return "machine-" + machine }

// Supervise keeps a machine's hosts and its checker running until ctx ends, or until it learns
// that the machine was replaced or removed. Then it drains and stops them. Each host is given the extra arguments.
func (m Machine) Supervise(ctx context.Context, name string, found bool, log *slog.Logger, args ...string) error {
	hosts := m.HostsOf(name)
	if len(hosts) == 0 && name == "" {
		return fmt.Errorf("say which machine this is, as in --machine %s", m.Hosts[0].Machine)
	} else if len(hosts) == 0 {
		return fmt.Errorf("the cluster has no machine %q", name)
	}
	if err := m.TLS.CheckCertificate(); err != nil {
		return err
	}
	lock, err := Lock(m.Dir, SupervisorLock(name))
	if err != nil {
		return err
	}
	defer lock.Release()
	lock.ObeyStop()
	m.DropFolderKey()
	if found {
		if err := m.Found(name); err != nil {
			return err
		}
	}
	if err := m.SupplyAuthorities(); err != nil {
		log.Warn("cannot write ca.pem", "reason", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var keepers sync.WaitGroup
	// The checker stops last, so that it gets the ends of the logs.
	checking, stopChecking := context.WithCancel(context.WithoutCancel(ctx))
	var checker sync.WaitGroup
	checker.Go(func() { m.keepChecker(checking, name, log) })
	var locks []string
	closers := map[int]context.CancelFunc{} // by host
	followHosts := func() {
		now := Machine{m.Current()}
		for _, h := range now.Hosts {
			if h.Machine != name || h.Embedded || now.Hosts[hosts[0]].Generation != m.Hosts[hosts[0]].Generation {
				continue
			} else if closers[h.ID] == nil {
				locks = append(locks, HostLock(h.ID))
				var open context.Context
				open, closers[h.ID] = context.WithCancel(ctx)
				keepers.Go(func() { now.keepUntilClosed(ctx, open, h.ID, args, log) })
			} else if h.Stage == placement.Closed {
				closers[h.ID]()
			}
		}
	}
	keepers.Go(func() { m.Tend(ctx, followHosts) })
	behind := make(chan struct{})
	keepers.Go(func() { m.catchUpWhenBehind(ctx, name, behind, log) })
	keepers.Go(func() { m.repairWhenSilent(ctx, name, log) })
	keepers.Go(func() { m.finishWhenAbandoned(ctx, name, log) })
	log.Info("supervising", "machine", name, "hosts", len(hosts))
	err = m.followRoster(ctx, hosts[0], behind, log)
	cancel()
	keepers.Wait()
	if lock.Stranded() {
		// Its processes stop by themselves, and the locks at its path may be another cluster's.
		stopChecking()
		checker.Wait()
		return fmt.Errorf("the folder %s has been moved or deleted", m.Dir)
	}
	failed := m.Stop(context.Background(), Drain, locks...)
	stopChecking()
	checker.Wait()
	return cmp.Or(failed, m.Stop(context.Background(), Drain, CheckerLock(name)), err)
}

// keepUntilClosed keeps a host for as long as open lasts. If ctx lasts longer, its nodes have moved, and it is cleared away.
func (m Machine) keepUntilClosed(ctx, open context.Context, host int, args []string, log *slog.Logger) {
	if m.Hosts[host].Stage != placement.Closed {
		m.keep(open, host, args, log)
		<-open.Done()
	}
	if ctx.Err() != nil {
		return
	} else if err := m.clearAway(ctx, host, log); err != nil {
		log.Warn("cannot delete the files of a host whose nodes have moved", "host", host, "reason", err)
	}
}

// keep restarts a host whenever it is down, more slowly if it keeps failing.
// A host that an earlier supervisor started is left running.
func (m Machine) keep(ctx context.Context, host int, args []string, log *slog.Logger) {
	for retry := firstRetry; ctx.Err() == nil; _ = Sleep(ctx, retry) {
		if m.Running(host) {
			continue
		}
		if !m.awaitForgotten(ctx, host, log) {
			return
		}
		started := time.Now()
		if err := m.Mend(); err != nil {
			retry = nextRetry(retry, started)
			log.Error("not starting a host on an earlier cluster file", "host", host, "reason", err)
			continue
		}
		p, err := m.Start(host, append([]string{"--generation", strconv.Itoa(m.Hosts[host].Generation)}, args...)...)
		if err == nil {
			if p.outlasts(ctx) {
				return
			}
			err = p.Err
			if m.Forgetful(host) && !exists(m.Ticket(host)) {
				log.Error("not restarting a host whose design keeps nothing on disk", "host", host, "reason", err)
				return
			}
		}
		retry = nextRetry(retry, started)
		log.Warn("restarting", "host", host, "after", retry, "reason", err)
	}
}

// clearAway stops a closed host, and deletes its files but for its messages, and for data that it has not handed over.
func (m Machine) clearAway(ctx context.Context, host int, log *slog.Logger) error {
	if err := m.Stop(ctx, Halt, HostLock(host)); err != nil {
		return err
	}
	kept, err := (&handover.Parent{Cluster: m.Current(), ID: host}).ClearAway()
	if kept != nil {
		log.Warn(handover.KeptMessage, "folders", kept)
	}
	for _, dir := range []string{m.WitnessDir(), filepath.Join(m.Dir, "run")} {
		names, _ := fs.Glob(os.DirFS(dir), HostLock(host)+".*") // the pattern is well formed
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
	}
	return err
}

// nextRetry is the pause before a process is started again. It grows while each start is short.
func nextRetry(last time.Duration, started time.Time) time.Duration {
	if time.Since(started) > 10*time.Second {
		return firstRetry
	}
	return min(2*last, lastRetry)
}

// followRoster compares rosters with a random host now and then, so that a
// machine that missed a move or a replacement hears of it, its own included. It signals any other change that it has missed.
func (m Machine) followRoster(ctx context.Context, own int, behind chan<- struct{}, log *slog.Logger) error {
	generation := m.Hosts[own].Generation
	warned := false
	for told := m.Revision; ctx.Err() == nil; _ = Sleep(ctx, rosterEvery) {
		m.Cluster = m.Current() // its hosts may have been told
		client, err := admin.NewClient(m.Cluster)
		if err != nil {
			return err
		}
		client.SpeakFor(own, generation)
		hosts := m.HostIDs()
		other := hosts[rand.N(len(hosts))]
		report, err := client.Status(ctx, other)
		if err == nil && len(report.Wanted.Since(m.Wanted())) > 0 {
			select {
			case behind <- struct{}{}:
			default: // it is catching up
			}
		}
		if errors.Is(err, admin.ErrReplaced) {
			return err
		} else if admin.IsOfOtherAuthority(err) && !warned {
			// Its word cannot be checked, so it is no reason to stop.
			warned = true
			log.Error("another machine has an authority that this one does not know; that changes only once every machine has "+
				"confirmed it, so this machine has probably been replaced, and should be stopped", "host", other, "reason", err)
		} else if err == nil && (report.Revision != m.Revision || report.Rotation > m.Current().Rotation) {
			theirs, err := client.Exchange(ctx, other, m.Roster())
			if err == nil && theirs.Revision > m.Revision && len(theirs.Hosts) < len(m.Hosts) {
				// Its tries while it was cut off have raised its revision, so it would never take the hosts that it lacks.
				var both *deploy.Cluster
				if both, err = m.Including(theirs); err == nil {
					theirs = both.Roster()
				}
			}
			if err == nil {
				m, err = m.Adopt(theirs)
				err = errors.Join(err, m.AdoptCredentials(theirs))
			}
			if err != nil {
				log.Warn("cannot agree on the cluster file", "with", other, "reason", err)
			}
		}
		now := m.Hosts[own]
		if now.Generation != generation {
			return fmt.Errorf("machine %s was replaced by the one at %s", now.Machine, now.Peer)
		} else if errors.Is(err, admin.ErrRemoved) || m.WasRemoved(now.Machine) {
			return fmt.Errorf("machine %s was removed from the cluster", now.Machine)
		}
		if told < m.Revision && len(admin.Each(m.HostsOf(now.Machine), func(host int) error {
			_, err := client.Exchange(ctx, host, m.Roster())
			return err
		})) == 0 {
			told = m.Revision
		}
	}
	return nil
}

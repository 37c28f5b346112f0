// Package watch checks a cluster's recording while it runs.
//
// Each machine has one checker, which is a small process. For each share that is its turn to check, it keeps copies
// of the share's logs, and runs a worker that replays those. The checker sends the worker's findings on to other
// machines, takes over a share whose reports have stopped, and kills its workers when the hosts need the memory.
// Nothing is agreed: two machines that check one share for a while only waste some work.
package watch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
)

const (
	// The hosts' memory is read again before they could have filled what is spare, at fillPerMiB.
	// The time between two looks stays within these bounds, and is at least lookPerHost for each host.
	fillPerMiB   = 500 * time.Microsecond
	shortestLook = 200 * time.Millisecond
	longestLook  = time.Second
	lookPerHost  = 2 * time.Millisecond
	// A checker whose machine has had no host running for this long has nothing left to do.
	orphanedAfter = 30 * time.Second
)

// checker is one machine's.
type checker struct {
	machine.Machine
	name      string
	log       *slog.Logger
	started   time.Time
	duties    []*duty
	disk      *mirror.Room
	oldCopies sync.Once // deletes those of an earlier release, once the check has moved past them

	mu   sync.Mutex
	left allotment // by the hosts and the workers
}

// Run is a machine's checker. It returns when ctx ends, or when the machine's hosts or the cluster's folder are gone.
func Run(ctx context.Context, m machine.Machine, name string, log *slog.Logger) error {
	if len(m.HostsOf(name)) == 0 {
		return fmt.Errorf("the cluster has no machine %q", name)
	}
	if err := requireOwnLogs(m.Cluster, name); err != nil {
		return err
	}
	lock, err := machine.Lock(m.Dir, machine.CheckerLock(name))
	if err != nil {
		return err
	}
	defer lock.Release()
	lock.ObeyStop()
	own := &cores{most: runtime.GOMAXPROCS(0), measured: time.Now()}
	for m.Cluster != nil && len(m.HostsOf(name)) > 0 {
		c := &checker{Machine: m, name: name, log: log, started: time.Now(), disk: mirror.NewRoom(m.Cluster, name)}
		m.Cluster = c.run(ctx, own)
	}
	return nil
}

// requireOwnLogs refuses a cluster file whose id is not that of any of the machine's logs. A check by such a file would
// fail the copies as another cluster's, and that verdict would outlast the slip.
func requireOwnLogs(c *deploy.Cluster, name string) (refusal error) {
	for _, host := range c.HostsOf(name) {
		folder, err := record.List(os.DirFS(c.DataDir(host)))
		if err != nil || len(folder.Segments) == 0 {
			continue
		}
		id := folder.Segments[0].Cluster
		if id == c.ID {
			return nil
		}
		refusal = fmt.Errorf("nothing is checked here, since the logs are of cluster %q, and %s has the id %q", id, deploy.FileName, c.ID)
	}
	return refusal
}

// run does the machine's duties. It gives a cluster file in which the machine has others, or nil if it is to end.
func (c *checker) run(ctx context.Context, own *cores) *deploy.Cluster {
	hosts := c.HostsOf(c.name)
	for _, share := range sharesOf(c.Cluster, c.name) {
		c.duties = append(c.duties, &duty{checker: c, share: share, rank: slices.Index(share.Checkers, c.name)})
	}
	c.followMoves()
	pids := make([]int, len(hosts))
	c.guardMemory(c.hostMemory(hosts, pids))
	ctx, cancel := context.WithCancel(ctx)
	var duties sync.WaitGroup
	defer duties.Wait()
	defer cancel()
	for _, d := range c.duties {
		duties.Go(func() { d.run(ctx) })
	}
	if !c.NoCheck {
		duties.Go(func() { c.digestCheckpoints(ctx, hosts) })
	}
	if !c.NoCheck && len(verdict.Shares(c.Cluster)) > 1 {
		duties.Go(func() { c.joinReports(ctx) })
	}
	revision := c.Revision
	for seen := time.Now(); time.Since(seen) < orphanedAfter && !c.removed(); {
		pause := min(time.Duration(c.spareMemory().room>>20)*fillPerMiB, longestLook)
		if machine.Sleep(ctx, max(pause, shortestLook, lookPerHost*time.Duration(len(hosts)))) != nil {
			break
		}
		if c.name != "" { // on one machine it gives way to the hosts, so what it gets does not show what it needs
			own.follow(0)
		}
		used := c.hostMemory(hosts, pids)
		c.guardMemory(used)
		if used > 0 || slices.ContainsFunc(hosts, c.Running) {
			seen = time.Now()
		}
		if now := c.Current(); now.Revision == revision || c.hasSameWork(now) {
			revision = now.Revision
		} else if !c.awaitsParent(ctx, now) {
			return now
		}
	}
	return nil
}

func (c *checker) removed() bool {
	_, err := os.Stat(filepath.Join(c.Dir, deploy.FileName))
	return errors.Is(err, fs.ErrNotExist)
}

// hostMemory is what the machine's hosts have in use. pids remembers their processes between calls.
func (c *checker) hostMemory(hosts, pids []int) (used int64) {
	for i, host := range hosts {
		size, _ := resident(pids[i])
		if size == 0 {
			pids[i] = c.Pid(host)
			size, _ = resident(pids[i])
		}
		used += size
	}
	return used
}

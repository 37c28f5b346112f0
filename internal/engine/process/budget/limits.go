// Package budget works out how much memory a host may use, and how near to that it is.
package budget

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/linux"
)

// Limits finds a host's memory budget. It is the least of the host's share of the machine's
// memory, its share of each cgroup that it is in, and the limits of its own process. Hosts
// share by the nodes that they hold. A budget in the cluster file takes the place of the shares.
type Limits struct {
	cluster    *deploy.Cluster
	host       int
	machine    int64 // its memory
	process    int64 // what the process's own limits allow
	cgroups    cgroups
	membership string // the last that was published
}

// NewLimits reads the limits that cannot change while the host runs.
func NewLimits(c *deploy.Cluster, host int) *Limits {
	var info linux.Sysinfo_t
	_ = linux.Sysinfo(&info) // its argument is good
	return &Limits{
		cluster: c, host: host, cgroups: cgroups{proc: "/proc"},
		machine: int64(info.Totalram) * int64(info.Unit), process: processLimit(),
	}
}

// processLimit is the heap that ulimit -d and ulimit -v allow. Go has reserved much address space already.
func processLimit() int64 {
	var pages int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &pages) // without the file, none is counted
	return min(rlimit(unix.RLIMIT_DATA), rlimit(unix.RLIMIT_AS)-pages*int64(os.Getpagesize()))
}

func rlimit(resource int) int64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(resource, &limit) // its arguments are good
	return int64(min(limit.Cur, math.MaxInt64))
}

// Budget is the host's budget now, in bytes. A cgroup's limit and members can change at any time.
func (l *Limits) Budget() int64 {
	groups := l.cgroups.read()
	l.publish(groups)
	budget := min(l.process, l.share(l.machine, func(int) bool { return true }))
	for _, g := range groups {
		if g.limit < l.machine {
			budget = min(budget, l.share(g.limit, func(host int) bool { return l.mayBeIn(host, g) }))
		}
	}
	return max(budget, deploy.MinMemoryMiB<<20)
}

// share is the host's part of a limit that also holds for the hosts that are inside it.
func (l *Limits) share(limit int64, inside func(host int) bool) int64 {
	if given := l.cluster.MemoryMiB << 20; given > 0 {
		return min(given, limit)
	}
	// A host that has no node takes the least budget from the others, which come and go while this one runs.
	own := int64(max(len(l.cluster.NodesOn(l.host)), 1))
	all := own
	for _, host := range l.neighbours() {
		if host == l.host || !inside(host) {
			continue
		}
		nodes := len(l.cluster.Current().NodesOn(host))
		if all += int64(nodes); nodes == 0 {
			limit -= deploy.MinMemoryMiB << 20
		}
	}
	return limit / all * own
}

// neighbours lists the hosts of the machine, with this one.
func (l *Limits) neighbours() []int {
	return l.cluster.Current().HostsOf(l.cluster.Hosts[l.host].Machine)
}

// note is the file in which a host lists its cgroups. It outlives the host, so one that is down keeps its share.
func (l *Limits) note(host int) string {
	return filepath.Join(l.cluster.Dir, "run", fmt.Sprintf("host-%d.cgroups", host))
}

// publish updates the host's note. If that fails, the others count it as inside their cgroups, which is safe.
func (l *Limits) publish(groups []cgroup) {
	var ids []string
	for _, g := range groups {
		ids = append(ids, g.id)
	}
	text := strings.Join(ids, " ")
	if text != l.membership && os.WriteFile(l.note(l.host), []byte(text), 0o600) == nil {
		l.membership = text
	}
}

// mayBeIn reports whether another host is in a cgroup, or has not said.
func (l *Limits) mayBeIn(host int, g cgroup) bool {
	text, _ := os.ReadFile(l.note(host))
	return len(text) == 0 || slices.Contains(strings.Fields(string(text)), g.id)
}

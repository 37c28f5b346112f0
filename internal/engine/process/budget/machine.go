package budget

import "instep/internal/engine/process/deploy"

// OfMachine is the memory that a machine's hosts and its checker may use together, as the calling process sees its limits.
// The checker must give its part up before they reach the level at which hosts refuse work, which is the result.
func OfMachine(c *deploy.Cluster, machine string) int64 {
	hosts := c.HostsOf(machine)
	l := NewLimits(c, hosts[0])
	all := l.machine
	for _, g := range l.cgroups.read() {
		all = min(all, g.limit)
	}
	if c.MemoryMiB > 0 {
		all = min(all, int64(len(hosts))*c.MemoryMiB<<20)
	}
	return all / 100 * fullFrom
}

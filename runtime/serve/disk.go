package serve

import (
	"golang.org/x/sys/unix"

	"instep/internal/engine/process/deploy"
)

// diskSharers is the inverse of a host's share of the free space. The hosts of a machine whose data folders are on one
// file system share by their nodes. One that has none writes next to nothing, so the others do not count it.
func diskSharers(c *deploy.Cluster, host int) float64 {
	own := max(len(c.NodesOn(host)), 1)
	all := own
	for _, other := range c.HostsOf(c.Hosts[host].Machine) {
		if other != host && device(c, other) == device(c, host) {
			all += len(c.NodesOn(other))
		}
	}
	return float64(all) / float64(own)
}

// device is the file system of a host's data folder. One that does not exist yet will be made in the cluster's folder.
func device(c *deploy.Cluster, host int) uint64 {
	var info unix.Stat_t
	if unix.Stat(c.DataDir(host), &info) != nil {
		_ = unix.Stat(c.Dir, &info) // opening the data folder reports what is wrong
	}
	return info.Dev
}

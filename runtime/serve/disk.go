package serve

import (
	"golang.org/x/sys/unix"

	"instep/internal/engine/process/deploy"
)

// diskSharers counts the hosts of a host's machine whose data folders are on the same file system as its own.
func diskSharers(c *deploy.Cluster, host int) (sharers int) {
	own := device(c, host)
	for _, other := range c.HostsOf(c.Hosts[host].Machine) {
		if device(c, other) == own {
			sharers++
		}
	}
	return sharers
}

// device is the file system of a host's data folder. One that does not exist yet will be made in the cluster's folder.
func device(c *deploy.Cluster, host int) uint64 {
	var info unix.Stat_t
	if unix.Stat(c.DataDir(host), &info) != nil {
		_ = unix.Stat(c.Dir, &info) // opening the data folder reports what is wrong
	}
	return info.Dev
}

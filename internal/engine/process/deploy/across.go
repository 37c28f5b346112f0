package deploy

import "slices"

// Across lists up to n machines that are unlikely to fail together with a host's, or with each other, as the hosts that each has.
// It starts halfway round the ring, since machines that are listed together tend to fail together, and takes zones in turn.
// In a cluster on one machine, each host stands for a machine.
func (c *Cluster) Across(host, n int) (machines [][]int) {
	var ring [][]int
	own := 0
	for id, h := range c.Hosts {
		if id == 0 || h.Machine == "" || h.Machine != c.Hosts[id-1].Machine {
			ring = append(ring, nil)
		}
		ring[len(ring)-1] = append(ring[len(ring)-1], id)
		if id == host {
			own = len(ring) - 1
		}
	}
	opposite := (own + len(ring)/2) % len(ring)
	left := slices.DeleteFunc(slices.Concat(ring[opposite:], ring[:opposite]), func(hosts []int) bool { return slices.Contains(hosts, host) })
	taken := map[string]int{c.Hosts[host].Zone: 1}
	for len(left) > 0 && len(machines) < n {
		next := slices.MinFunc(left, func(a, b []int) int { return taken[c.Hosts[a[0]].Zone] - taken[c.Hosts[b[0]].Zone] })
		taken[c.Hosts[next[0]].Zone]++
		machines = append(machines, next)
		left = slices.DeleteFunc(left, func(hosts []int) bool { return hosts[0] == next[0] })
	}
	return machines
}

package verdict

import (
	"slices"

	"instep/internal/engine/process/deploy"
)

// MaxCheckers is how many machines may in turn check one share.
const MaxCheckers = 3

// Share is the groups that are checked together: those whose first nodes are on one machine. They have the same machines,
// so a checker replays about as many nodes as its own machine runs. A cluster on one machine is one share.
type Share struct {
	ID     int
	Groups []int
	Hosts  []int // that hold the groups' nodes
	// Checkers are the machines that may check it. Each does so while those before it are silent.
	Checkers []string
}

// Shares divides a cluster's groups.
func Shares(c *deploy.Cluster) (shares []Share) {
	byHome := map[string]int{}
	for g := range c.Groups {
		home := c.Hosts[c.Group(g)[0].Host].Machine
		if _, known := byHome[home]; !known {
			byHome[home] = len(shares)
			shares = append(shares, Share{ID: len(shares), Checkers: checkers(c, c.Group(g)[0].Host)})
		}
		s := &shares[byHome[home]]
		s.Groups = append(s.Groups, g)
		for _, n := range c.Group(g) {
			s.Hosts = append(s.Hosts, n.Host)
		}
	}
	for i := range shares {
		slices.Sort(shares[i].Hosts)
		shares[i].Hosts = slices.Compact(shares[i].Hosts)
	}
	return shares
}

// checkers lists machines that seldom fail together with a host's, and then its own if those are few.
func checkers(c *deploy.Cluster, host int) (machines []string) {
	for _, hosts := range c.Across(host, MaxCheckers) {
		machines = append(machines, c.Hosts[hosts[0]].Machine)
	}
	machines = slices.Compact(append(machines, c.Hosts[host].Machine))
	return machines[:min(len(machines), MaxCheckers)]
}

// Audience lists the machines that are sent the share's reports.
func (s Share) Audience(c *deploy.Cluster) []string {
	machines := slices.Clone(s.Checkers)
	for _, host := range s.Hosts {
		machines = append(machines, c.Hosts[host].Machine)
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

package verdict

import (
	"slices"

	"instep/internal/engine/process/deploy"
)

// MaxCheckers is how many machines may in turn check one share.
const MaxCheckers = 3

// Share is groups that are checked together. There is one share for each machine, or for each group if those are
// fewer, so a checker replays about as many nodes as its own machine runs. A cluster on one machine is one share.
type Share struct {
	ID     int
	Groups []int // consecutive, since placement gives such groups the same hosts
	Hosts  []int // that hold the groups' nodes
	// Checkers are the machines that may check it. Each does so while those before it are silent.
	Checkers []string
}

// Shares divides a cluster's groups.
func Shares(c *deploy.Cluster) []Share {
	machines := machinesOf(c)
	shares := make([]Share, min(c.Groups, len(machines)))
	for g := range c.Groups {
		s := &shares[g*len(shares)/c.Groups]
		s.Groups = append(s.Groups, g)
		for _, n := range c.Group(g) {
			s.Hosts = append(s.Hosts, n.Host)
		}
	}
	for i := range shares {
		shares[i].ID = i
		slices.Sort(shares[i].Hosts)
		shares[i].Hosts = slices.Compact(shares[i].Hosts)
	}
	chooseCheckers(c, machines, shares)
	return shares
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

package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"instep/internal/engine/process/admin"
)

// Outage says what would open some groups that lack a majority of sure nodes.
type Outage struct {
	Groups []int  `json:"groups"`
	Remedy string `json:"remedy"`
}

// noteOutage follows a group that does not serve.
func (s *Status) noteOutage(group []Node) {
	remedy := s.remedy(group)
	if remedy == "" {
		return
	}
	i := slices.IndexFunc(s.Outages, func(o Outage) bool { return o.Remedy == remedy })
	if i < 0 {
		i, s.Outages = len(s.Outages), append(s.Outages, Outage{Remedy: remedy})
	}
	s.Outages[i].Groups = append(s.Outages[i].Groups, group[0].Group)
}

// remedy is empty for a group that may open by itself.
func (s *Status) remedy(group []Node) string {
	var absent []string
	counting, unsure := 0, 0
	for _, n := range group {
		switch {
		case n.Unsure || n.Role == string(admin.Sealed):
			unsure++
		case !n.Up():
			absent = append(absent, cmp.Or(n.Machine, fmt.Sprint("host ", n.Host)))
		case s.reports[n.Host].Unlinked == "" && !n.outlived:
			counting++
		}
	}
	if empty := slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return !n.Unsure || !n.leaderless || n.term > 0 || n.progress > 0 }); len(absent) == 0 && len(empty) > len(group)/2 {
		return `most of the disks are empty: bring their data back, or give up what only they held, with "instep trust"`
	} else if len(absent) == 0 || counting > len(group)/2 || counting+len(absent) == len(group) {
		return ""
	}
	slices.Sort(absent)
	remedy := "start " + strings.Join(absent, ", ") + ", on an empty disk if need be"
	if unsure > 0 {
		remedy += `; or give up what only absent nodes hold, with "instep trust"`
	}
	return remedy
}

// outlivedHosts has those that have given a report, and whose present life a peer refuses.
func (s *Status) outlivedHosts() map[int]bool {
	outlived := map[int]bool{}
	for _, peer := range s.reports {
		if peer == nil {
			continue
		}
		for host, life := range peer.Outlived {
			if host >= 0 && host < len(s.reports) && s.reports[host] != nil && s.reports[host].Life == life {
				outlived[host] = true
			}
		}
	}
	return outlived
}

const outlivedProblem = "its host has since run on another computer, which may have later writes: run it only there, or else "

// outlivedAdvice ends outlivedProblem, given the groups of the node's host. A reboot comes last, since peers then no longer
// know that the disk is old: with old_disks = 0, it would make a majority that lacks the absent nodes' writes.
func (s *Status) outlivedAdvice(n Node, groups []int) string {
	advice := fmt.Sprintf("stop host %d, delete %s, and start it", n.Host, n.whereItsDataIs())
	for _, g := range groups {
		if !slices.Contains(s.Down, g) {
			continue
		} else if slices.ContainsFunc(s.Group(g), func(other Node) bool { return !other.Up() }) {
			return "leave it as it is until the absent hosts are back"
		}
		advice = "reboot this one if its groups stay down"
	}
	return advice
}

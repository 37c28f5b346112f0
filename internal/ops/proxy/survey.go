package proxy

import (
	"errors"
	"net"
	"slices"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/resp"
)

// Nodes move to other machines, and upgrades bring commands. So the proxy asks for both now and then.
const (
	surveyEvery   = 30 * time.Second
	surveySoon    = time.Second // after a sign of a change
	surveyTimeout = 5 * time.Second
)

var (
	errForeign = errors.New("it is not the node that the proxy knew at this address")
	errShards  = errors.New("its reply to CLUSTER SHARDS is not that of a cluster of instep")
)

// layout is what is fixed for a cluster's life.
type layout struct {
	groups []*group
	bySlot [deploy.Slots]*group
	byNode map[string]*group // by the node's id, which no other cluster has
}

// surveyor is what the proxy last learnt of the rest.
type surveyor struct {
	commands    map[string]command
	responsive  string // the address that last answered an inquiry
	surveyedAt  time.Duration
	isSurveying bool
	isOutdated  bool
	hasFailed   bool
	lookouts    []*lookout
}

// shard is an item of the reply to CLUSTER SHARDS. At a node's address it is a group, whose leader comes first.
type shard struct {
	ranges     [][2]int // the first and the last of each run of slots
	ids, addrs []string
}

func (s shard) owns(slot int) bool {
	return slices.ContainsFunc(s.ranges, func(r [2]int) bool { return r[0] <= slot && slot <= r[1] })
}

func parseShards(reply resp.Reply) (shards []shard, err error) {
	for _, item := range reply.Items {
		slots, nodes := field(item, "slots").Items, field(item, "nodes").Items
		if len(slots) == 0 || len(slots)%2 != 0 || len(nodes) == 0 {
			return nil, errShards
		}
		var s shard
		for pair := range slices.Chunk(slots, 2) {
			first, last := integer(pair[0]), integer(pair[1])
			if first < 0 || last < first || last >= deploy.Slots {
				return nil, errShards
			}
			s.ranges = append(s.ranges, [2]int{first, last})
		}
		for _, n := range nodes {
			s.ids = append(s.ids, content(field(n, "id")))
			s.addrs = append(s.addrs, net.JoinHostPort(content(field(n, "endpoint")), content(field(n, "port"))))
		}
		shards = append(shards, s)
	}
	if len(shards) == 0 {
		return nil, errShards
	}
	return shards, nil
}

// addrs gives those of all nodes, from one that is likely to answer.
func (p *proxy) addrs() (all []string) {
	for _, g := range p.groups {
		all = append(all, g.addrs...)
	}
	from := max(slices.Index(all, p.responsive), 0)
	return slices.Concat(all[from:], all[:from])
}

// surveyIfDue asks the known nodes. If none answers as one of this cluster, the seeds say which cluster is served.
func (p *proxy) surveyIfDue() {
	age := p.net.Now() - p.surveyedAt
	if p.isSurveying || age < surveySoon || age < surveyEvery && !p.isOutdated {
		return
	}
	p.isSurveying = true
	p.isOutdated = false
	p.survey(p.addrs(), false, func(err error) {
		if err == nil {
			p.endSurvey(nil)
		} else {
			p.discover(p.endSurvey)
		}
	})
}

func (p *proxy) endSurvey(err error) {
	if err != nil && !p.hasFailed {
		p.Log("The cluster is out of reach: %v", err)
	} else if err == nil && p.hasFailed {
		p.Log("The cluster answers again.")
	}
	if err == nil {
		p.postLookouts()
	}
	p.hasFailed = err != nil
	p.isSurveying = false
	p.surveyedAt = p.net.Now()
}

// discover finds nodes by way of the seeds, and surveys them. A host's own map has hosts for masters, but nodes for replicas.
func (p *proxy) discover(done func(error)) {
	var nodes []string
	p.inquire(&inquiry{addrs: p.Seeds, script: p.loggedIn().add("CLUSTER", "SHARDS"), timeout: surveyTimeout,
		judge: func(_ string, replies [][]byte) error {
			shards, err := parseShards(parse(replies[0]))
			for _, s := range shards {
				nodes = append(nodes, s.addrs[min(1, len(s.addrs)-1):]...)
			}
			return err
		},
		done: func(err error) {
			if err == nil {
				p.survey(nodes, true, done)
			} else {
				done(err)
			}
		}})
}

// survey takes the commands and the addresses from the first of some nodes that has a majority.
// Each one before it can only add addresses. Without such a node, or for a new cluster, it is enough that one has answered.
func (p *proxy) survey(nodes []string, mayBeNew bool, done func(error)) {
	hasAnswer := false
	var y *inquiry
	y = &inquiry{addrs: nodes, script: p.loggedIn().add("CLUSTER", "SHARDS").add("COMMAND"), needsProof: true, timeout: surveyTimeout,
		judge: func(_ string, replies [][]byte) error {
			shards, err := parseShards(parse(replies[0]))
			if err != nil {
				return err
			}
			commands, err := parseCommands(parse(replies[1]))
			isKnown := slices.EqualFunc(shards, p.groups, func(s shard, g *group) bool { return p.byNode[s.ids[0]] == g })
			if err == nil && !isKnown {
				if err = errForeign; mayBeNew {
					err = p.adopt(shards)
				}
			}
			if err != nil {
				return err
			}
			hasAnswer = true
			if isKnown && !isProven(replies) {
				for i, s := range shards {
					y.addrs = append(y.addrs, p.groups[i].learn(s.addrs...)...)
				}
				return errUnproven
			}
			p.commands = commands
			for i, s := range shards {
				p.groups[i].addrs = s.addrs
			}
			return nil
		},
		done: func(err error) {
			if hasAnswer {
				p.isOutdated = p.isOutdated || err != nil
				err = nil
			}
			done(err)
		}}
	p.inquire(y)
}

// adopt begins to serve a cluster. What was on its way to another is never sent to this one, and expires.
func (p *proxy) adopt(shards []shard) error {
	fresh := &layout{byNode: map[string]*group{}}
	for _, s := range shards {
		g := newGroup(p, s)
		fresh.groups = append(fresh.groups, g)
		for _, r := range s.ranges {
			for slot := r[0]; slot <= r[1]; slot++ {
				if fresh.bySlot[slot] != nil {
					return errShards
				}
				fresh.bySlot[slot] = g
			}
		}
		for _, id := range s.ids {
			fresh.byNode[id] = g
		}
	}
	if slices.Contains(fresh.bySlot[:], nil) {
		return errShards
	} else if err := p.moveRecord(fresh); err != nil {
		return err
	}
	for _, g := range p.groups {
		g.retire()
	}
	if len(p.groups) > 0 {
		p.Log("Another cluster has taken the place of the last, and is now served.")
	}
	p.layout = fresh
	return nil
}

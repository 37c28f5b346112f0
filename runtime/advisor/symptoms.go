package advisor

import (
	"math"
	"slices"
	"time"
)

// symptom is a way in which a host is much worse than most hosts of a group.
type symptom uint8

const (
	none symptom = iota
	slowNetwork
	lossyNetwork
	slowDisk
	noClients
	lostLead
)

// rule says when a symptom makes a host sick.
type rule struct {
	name string
	// A figure is a symptom if it is above factor times the median of the group, plus margin.
	factor, margin int64
	// patience is how long the symptom must last, and recovery how long it must then be gone.
	patience, recovery time.Duration
}

var rules = [...]rule{
	slowNetwork:  {"its round trips are long", 2, int64(20 * time.Millisecond), 500 * time.Millisecond, 3 * time.Second},
	lossyNetwork: {"it loses packets", 3, million / 50, 1100 * time.Millisecond, 3 * time.Second},
	slowDisk:     {"its disk is slow", 3, int64(25 * time.Millisecond), 1500 * time.Millisecond, 3 * time.Second},
	// A clientWatch has its own patience. Only a client can show that this symptom is gone, so a second trial costs an outage.
	noClients: {name: "clients do not reach it", patience: time.Nanosecond, recovery: 30 * time.Second},
	lostLead:  {name: "it did not keep the lead that it was handed", recovery: 30 * time.Second},
}

// unknown is the figure of a host or a link that is not heard from.
const unknown = math.MaxInt64

// panel compares the members of one group. All its slices are by index in the group.
type panel struct {
	hosts   []int
	members []*figures // nil for one that is not heard from, or whose node has stopped

	own, links, sorted []int64 // space for figures
}

func roundTripOf(l *linkFigures) int64 { return int64(l.roundTrip) }
func lossOf(l *linkFigures) int64      { return l.loss }

// link is the worse of two members' views of their link. It is unknown unless each hears the other.
func (p *panel) link(a, b int, figure func(*linkFigures) int64) int64 {
	if p.members[a] == nil || p.members[b] == nil {
		return unknown
	}
	there, back := p.members[a].link(p.hosts[b]), p.members[b].link(p.hosts[a])
	if there == nil || back == nil {
		return unknown
	}
	return max(figure(there), figure(back))
}

// linksOf gives the figure of each link of a member. The result is valid until the next call.
func (p *panel) linksOf(member int, figure func(*linkFigures) int64) []int64 {
	p.links = p.links[:0]
	for other := range p.members {
		p.links = append(p.links, p.link(member, other, figure))
	}
	return p.links
}

// toMajority is the worst link that a member needs to reach a majority. Links to a sick minority do not count against it.
func (p *panel) toMajority(member int, figure func(*linkFigures) int64) int64 {
	links := p.linksOf(member, figure)
	slices.Sort(links)
	return links[len(links)/2-1]
}

// reachesMajority reports whether a member could win an election.
func (p *panel) reachesMajority(member int) bool { return p.toMajority(member, roundTripOf) != unknown }

// reachesAllOf reports whether a member reaches the leader, and every other member that the leader does.
func (p *panel) reachesAllOf(member, leader int) bool {
	for other := range p.members {
		needed := other == leader || p.link(leader, other, roundTripOf) != unknown
		if other != member && needed && p.link(member, other, roundTripOf) == unknown {
			return false
		}
	}
	return true
}

// examine sets each member's symptom.
func (p *panel) examine(leader int, symptoms []symptom) {
	clear(symptoms)
	p.compare(lossyNetwork, symptoms, func(member int) int64 { return p.toMajority(member, lossOf) })
	// Followers send each other too little to measure a loss well, so their links to the leader count too.
	p.mark(lossyNetwork, symptoms, p.linksOf(leader, lossOf))
	// A leader without clients sends as little. One stall would then look like a lasting loss.
	if f := p.members[leader]; f != nil && f.quiet > time.Second {
		symptoms[leader] = none
	}
	p.compare(slowDisk, symptoms, func(member int) int64 { return int64(p.members[member].flush) })
	p.compare(slowNetwork, symptoms, func(member int) int64 { return p.toMajority(member, roundTripOf) })
	for member, f := range p.members {
		if f != nil && f.stranded {
			symptoms[member] = noClients
		}
	}
}

// compare gives a symptom to the members whose figure is far above the median.
func (p *panel) compare(s symptom, symptoms []symptom, figure func(member int) int64) {
	p.own = p.own[:0]
	for member, f := range p.members {
		if f == nil {
			p.own = append(p.own, unknown)
		} else {
			p.own = append(p.own, figure(member))
		}
	}
	p.mark(s, symptoms, p.own)
}

func (p *panel) mark(s symptom, symptoms []symptom, figures []int64) {
	p.sorted = slices.DeleteFunc(append(p.sorted[:0], figures...), func(figure int64) bool { return figure == unknown })
	if len(p.sorted) == 0 {
		return
	}
	slices.Sort(p.sorted)
	limit := rules[s].factor*p.sorted[(len(p.sorted)-1)/2] + rules[s].margin
	for member, figure := range figures {
		if figure != unknown && figure > limit {
			symptoms[member] = s
		}
	}
}

const (
	// Each relapse doubles a host's time to recover, up to maxRecovery. After that long without one, they are forgotten.
	maxRecovery = 10 * time.Minute
	// evidenceFade is how long it takes without a symptom to cancel evidence that was nearly enough.
	evidenceFade = time.Second
)

// verdict is one member's health, with hysteresis.
type verdict struct {
	cause      symptom       // why it is sick, or none
	evidence   float64       // it falls sick at 1
	troubledAt time.Duration // when it last had a symptom, or was out of reach
	recovery   time.Duration // from its last sickness
	wellAt     time.Duration // when that ended
}

func (v *verdict) sick() bool { return v.cause != none }

// observe takes the symptom that a member has had for some time.
func (v *verdict) observe(now, elapsed time.Duration, s symptom) {
	if s == none {
		v.evidence = max(0, v.evidence-float64(elapsed)/float64(evidenceFade))
		if v.sick() && now >= v.troubledAt+v.recovery {
			v.cause = none
			v.wellAt = now
		}
		return
	}
	v.troubledAt = now
	v.evidence = min(1, v.evidence+float64(elapsed)/float64(rules[s].patience))
	if v.evidence == 1 && !v.sick() {
		v.fallSick(now, s)
	}
}

func (v *verdict) fallSick(now time.Duration, s symptom) {
	if now > v.wellAt+maxRecovery {
		v.recovery = 0
	}
	v.cause = s
	v.troubledAt = now
	v.recovery = min(max(2*v.recovery, rules[s].recovery), maxRecovery)
}

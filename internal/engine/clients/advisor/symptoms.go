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
	// A figure is a symptom if it is above factor times the median of the group, plus margin and the group's noise.
	factor, margin int64
	// patience is how long the symptom must last. If it comes and goes, fade is how long it takes to forget that much of it.
	patience, fade time.Duration
	// recovery is how long the symptom must be gone from a sick host.
	recovery time.Duration
}

var rules = [...]rule{
	slowNetwork: {name: "its round trips are long", factor: 2, margin: int64(20 * time.Millisecond),
		patience: time.Second, fade: time.Second, recovery: 3 * time.Second},
	// A link with little traffic often has a spell without a loss.
	lossyNetwork: {name: "it loses packets", factor: 3, margin: million / 50,
		patience: 1100 * time.Millisecond, fade: 4 * time.Second, recovery: 3 * time.Second},
	slowDisk: {name: "its disk is slow", factor: 3, margin: int64(25 * time.Millisecond),
		patience: 1500 * time.Millisecond, fade: time.Second, recovery: 3 * time.Second},
	// A clientWatch has its own patience. Only a client can show that this symptom is gone, so a second trial costs an outage.
	noClients: {name: "clients do not reach it", patience: time.Nanosecond, fade: time.Second, recovery: 30 * time.Second},
	lostLead:  {name: "it did not keep the lead that it was handed", recovery: 30 * time.Second},
}

// unknown is the figure of a host or a link that is not heard from.
const unknown = math.MaxInt64

// panel compares the members of one group. All its slices are by index in the group.
type panel struct {
	hosts    []int
	verdicts []verdict
	members  []*figures // nil for one that is not heard from, or whose node has stopped

	jitter, slowness noise // of the network, and of the disks

	own, links, sorted []int64 // space for figures
}

func roundTripOf(l *linkFigures) int64 { return int64(l.roundTrip) }
func jitterOf(l *linkFigures) int64    { return int64(max(l.smoothed-l.roundTrip, 0)) }
func lossOf(l *linkFigures) int64      { return l.loss }

// link is the worse of two members' views of their link. It is unknown unless each hears the other.
func (p *panel) link(a, b int, figure func(*linkFigures) int64) int64 {
	if p.members[a] == nil || p.members[b] == nil {
		return unknown
	}
	there := p.members[a].link(p.hosts[b])
	back := p.members[b].link(p.hosts[a])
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
func (p *panel) examine(elapsed time.Duration, leader int, symptoms []symptom) {
	clear(symptoms)
	p.mark(lossyNetwork, symptoms, p.allToMajority(lossOf), 0)
	// Followers send each other too little to measure a loss well, so their links to the leader count too.
	p.mark(lossyNetwork, symptoms, p.linksOf(leader, lossOf), 0)
	// A leader without clients sends as little. One stall would then look like a lasting loss.
	if f := p.members[leader]; f != nil && f.quiet > time.Second {
		symptoms[leader] = none
	}
	flushes := p.all(func(member int) int64 { return int64(p.members[member].flush) })
	p.mark(slowDisk, symptoms, flushes, p.slowness.observe(elapsed, p.median(flushes)))
	jitter := p.jitter.observe(elapsed, p.median(p.allToMajority(jitterOf)))
	p.mark(slowNetwork, symptoms, p.allToMajority(roundTripOf), jitter)
	for member, f := range p.members {
		if f != nil && f.stranded {
			symptoms[member] = noClients
		}
	}
}

// all gives a figure of each member. The result is valid until the next call.
func (p *panel) all(figure func(member int) int64) []int64 {
	p.own = p.own[:0]
	for member, f := range p.members {
		if f == nil {
			p.own = append(p.own, unknown)
		} else {
			p.own = append(p.own, figure(member))
		}
	}
	return p.own
}

func (p *panel) allToMajority(figure func(*linkFigures) int64) []int64 {
	return p.all(func(member int) int64 { return p.toMajority(member, figure) })
}

// median is that of the known figures, or 0.
func (p *panel) median(figures []int64) int64 {
	p.sorted = slices.DeleteFunc(append(p.sorted[:0], figures...), func(figure int64) bool { return figure == unknown })
	if len(p.sorted) == 0 {
		return 0
	}
	slices.Sort(p.sorted)
	return p.sorted[(len(p.sorted)-1)/2]
}

// mark gives a symptom to the members whose figure is far above the median.
func (p *panel) mark(s symptom, symptoms []symptom, figures []int64, noise int64) {
	limit := rules[s].factor*p.median(figures) + rules[s].margin
	for member, figure := range figures {
		// Noise excuses no member that is known to be sick, or it would seem to recover.
		if figure != unknown && figure > limit && (figure > limit+noise || p.verdicts[member].cause == s) {
			symptoms[member] = s
		}
	}
}

// When all machines are short of CPU or share a busy disk, each in turn is far worse than the median for a while.
// The median then has bad moments too. So a group tolerates noiseFactor times the worst of those, up to maxNoise.
const (
	noiseFactor   = 3
	maxNoise      = 500 * time.Millisecond
	noiseHalfLife = 15 * time.Second
)

// noise is the highest that a median has lately been, in nanoseconds.
type noise float64

// observe takes the present median, and gives what to tolerate.
func (n *noise) observe(elapsed time.Duration, median int64) int64 {
	faded := float64(*n) * math.Exp2(-elapsed.Seconds()/noiseHalfLife.Seconds())
	*n = noise(min(max(faded, float64(median)), float64(maxNoise/noiseFactor)))
	return int64(noiseFactor * *n)
}

// Each relapse doubles a host's time to recover, up to maxRecovery. After that long without one, they are forgotten.
const maxRecovery = 10 * time.Minute

// verdict is one member's health, with hysteresis.
type verdict struct {
	cause      symptom       // why it is sick, or none
	evidence   float64       // it falls sick at 1
	last       symptom       // that it has had
	troubledAt time.Duration // when it last had a symptom, or was out of reach
	recovery   time.Duration // from its last sickness
	wellAt     time.Duration // when that ended
}

func (v *verdict) sick() bool { return v.cause != none }

// observe takes the symptom that a member has had for some time.
func (v *verdict) observe(now, elapsed time.Duration, s symptom) {
	if s == none {
		if v.evidence > 0 {
			v.evidence = max(0, v.evidence-float64(elapsed)/float64(rules[v.last].fade))
		}
		if v.sick() && now >= v.troubledAt+v.recovery {
			v.cause = none
			v.wellAt = now
		}
		return
	}
	v.last = s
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

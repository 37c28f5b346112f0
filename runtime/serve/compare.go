package serve

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
)

// A host may start on an earlier copy of its cluster file, with a password that has ended since, or with weaker settings.
// Every machine has confirmed such a change. So the host asks all its peers before it starts, and takes what is later.
// It trusts its passwords and old_disks only when it has heard a majority of a group, and nobody has turned down its secret.
// A design that serves with fewer needs the operator to name the machines that are absent.

// The pause before a silent host is asked again grows between these. One that starts does not wait to be asked.
const (
	firstComparePause = 50 * time.Millisecond
	lastComparePause  = 500 * time.Millisecond
)

// mostStrangers is how many hosts are asked by one that shares no group.
const mostStrangers = 4

// comparison is what a host has learnt from comparing its cluster file with others'. Any goroutine may use it.
type comparison struct {
	machine machine.Machine
	host    int
	log     *slog.Logger
	others  []int
	absent  []string // machines that are off, by the operator's word
	// asking ends when most of each of its groups has been heard, or the host stops.
	asking context.Context
	stop   context.CancelFunc
	news   chan struct{} // holds a value if a host has been heard since the last was taken

	mu        sync.Mutex
	heard     map[int]bool
	late      map[int]bool  // those that have let a question time out, and are not waited for again
	word      deploy.Wanted // the latest settings that any has
	secretAge int           // the highest of those that have turned the host's secret down
	hasAsked  bool
	// owesStrictness says that the machine has missed strict_writes=libraries, and could not save it.
	// So it is under a supervisor of release 0.5.0, as when its whole disk has gone back.
	owesStrictness atomic.Bool
}

// newComparison withholds a host's passwords, if other machines may know better.
func newComparison(m machine.Machine, host int, absent []string, log *slog.Logger) *comparison {
	p := &comparison{machine: m, host: host, log: log, absent: absent,
		news: make(chan struct{}, 1), heard: map[int]bool{}, late: map[int]bool{}, word: deploy.Wanted{}}
	p.asking, p.stop = context.WithCancel(context.Background())
	p.others = p.othersIn(m.Cluster)
	if m.Hosts[host].Machine == "" {
		p.others = nil
	}
	m.WithholdPasswords(m.Password != "" && len(p.others) > 0)
	return p
}

// othersIn gives the host's peers or, if it has none, some hosts of other machines.
func (p *comparison) othersIn(c *deploy.Cluster) (others []int) {
	if peers := c.Peers(p.host); len(peers) > 0 {
		return peers
	}
	hosts := c.HostIDs()
	for i := range hosts {
		if h := c.Hosts[hosts[(p.host+i)%len(hosts)]]; h.Machine != c.Hosts[p.host].Machine && len(others) < mostStrangers {
			others = append(others, h.ID)
		}
	}
	return others
}

// askAll returns once each of the others has been heard, or has been given its time.
func (p *comparison) askAll() {
	p.mu.Lock()
	due := slices.DeleteFunc(slices.Clone(p.others), func(other int) bool { return p.heard[other] || p.late[other] })
	p.mu.Unlock()
	admin.Each(due, func(other int) error { return p.compareWith(p.asking, other) })
}

// ask comes just before the boot, when others can ask too. It goes on asking the silent ones.
func (p *comparison) ask() {
	p.askAll()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hasAsked = true
	p.judge()
	for _, other := range p.others {
		if !p.heard[other] {
			go p.keepAsking(other)
		}
	}
}

func (p *comparison) keepAsking(other int) {
	pause := firstComparePause
	for machine.Sleep(p.asking, pause) == nil && p.compareWith(p.asking, other) != nil {
		pause = min(2*pause, lastComparePause)
	}
}

func (p *comparison) compareWith(ctx context.Context, other int) error {
	client, err := admin.NewClient(p.machine.Current()) // the other may have a new address
	if err != nil {
		return err
	}
	asked := time.Now()
	theirs, err := client.Compare(ctx, other, p.offer())
	if err == nil {
		return p.hear(other, theirs)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.late[other] = time.Since(asked) >= admin.AskTimeout
	if refused, isRefusal := errors.AsType[*admin.Refusal](err); isRefusal && refused.Status == http.StatusUnauthorized && refused.SecretAge > max(p.secretAge, p.machine.SecretAge()) {
		p.secretAge = refused.SecretAge
		p.log.Error("this machine's secret has ended; if it still belongs to the cluster, copy "+deploy.FileName+" from another", "says", other)
	}
	return err
}

// offer is what the host shows to another.
func (p *comparison) offer() admin.Offer {
	word := versions.Folder{Cluster: p.machine.Cluster}.InForce(p.machine.Wanted())
	return admin.Offer{Roster: p.machine.Current().Roster(), From: &p.host, Wanted: word}
}

// hear saves another host's credentials and settings if they are later, and counts that host.
func (p *comparison) hear(other int, theirs admin.Offer) error {
	if err := p.machine.AdoptCredentials(theirs.Roster); err != nil {
		return err
	}
	if missed := theirs.Wanted.Since(p.machine.Wanted()).Assignments(); missed != nil {
		// They may need a version that the machine has yet to fetch. Its supervisor sees to both.
		if _, err := saveSettings(context.WithoutCancel(p.asking), p.machine, p.host, admin.SettingsChange{Assignments: missed}); err != nil {
			p.log.Warn("cannot take the settings that this machine has missed", "reason", err)
			if slices.Contains(missed, "strict_writes=libraries") {
				p.owesStrictness.Store(true)
			}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.word.Merge(theirs.Wanted)
	p.heard[other] = true
	p.judge()
	select {
	case p.news <- struct{}{}:
	default:
	}
	return nil
}

// judge lets passwords be taken, if enough hosts have been heard. It needs the lock.
func (p *comparison) judge() {
	nodes := p.machine.NodesOn(p.host)
	if !slices.ContainsFunc(nodes, p.vouchesFor) && (len(nodes) > 0 || len(p.heard) == 0 || !p.hasAsked) { // a spare has only metrics to show
		return
	}
	p.machine.WithholdPasswords(false)
	if !slices.ContainsFunc(nodes, func(n deploy.Node) bool { return !p.vouchesFor(n) }) {
		p.stop()
	}
}

// vouchesFor reports whether a node may rely on what has been heard. It needs the lock.
func (p *comparison) vouchesFor(own deploy.Node) bool {
	return len(p.others) == 0 ||
		p.areMost(p.machine.Cluster, own.Group, func(host int) bool { return p.heard[host] }) && p.hasAsked && p.secretAge <= p.machine.SecretAge()
}

// areMost reports whether the host and those that it has heard are most of a group. Embedded and absent nodes need not be heard.
func (p *comparison) areMost(c *deploy.Cluster, group int, isHeard func(host int) bool) bool {
	lead := 0
	for _, n := range c.Group(group) {
		if n.Host == p.host || isHeard(n.Host) {
			lead++
		} else if h := c.Hosts[n.Host]; !h.Embedded && !slices.Contains(p.absent, h.Machine) {
			lead--
		}
	}
	return lead > 0
}

// settings gives the machine's, with the strictness that it owes.
func (p *comparison) settings() deploy.Settings {
	own := p.machine.Current().Settings
	own.StrictLibraries = own.StrictLibraries || !own.StrictWrites && p.owesStrictness.Load()
	return own
}

// oldDisks is how many old disks a node must allow for: the highest of the value that its host started with and the
// latest one, or a minority if it cannot rely on those yet.
func (p *comparison) oldDisks(n deploy.Node, started deploy.Count) (most int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	latest := p.machine.Current().OldDisks
	if missed, is := p.word.Since(p.machine.Wanted())["old_disks"]; is {
		latest = deploy.Count(missed.Value)
	}
	for _, setting := range []deploy.Count{started, latest} {
		count, isSet := setting.Value()
		if !isSet || !p.vouchesFor(n) {
			return p.machine.MostOldDisks()
		}
		most = max(most, count)
	}
	return most
}

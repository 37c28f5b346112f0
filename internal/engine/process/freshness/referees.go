package freshness

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// panels lists a host's referees, once for each of its groups: the group's other hosts. Where a group is one node, they are
// its neighbours on the machines before and after. A host is a referee of each of its own referees.
// An embedded host that keeps nothing is none, since it comes and goes as its program pleases.
func panels(c *deploy.Cluster, host int) [][]int {
	if c.Hosts[host].Machine == "" || isTransient(c.Hosts[host]) {
		return nil
	} else if c.Replicas == 1 {
		return slices.Collect(slices.Chunk(neighbours(c, host), 1)) // any one may be alone in having heard it
	}
	return groupPanels(c, host)
}

func isTransient(h deploy.Host) bool { return h.Embedded && h.Forgetful }

func groupPanels(c *deploy.Cluster, host int) (all [][]int) {
	for _, own := range c.NodesOn(host) {
		var panel []int
		for _, n := range c.Group(own.Group) {
			if n.Host != host && !isTransient(c.Hosts[n.Host]) {
				panel = append(panel, n.Host)
			}
		}
		all = append(all, panel)
	}
	return all
}

// neighbours puts the machines in a ring, and pairs each host with one of the next machine, and one of that before.
// Only a machine's last host waits for one of a higher rank, so programs that each start their hosts in order do not deadlock.
func neighbours(c *deploy.Cluster, host int) (paired []int) {
	ring := c.Machines()
	for i, name := range ring {
		for _, step := range []int{1, len(ring) - 1} {
			next := c.HostsOf(ring[(i+step)%len(ring)])
			for rank, a := range c.HostsOf(name) {
				if b := next[min(rank, len(next)-1)]; a == host && b != host {
					paired = append(paired, b)
				} else if b == host && a != host {
					paired = append(paired, a)
				}
			}
		}
	}
	slices.Sort(paired)
	return slices.Compact(paired)
}

func (h Host) referees() []int {
	all := slices.Concat(panels(h.Machine.Cluster, h.ID)...)
	slices.Sort(all)
	return slices.Compact(all)
}

// HasReferees reports whether hosts on other machines can speak of this one's disk.
func (h Host) HasReferees() bool { return len(h.referees()) > 0 }

// HasRefereesOf reports whether a host has the same referees under another cluster file.
func (h Host) HasRefereesOf(other *deploy.Cluster) bool {
	return slices.Equal(h.referees(), Host{machine.Machine{Cluster: other}, h.ID}.referees())
}

// hasChanged reports whether a machine has ever joined, or a node moved.
func hasChanged(c *deploy.Cluster) bool { return len(c.ShareRows) > 0 }

// mayBeForgotten reports whether the host may have been heard only by referees that it no longer has, and so must not pass for a new one.
// A fork is new until its move has ended. So may be a replacement on an empty disk, if every host that could know better can be asked.
func (h Host) mayBeForgotten() bool {
	m := h.Machine
	own := m.Hosts[h.ID]
	mayBeNew := own.IsPending() || own.Generation > 1 && !m.HasRun(h.ID) && len(m.HostIDs()) == len(m.Hosts)
	return hasChanged(m.Cluster) && !mayBeNew
}

func nodesOn(c *deploy.Cluster, host int) (ids []int) {
	for _, n := range c.NodesOn(host) {
		ids = append(ids, n.ID)
	}
	return ids
}

// noDiskGoesBack reports whether the cluster's settings promise that.
func (h Host) noDiskGoesBack() bool { return h.Machine.OldDisks == "0" }

// requireRefereeOf refuses to speak for a host that has stopped telling this one, since nodes have moved.
// Whoever asks all the same has an old cluster file, and perhaps a disk as old.
func (h Host) requireRefereeOf(asker int) error {
	if !hasChanged(h.Machine.Current()) {
		return nil
	}
	now, err := h.Machine.Current().BeforeFork(asker)
	if err == nil && !slices.Contains(Host{machine.Machine{Cluster: now}, h.ID}.referees(), asker) {
		return fmt.Errorf("it is no referee of host %d", asker)
	}
	return err
}

// Pending is the error of a question that is still open. It is to be asked again.
type Pending struct {
	// For says what the host waits for. It changes only when that does.
	For string
	// Cause is the error of the first referee that did not answer, if there is one.
	Cause error
}

func (p *Pending) Error() string { return p.For }

// pendingOn is Pending for the referees that gave errors. The format takes the names of their machines.
func (h Host) pendingOn(silent map[int]error, format string) *Pending {
	hosts := slices.Sorted(maps.Keys(silent))
	var names []string
	for _, id := range h.Machine.OnePerMachine(hosts) {
		names = append(names, h.Machine.Hosts[id].Machine)
	}
	return &Pending{For: fmt.Sprintf(format, strings.Join(names, ", ")), Cause: silent[hosts[0]]}
}

// Seat names a host in a question. A machine that replaces another begins a new generation, of which nothing is known.
type Seat struct {
	Host       int `json:"host"`
	Generation int `json:"generation"`
}

func (h Host) seat() Seat { return Seat{h.ID, h.Machine.Hosts[h.ID].Generation} }

// seating digests who holds the nodes of a host's groups. Each move or replacement changes it.
func seating(c *deploy.Cluster, host int) string {
	if host < 0 || host >= len(c.Hosts) {
		return ""
	}
	var seats []Seat
	for _, group := range c.GroupsOn(host) {
		for _, n := range c.Group(group) {
			seats = append(seats, Seat{n.Host, c.Hosts[n.Host].Generation})
		}
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, seats)))
}

// gather asks those of some hosts that are not in answers yet, adds theirs, and gives the errors of the others.
func gather[Answer any](ctx context.Context, h Host, hosts []int, path string, question any, answers map[int]Answer) (silent map[int]error, err error) {
	client, err := admin.NewClient(h.Machine.Current()) // a referee may have moved meanwhile
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	unheard := slices.DeleteFunc(slices.Clone(hosts), func(id int) bool { _, has := answers[id]; return has })
	return admin.Each(unheard, func(referee int) error {
		var answer Answer
		err := call(ctx, client, referee, path, question, &answer)
		if err != nil && !isOfEarlierRelease(err) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		answers[referee] = answer
		return nil
	}), nil
}

// isOfEarlierRelease reports whether a host does not know a question. It has then kept nothing, and its answer is the empty one.
func isOfEarlierRelease(err error) bool {
	refusal, isRefused := errors.AsType[*admin.Refusal](err)
	return isRefused && refusal.Status == http.StatusNotFound
}

// callTimeout leaves a resolver the time to pass over one silent name server.
const callTimeout = 4 * admin.AskTimeout

func call(ctx context.Context, client *admin.Client, host int, path string, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := json.Marshal(in)
	if err != nil {
		return err
	}
	var answer bytes.Buffer
	if err := client.Post(ctx, host, path, request, &answer); err != nil {
		return err
	}
	return json.Unmarshal(answer.Bytes(), out)
}

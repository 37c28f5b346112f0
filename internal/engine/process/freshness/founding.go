package freshness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness/evidence"
	"instep/internal/engine/process/machine"
)

// A host is founded only if each of its referees had yet to take its first step when the host's ticket was drawn.
// A referee shows that in one of two ways: it still has a ticket of its own, or it saw this one before it gave that up.
// So a referee needs no memory of the host's earlier life, and one of any release that has ever run stands in the way.
// A reboot costs a host its ticket. Its next is taken by a referee that saw an earlier one of the same disk, and has never heard from it since.

// FoundingPath is where a host answers a Seat with its Founding.
const FoundingPath = "/v1/founding"

// Founding is what a referee knows of the founding.
type Founding struct {
	// Own is its ticket, until it has booted.
	Own string `json:"own,omitempty"`
	// Seen is the asker's ticket, as the referee saw it before its first boot.
	Seen string `json:"seen,omitempty"`
	// IsStranger says that it has had neither a link nor a position from the asker.
	IsStranger bool `json:"stranger,omitempty"`
}

// seenFile has, by host, the answers on which this one was founded.
func (h Host) seenFile() string { return h.onDisk(".founders") }

// admits reports whether the referee shows that the holder of a ticket has never taken part.
func (f Founding) admits(ticket string) bool {
	return f.Own != "" || f.Seen == ticket || f.IsStranger && machine.AreOfOneDisk(f.Seen, ticket)
}

// Founding answers another host, with which it may have had a link.
func (r *Referee) Founding(asker Seat, mayHaveMet bool) (Founding, error) {
	h := r.Host
	_, unheard := os.Stat(r.file(asker))
	own, err := h.Machine.ReadTicket(h.ID) // first, since it goes only after the other file has come
	text, unread := readIfAny(h.seenFile())
	var seen map[int]Founding
	if err = errors.Join(err, unread); err == nil && text != nil {
		err = json.Unmarshal(text, &seen)
	}
	return Founding{Own: own, Seen: seen[asker.Host].Own, IsStranger: !mayHaveMet && errors.Is(unheard, fs.ErrNotExist)}, err
}

// MayFound asks whether a host that has a ticket may use it. The error is Pending while a referee has neither answered nor been excused.
// If one has run before, the ticket is void, and the host's next start is one on an empty disk.
func (h Host) MayFound(ctx context.Context, ticket string) error {
	answers := map[int]Founding{}
	silent, err := gather(ctx, h, h.referees(), FoundingPath, h.seat(), answers)
	if err != nil {
		return err
	}
	for _, referee := range slices.Sorted(maps.Keys(answers)) {
		if !answers[referee].admits(ticket) {
			return errors.Join(h.Machine.EndFounding(h.ID), fmt.Errorf("the cluster is founded only once, and machine %s has run before or was started without --found; "+
				"this host now counts as one that has lost its disk", h.Machine.Hosts[referee].Machine))
		}
	}
	if err := h.excuse(silent, answers); err != nil || len(answers) == 0 {
		return err
	}
	text, err := json.Marshal(answers)
	if err != nil {
		return err
	}
	return deploy.WriteFile(h.seenFile(), text, 0o600)
}

// excuse gives nil if no referee is silent, or if the operator vouches that just those have never run.
// That is offered only once most of each group have answered, since the others will count as disks that were lost.
func (h Host) excuse(silent map[int]error, answers map[int]Founding) error {
	if len(silent) == 0 {
		return nil
	}
	pending := h.pendingOn(silent, "it is founded once it has heard from %s that the cluster is new")
	isShort := func(panel []int) bool { return evidence.Count(panel, answers) < evidence.ToHear(len(panel)) }
	if slices.ContainsFunc(groupPanels(h.Machine.Cluster, h.ID), isShort) {
		return pending
	}
	file, isGiven := h.Machine.ConsentToStart(h.ID, pending.For)
	if isGiven {
		return nil
	}
	pending.For += "; to go on without a dead machine, vouch that this cluster has never served by creating the file " + file
	return pending
}

package watch

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

// A keeper's sealed copies may have events that a host has lost. A machine that is no longer a share's checker deletes
// them, and a new keeper takes them only from the share's checkers. So for a while the share must have both.

// Handover looks at the copies of a cluster whose shares are getting other checkers.
type Handover struct {
	*deploy.Cluster
	Client *admin.Client
}

// Bequest reports whether a machine has sealed copies of a share's logs, and whether it has filed them under the
// hosts that the nodes are on now. A machine that does not answer has none.
func (h Handover) Bequest(ctx context.Context, share verdict.Share, name string) (has, isFiled bool) {
	files := h.filesOf(ctx, name)
	isFiled = true
	for _, host := range share.Hosts {
		owner := h.Hosts[host]
		parts, err := statusesOf(files, share, host)
		for err == nil && len(parts) == 0 && owner.IsFork {
			owner = h.Hosts[owner.Parent]
			parts, err = statusesOf(files, share, owner.ID)
		}
		if err != nil {
			break
		}
		if slices.ContainsFunc(parts, func(s mirror.Status) bool { return s.State == mirror.Sealed || s.Ending == mirror.Sealed }) {
			has, isFiled = true, isFiled && owner.ID == host
		}
	}
	return has, isFiled
}

// IsDone reports whether each of a share's logs has a keeper among its checkers, and each such keeper that answers
// has asked the others for what the host has lost.
func (h Handover) IsDone(ctx context.Context, share verdict.Share) bool {
	kept := map[int]bool{}
	for rank, name := range share.Checkers {
		hosts := share.Hosts
		if rank > 0 && h.NoCopy {
			break
		} else if rank > 0 {
			hosts = exposedHosts(h.Cluster, share, 0, rank)
		}
		files := h.filesOf(ctx, name)
		for _, host := range hosts {
			parts, err := statusesOf(files, share, host)
			if err != nil {
				break
			}
			if len(parts) == 0 || slices.ContainsFunc(parts, func(s mirror.Status) bool { return s.Rank == 0 || s.Ending != "" }) {
				return false
			}
			kept[host] = true
		}
	}
	return len(kept) == len(share.Hosts)
}

func (h Handover) filesOf(ctx context.Context, name string) fs.FS {
	return mirror.FilesAt(ctx, h.Client, h.HostsOf(name))
}

// statusesOf gives those of a machine's copies of one log. An error means that the machine does not answer.
func statusesOf(files fs.FS, share verdict.Share, host int) (all []mirror.Status, _ error) {
	parts, err := mirror.AllParts(files, share.ID, host)
	for _, p := range parts {
		status, err := p.Status()
		if errors.Is(err, mirror.ErrUnavailable) {
			return nil, err
		} else if err == nil {
			all = append(all, status)
		}
	}
	return all, err
}

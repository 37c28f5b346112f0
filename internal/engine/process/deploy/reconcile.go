package deploy

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"instep/internal/engine/process/placement"
)

// Copies of a folder that could not reach each other may each have made a revision of the same number.
// So a number only says which roster to take. Whether a host has a change is judged by the content.

// Shares reports whether a roster has this cluster's revision, hosts and credentials.
func (c *Cluster) Shares(r Roster) bool {
	theirs, err := c.describedBy(r)
	return err == nil && theirs.Revision == c.Revision && c.sameContent(theirs)
}

// Digest names the revision and the content of a host's roster. It is keyed, so it shows nothing of a password.
func (c *Cluster) Digest(r Roster) (string, error) {
	theirs, err := c.describedBy(r)
	if err != nil {
		return "", err
	}
	return hex.EncodeToString(c.Prove(theirs.digested())), nil
}

func (c *Cluster) hasDigest(digest string) bool {
	proof, _ := hex.DecodeString(digest) // a malformed one proves nothing
	return c.IsProof(proof, c.digested())
}

func (c *Cluster) digested() []byte {
	content := []any{"roster", c.Revision, c.Hosts, c.common()}
	if len(c.ShareRows) > 0 { // or else the nodes follow from the hosts, and release 0.4.0 must get the same
		content = append(content, c.Nodes, c.ShareRows)
	}
	text, _ := json.Marshal(content) // it has only strings, numbers and Booleans
	return text
}

// IsEditOf reports whether c has the numbers of a roster, and other addresses, passwords or uses of TLS.
// Certificates are left out, since each machine may have its own.
func (c *Cluster) IsEditOf(r Roster) bool {
	theirs, err := c.describedBy(r)
	if err != nil || theirs.Revision != c.Revision || theirs.Rotation != c.Rotation || len(r.Credentials) == 0 {
		return false
	}
	return !slices.Equal(c.Hosts, theirs.Hosts) || !slices.Equal(c.Nodes, theirs.Nodes) ||
		c.Password != theirs.Password || c.LastPassword != theirs.LastPassword || c.TLS.Clients != theirs.TLS.Clients || c.TLS.Peers != theirs.TLS.Peers
}

// describedBy is the cluster as a roster has it, whether that is newer or not.
func (c *Cluster) describedBy(r Roster) (*Cluster, error) {
	if r.ID != c.ID || len(r.Nodes) != len(c.Nodes) {
		return nil, fmt.Errorf("the roster is of cluster %s, not %s", r.ID, c.ID)
	}
	theirs := *c
	theirs.Revision, theirs.Hosts, theirs.Nodes, theirs.ShareRows = r.Revision, r.Hosts, r.Nodes, r.Shares
	if err := theirs.Reindex(); err != nil {
		return nil, err
	} else if len(r.Credentials) == 0 {
		return &theirs, nil // it is from a release that cannot rotate
	}
	given, err := c.unseal(r.Credentials)
	theirs.Rotation, theirs.Password, theirs.LastPassword, theirs.TLS = given.Rotation, given.Password, given.LastPassword, given.TLS
	return &theirs, err
}

func (c *Cluster) sameContent(other *Cluster) bool {
	return slices.Equal(c.Hosts, other.Hosts) && c.HasPlacementOf(other) && c.common() == other.common()
}

// HasPlacementOf compares what joins and moves change.
func (c *Cluster) HasPlacementOf(other *Cluster) bool {
	return slices.EqualFunc(c.Hosts, other.Hosts, func(a, b Host) bool { return a.Stage == b.Stage && isSameHost(a, b) }) &&
		slices.EqualFunc(c.Nodes, other.Nodes, func(a, b Node) bool { return a.Host == b.Host && a.Goal == b.Goal }) &&
		slices.EqualFunc(c.ShareRows, other.ShareRows, func(a, b placement.Share) bool { return slices.Equal(a.Checkers, b.Checkers) })
}

// LacksMovesOf reports whether a roster is later, and has a join or a step of a move that c has not.
func (c *Cluster) LacksMovesOf(r Roster) bool {
	theirs, err := c.describedBy(r)
	return err == nil && r.Revision > c.Revision && !c.HasPlacementOf(theirs)
}

// Reconcile makes c a cluster that builds on the rosters that some hosts hold, and that each of those will take.
// Where they contradict each other, neither side was ever confirmed by all. One side's credentials are then chosen,
// and a machine with two addresses is an error, unless it is among those that are about to get another.
// It is an error too if only c's own number speaks for its passwords and authorities.
func (c *Cluster) Reconcile(held []Roster, moving []string) error {
	var versions []*Cluster
	for _, r := range held {
		theirs, err := c.describedBy(r)
		if err != nil {
			return err
		}
		versions = append(versions, theirs)
	}
	if len(versions) == 0 {
		return nil
	} else if !slices.ContainsFunc(versions, func(v *Cluster) bool { return v.Rotation >= c.Rotation || v.access() == c.access() }) {
		// The hosts may have changed theirs since, or may all have gone back to an earlier file.
		return fmt.Errorf("nothing was changed: this folder has passwords or authorities of a rotation that no host that answers has\n"+
			"    hint: take %s from a machine that runs; or, if the machines were given an earlier one, give them this folder's", FileName)
	}
	c.startFrom(versions)
	return c.merge(versions, moving)
}

// Including is the cluster that builds on both c and a roster, whichever has the higher revision.
// Credentials that are sealed with an ended secret are left out.
func (c *Cluster) Including(r Roster) (*Cluster, error) {
	if _, err := c.unseal(r.Credentials); err != nil {
		r.Credentials = nil
	}
	theirs, err := c.describedBy(r)
	if err != nil {
		return nil, err
	}
	both := *c
	return &both, both.merge([]*Cluster{theirs}, nil)
}

// startFrom makes c's credentials a mere cache of the hosts'. What no host has was abandoned, and its numbers count for nothing.
func (c *Cluster) startFrom(versions []*Cluster) {
	hasCertificate := func(v *Cluster) bool { return v.TLS.CertRotation == c.TLS.CertRotation && v.TLS.Cert == c.TLS.Cert }
	if c.TLS.CertRotation > 0 && !slices.ContainsFunc(versions, hasCertificate) { // with 0, it is one machine's own
		c.TLS.CertRotation, c.TLS.Cert, c.TLS.Key = 0, "", ""
	}
	if newest := latest(versions, 0, func(v *Cluster) int { return v.Rotation })[0]; newest.Rotation < c.Rotation {
		c.setCredentials(newest.credentials())
	}
}

// access is the credentials on which clients depend.
func (c *Cluster) access() [5]string {
	return [...]string{c.Password, c.LastPassword, c.TLS.Authority, c.TLS.NextAuthority, c.TLS.LastAuthority}
}

// merge gives c the latest hosts and credentials of some versions, under a revision that each of those will take.
func (c *Cluster) merge(versions []*Cluster, moving []string) error {
	own := *c
	if err := c.reconcileHosts(versions, moving); err != nil {
		return err
	}
	c.reconcileCredentials(versions)
	versions = append(versions, &own)
	for _, v := range versions {
		c.Revision = max(c.Revision, v.Revision)
	}
	if slices.ContainsFunc(versions, func(v *Cluster) bool { return v.Revision == c.Revision && !c.sameContent(v) }) {
		c.Revision++
	}
	return nil
}

// latest gives those of some versions for which a number is highest, or none if it is below least for all.
func latest(versions []*Cluster, least int, number func(*Cluster) int) []*Cluster {
	for _, v := range versions {
		least = max(least, number(v))
	}
	return slices.DeleteFunc(slices.Clone(versions), func(v *Cluster) bool { return number(v) < least })
}

// reconcileMoves gives c the placement of the version that has gone furthest. Its hosts keep their addresses.
func (c *Cluster) reconcileMoves(versions []*Cluster) error {
	versions = append(slices.Clip(versions), new(*c))
	furthest := slices.MaxFunc(versions, func(a, b *Cluster) int { return cmp.Or(len(a.Hosts)-len(b.Hosts), a.Revision-b.Revision) })
	c.Hosts = slices.Concat(c.Hosts, furthest.Hosts[len(c.Hosts):])
	c.Nodes, c.ShareRows = slices.Clone(furthest.Nodes), furthest.ShareRows
	for _, v := range versions {
		for id, h := range v.Hosts {
			if !isSameHost(h, c.Hosts[id]) {
				return fmt.Errorf("some hosts have host %d on machine %s, and others on %s, after two changes that knew nothing of each other", id, h.Machine, c.Hosts[id].Machine)
			} else if c.Hosts[id].Stage.IsBefore(h.Stage) {
				c.Hosts[id].Stage = h.Stage
			}
		}
	}
	return nil
}

func (c *Cluster) reconcileHosts(versions []*Cluster, moving []string) error {
	if err := c.reconcileMoves(versions); err != nil {
		return err
	}
	for id := range c.Hosts {
		row := func(v *Cluster) (h Host) {
			if id < len(v.Hosts) {
				h = v.Hosts[id]
			}
			h.Stage = c.Hosts[id].Stage
			return h
		}
		newest := latest(versions, c.Hosts[id].Generation, func(v *Cluster) int { return row(v).Generation })
		if len(newest) == 0 {
			continue
		}
		h := row(newest[0])
		if i := slices.IndexFunc(newest, func(v *Cluster) bool { return row(v) != h }); i >= 0 {
			if !slices.Contains(moving, h.Machine) {
				return fmt.Errorf("some hosts have machine %s at %s, and others at %s; settle that with \"instep replace %[1]s=ADDRESS\"",
					h.Machine, h.Peer, newest[i].Hosts[id].Peer)
			}
			h.Generation++
		}
		c.Hosts[id] = h
	}
	for id, n := range c.Nodes {
		if h := c.Hosts[n.Host]; h.Generation > 1 {
			address, _, _ := SplitAddr(h.Peer) // the cluster file has been checked
			c.Nodes[id].Client = atAddress(n.Client, address)
		}
	}
	return c.Reindex()
}

func (c *Cluster) reconcileCredentials(versions []*Cluster) {
	if newest := latest(versions, c.Rotation, func(v *Cluster) int { return v.Rotation }); len(newest) > 0 {
		// This folder's own are kept only if a host has them too. If none has, the hosts' may be in use by clients.
		if !slices.ContainsFunc(newest, func(v *Cluster) bool { return v.common() == c.common() }) {
			c.setCredentials(newest[0].credentials())
		}
		if slices.ContainsFunc(newest, func(v *Cluster) bool { return v.common() != c.common() }) {
			c.Rotation++
		}
	}
	for _, v := range versions {
		c.takeOwnCertificate(v.TLS)
	}
}

package mirror

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/engine/disk/record"
)

// While a keeper is away, another may get events that the host then loses. So before a keeper ends a part
// and ranks the next, it asks the others for what lies between. To give up on one can cost a gap, but never hides one.

// keeperTries is how many more times a keeper that does not answer is asked, if the last part may be short.
const keeperTries = 3

// elsewhere is another keeper's part.
type elsewhere struct {
	Part
	status Status
}

// settle gives the open part its rank, if it has none, and ends the parts before it.
func (c *Copier) settle(keepers []fs.FS) error {
	c.mu.Lock()
	p := c.open()
	isEnding := slices.ContainsFunc(c.parts, func(p *stored) bool { return p.status.Ending != "" })
	isDue := p != nil && (p.status.Rank == 0 || isEnding) && c.grant.Branches != nil
	kept := c.grant.Branches
	if kept[c.released.Branch] == endless && len(c.parts) == 1 {
		keepers = nil // all that the host has lost has been checked
	}
	var after uint64
	if len(c.parts) > 1 {
		after = c.parts[len(c.parts)-2].status.End.Clock
	}
	c.mu.Unlock()
	if !isDue {
		return nil
	}
	lost, err := c.findLost(keepers, kept, after)
	for _, part := range lost {
		err = errors.Join(err, c.recoverPart(part))
	}
	c.mu.Lock()
	if err != nil && c.patience > 0 {
		c.patience--
		c.mu.Unlock()
		return err
	}
	var files []string
	for _, earlier := range c.parts {
		if earlier.status.Ending == "" {
			continue
		}
		for name := range earlier.sizes {
			files = append(files, earlier.path(name))
		}
	}
	c.mu.Unlock()
	// No other disk has the ends of those parts.
	if err := flush(files...); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.rank(p)
}

// findLost lists the other keepers' parts that end after a clock, and in a place that the host's log has not kept.
func (c *Copier) findLost(keepers []fs.FS, kept branches, after uint64) (lost []elsewhere, failed error) {
	for _, files := range keepers {
		parts, err := rankedParts(files, c.Share, c.Host, true)
		failed = errors.Join(failed, err)
		for _, part := range parts {
			status, err := part.Status()
			if errors.Is(err, ErrUnavailable) {
				failed = errors.Join(failed, err)
			}
			if err == nil && status.End.Clock > after && status.End.Position > kept[status.Branch] {
				lost = append(lost, elsewhere{part, status})
			}
		}
	}
	slices.SortStableFunc(lost, func(a, b elsewhere) int { return cmp.Compare(a.status.End.Clock, b.status.End.Clock) })
	return slices.CompactFunc(lost, func(a, b elsewhere) bool { return a.status.End == b.status.End }), failed
}

// recoverPart copies another keeper's part, and puts it before the open one.
func (c *Copier) recoverPart(part elsewhere) error {
	status := part.status
	status.State = Behind
	status.Ending = Sealed
	status.Rank = 0
	// A keeper that stops halfway leaves a part without an end, which the next one deletes.
	p, err := c.makePart(Status{State: Behind, Ending: Sealed})
	if err != nil {
		return err
	}
	dir := p.dir
	if err = downloadAll(part.Dir, dir); err == nil {
		p, err = loadStored(dir, status)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts = slices.Insert(c.parts, len(c.parts)-1, p)
	return nil
}

func downloadAll(from fs.FS, dir string) error {
	entries, err := fs.ReadDir(from, ".")
	if err != nil {
		return err
	}
	for _, e := range entries {
		_, isSegment := record.SegmentNumber(e.Name())
		if _, isCheckpoint := record.CheckpointOf(e.Name()); !isSegment && !isCheckpoint {
			continue
		}
		temporary, err := download(from, e.Name(), dir)
		if err != nil {
			return err
		}
		if err := os.Rename(temporary, filepath.Join(dir, e.Name())); err != nil {
			return err
		}
	}
	return nil
}

// rank ranks the parts up to the open one, and then ends those before it. So a reader finds the next part after any that has ended.
func (c *Copier) rank(open *stored) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if open != c.open() {
		return nil // the host has moved on again, and the next call settles both
	}
	rank := 0
	for _, p := range c.parts {
		if p.status.Rank == 0 {
			p.status.Rank = rank + 1
			if err := p.note(true); err != nil {
				return err
			}
		}
		rank = max(rank, p.status.Rank)
	}
	for _, p := range c.parts {
		if p.status.Ending == "" {
			continue
		}
		p.status.State = p.status.Ending
		p.status.Ending = ""
		if err := p.note(true); err != nil {
			return err
		}
	}
	return nil
}

package deploy

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// mendEvery is how often Tend looks at the cluster file.
const mendEvery = 250 * time.Millisecond

// Mend brings the cluster file up to date, if someone has put an earlier edition in the place of one that this
// process has read. A process that starts knows only the file. Otherwise it costs a stat.
func (c *Cluster) Mend() error {
	if !c.TLS.file.isSetBack() {
		return nil
	}
	_, err := c.Edit(func(*Cluster) error { return nil })
	return err
}

// Tend calls Mend and then also, again and again until ctx ends.
func (c *Cluster) Tend(ctx context.Context, also func()) {
	tick := time.NewTicker(mendEvery)
	defer tick.Stop()
	for {
		_ = c.Mend() // the next turn tries again
		also()
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

// SupplyAuthorities writes the file of the authorities if there is none, as on a machine that was given only the cluster file.
func (c *Cluster) SupplyAuthorities() error {
	if _, err := os.Stat(filepath.Join(c.Dir, authoritiesName)); c.TLS.Authority == "" || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_, err := c.Edit((*Cluster).saveAuthorities)
	return err
}

package deploy

import (
	"os"
	"path/filepath"
	"strconv"
)

// Each machine that saves a removal notes that the secret must end, so any of them can see to that. AcceptsDeparted alone
// would not do. It also holds after a replacement, and after a removal by release 0.5.0, when no operator's folder could follow.

// renewalFile has the number of Departures at the last removal.
func (c *Cluster) renewalFile() string { return filepath.Join(c.Dir, "run", "renew-secret") }

// noteRenewal comes before a cluster file with a further removal is saved.
func (c *Cluster) noteRenewal() error {
	if _, err := os.Stat(c.KeptFile()); err != nil { // no host has run here
		return nil
	}
	return WriteFile(c.renewalFile(), []byte(strconv.Itoa(c.Departures())), 0o600)
}

// OwesRenewal reports whether this machine has seen a removal, and still takes the secret from before that.
func (c *Cluster) OwesRenewal() bool {
	text, _ := os.ReadFile(c.renewalFile()) // most have none
	noted, _ := strconv.Atoi(string(text))
	return c.OldestSecret() < noted && noted <= c.Departures()
}

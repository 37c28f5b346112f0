package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// A machine keeps a second copy of its credentials and secrets. Otherwise an earlier cluster file, which
// somebody gives to machines that are off, would bring back what has ended.

type kept struct {
	ID          string
	Secrets     []string
	Credentials credentials
}

// KeptFile has that copy.
func (c *Cluster) KeptFile() string { return filepath.Join(c.Dir, "run", "credentials.json") }

// RecallCredentials gives the cluster file those of the copy, if they are later, and has each later Edit renew the copy.
func (c *Cluster) RecallCredentials() error {
	_, err := c.Edit(func(saved *Cluster) error {
		var last kept
		if text, err := os.ReadFile(c.KeptFile()); errors.Is(err, fs.ErrNotExist) {
			return WriteFile(c.KeptFile(), nil, 0o600)
		} else if err != nil || json.Unmarshal(text, &last) != nil || last.ID != c.ID {
			return err // a copy that says nothing is renewed
		}
		saved.takeLaterSecrets(last.Secrets)
		if last.Credentials.Rotation > saved.Rotation {
			saved.setCredentials(last.Credentials)
		}
		return nil
	})
	return err
}

// renewKept follows each Edit. It never sets the copy back.
func (c *Cluster) renewKept() error {
	before, err := os.ReadFile(c.KeptFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var last kept
	if json.Unmarshal(before, &last) == nil && last.ID == c.ID && len(last.Secrets) > 0 &&
		(last.Credentials.Rotation > c.Rotation || ageOf(last.Secrets[0]) > ageOf(c.Secret) ||
			ageOf(slices.MinFunc(last.Secrets, compareSecrets)) > c.OldestSecret()) {
		return nil
	}
	after, _ := json.Marshal(kept{c.ID, append([]string{c.Secret}, c.OtherSecrets...), c.credentials()}) // its types cannot fail
	if bytes.Equal(before, after) {
		return nil
	}
	return WriteFile(c.KeptFile(), after, 0o600)
}

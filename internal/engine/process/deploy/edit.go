package deploy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Edit is the one way to change a cluster file that exists. It locks the folder, reads the file, has change alter
// that, and saves the result, which it gives. So no change is made to a stale copy, and none undoes another.
func (c *Cluster) Edit(change func(*Cluster) error) (*Cluster, error) {
	dir, err := os.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return nil, err
	}
	next, err := Load(c.Dir)
	if err != nil {
		return nil, err
	} else if next.ID != c.ID {
		return nil, fmt.Errorf("%s now holds another cluster", c.Dir)
	}
	before, err := next.Text()
	if err != nil {
		return nil, err
	}
	removals := next.removals()
	if known := c.Current(); next.edition().lags(known.edition()) {
		// Someone has put an earlier copy in the file's place, or one that has only some of the changes.
		next.takeLaterSecrets(append([]string{known.Secret}, known.OtherSecrets...))
		if next.Rotation > known.Rotation { // no machine need have confirmed that rotation, and its password may have ended
			next.TLS.CertRotation = min(next.TLS.CertRotation, known.TLS.CertRotation)
			next.TLS.Cert, next.TLS.Key = known.TLS.Cert, known.TLS.Key
			next.setCredentials(known.credentials())
		}
		if err := next.merge([]*Cluster{known}, nil); err != nil {
			return nil, err
		}
	}
	if err := change(next); err != nil {
		return nil, err
	} else if err := next.validate(); err != nil {
		return nil, err
	}
	if c.TLS.file != nil {
		next.TLS.file = c.TLS.file
	}
	after, err := next.Text()
	if err != nil {
		return nil, err
	} else if bytes.Equal(before, after) {
		return next, errors.Join(SyncDir(c.Dir), next.renewKept()) // whoever saved this may have been killed before it was durable
	}
	if next.removals() > removals {
		if err := next.noteRenewal(); err != nil {
			return nil, err
		}
	}
	defer c.Current() // so that this process knows the new edition before anyone can put an earlier one in its place
	if err := next.Save(); err != nil {
		return nil, err
	}
	return next, next.renewKept()
}

// edition has the numbers of a cluster file that only rise.
type edition struct{ revision, rotation, secret, oldestSecret int }

func (c *Cluster) edition() edition {
	return edition{c.Revision, c.Rotation, ageOf(c.Secret), c.OldestSecret()}
}

func (e edition) lags(other edition) bool {
	return e.revision < other.revision || e.rotation < other.rotation || e.secret < other.secret || e.oldestSecret < other.oldestSecret
}

// Adopt saves a roster in the cluster file if it is newer, and gives the cluster as it then is.
func (c *Cluster) Adopt(r Roster) (*Cluster, error) {
	// The hosts of a machine share the file. Most find that another has done the work, and need no turn.
	if saved, err := Load(c.Dir); err == nil && saved.Revision >= r.Revision && !saved.edition().lags(c.Current().edition()) {
		if _, err := saved.With(r); err != nil {
			return nil, err
		}
		saved.TLS.file = cmp.Or(c.TLS.file, saved.TLS.file)
		return saved, SyncDir(c.Dir)
	}
	return c.Edit(func(saved *Cluster) error {
		next, err := saved.With(r)
		if err == nil {
			*saved = *next
		}
		return err
	})
}

// AdoptCredentials saves a roster's credentials in the cluster file if they are of a later rotation, whatever its revision.
func (c *Cluster) AdoptCredentials(r Roster) error {
	given, err := c.unseal(r.Credentials)
	if err == nil && given.Rotation > c.Current().Rotation {
		_, err = c.Edit(func(saved *Cluster) error { return saved.takeCredentials(r.Credentials) })
	}
	return err
}

package deploy

import (
	"errors"
	"testing"

	"instep/internal/selftest/known"
)

// In these tests, a folder is ahead by some tries of a rotation that only a lost machine took.

func TestAnEarlierFileBringsNoCredentialsByItsNumber(t *testing.T) {
	c := withTLS(t)
	c.Dir = t.TempDir()
	stale := *c
	stale.Rotation += 4
	c.Revision, c.Rotation, c.Password = c.Revision+3, c.Rotation+3, "second"
	if err := c.Save(); err != nil {
		t.Fatal(err)
	}
	running, err := Load(c.Dir)
	if err := errors.Join(err, stale.Save()); err != nil {
		t.Fatal(err)
	}
	if err := running.Mend(); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(c.Dir); err != nil {
		t.Fatal(err)
	} else if saved.Password != "second" || saved.Rotation != c.Rotation {
		t.Errorf("the file has the password %q of rotation %d", saved.Password, saved.Rotation)
	}
}

func TestAnAbandonedCertificateDoesNotOverruleTheHosts(t *testing.T) {
	hosts := withTLS(t)
	folder := *hosts
	folder.Rotation += 2
	folder.TLS.CertRotation, folder.TLS.Cert = folder.Rotation, "abandoned"
	hosts.Rotation++
	hosts.TLS.CertRotation, hosts.TLS.Cert = hosts.Rotation, "confirmed"
	var wrong error
	if folder.Reconcile([]Roster{hosts.Roster()}, nil) == nil && folder.TLS.Cert != "confirmed" {
		wrong = errors.New("the hosts are to get the certificate that none of them has")
	}
	known.Issue(t, "a-lost-hosts-certificate-comes-back", wrong)
}

// The file lags only in that it still lists an ended secret. Hosts exchange rosters only if their revisions differ.
func TestAFileThatIsPutRightClaimsNoRotationThatItLacks(t *testing.T) {
	c := withTLS(t)
	c.Dir = t.TempDir()
	copied := *c
	c.Secret = "1." + c.Secret
	copied.Secret, copied.OtherSecrets = c.Secret, []string{copied.Secret}
	copied.Revision, copied.Rotation, copied.Password = c.Revision+1, c.Rotation+1, "second"
	if err := c.Save(); err != nil {
		t.Fatal(err)
	}
	running, err := Load(c.Dir)
	if err := errors.Join(err, copied.Save()); err != nil {
		t.Fatal(err)
	}
	saved, err := running.Edit(func(*Cluster) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	var wrong error
	if saved.Revision == copied.Revision && saved.Password != copied.Password {
		wrong = errors.New("it has the revision of the rotation, and not its password")
	}
	known.Issue(t, "a-copied-file-strands-a-rotation", wrong)
}

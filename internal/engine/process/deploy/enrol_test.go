package deploy

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/engine/process/placement"
)

func TestWhichFoldersAreGivenALaterSecret(t *testing.T) {
	t.Setenv(KeysVariable, t.TempDir())
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c, err := Place(Plan{Groups: 1, Replicas: 1, Layout: NodeLayout, Port: DefaultPort, Password: "word", Machines: []Machine{{Name: "m1", Address: "192.0.2.1"}}})
	must(err)
	c, err = c.Join(Machine{Name: "m2", Address: "192.0.2.2"})
	must(err)
	c.Dir = t.TempDir()
	must(c.Save())
	must(os.Mkdir(filepath.Join(c.Dir, "run"), 0o700))
	c, err = Load(c.Dir)
	must(err)
	keyAt := func(address string) FolderKey {
		private, err := SecretKEM.GenerateKey()
		must(err)
		if address != "" {
			must(c.Enrol(c.seal(enrolment{Public: private.PublicKey().Bytes(), Addresses: []netip.Addr{netip.MustParseAddr(address)}})))
		}
		return FolderKey{private}
	}
	keys := map[string]FolderKey{"stranger": keyAt(""), "on m2": keyAt("192.0.2.2"), "elsewhere": keyAt("192.0.2.9")}
	requireGiven := func(change func(*Roster), given map[string]bool) {
		t.Helper()
		next, err := c.Current().Revised(change)
		must(err)
		_, err = c.Adopt(next.Roster())
		must(err)
		for name, key := range keys {
			if _, err := c.SecretsFor(t.Context(), key.Name()); given[name] != (err == nil) {
				t.Errorf("the folder %q gets %v", name, err)
			}
		}
	}
	requireGiven(func(*Roster) {}, map[string]bool{"on m2": true, "elsewhere": true})
	requireGiven(func(r *Roster) { r.Hosts[1].Stage = placement.Closed }, map[string]bool{"elsewhere": true})
	keys["with m2's file"] = keyAt("192.0.2.8")
	requireGiven(func(*Roster) {}, map[string]bool{"elsewhere": true})

	// The secret is of a departure that this machine has not heard of.
	_, err = c.Edit(func(saved *Cluster) error { return saved.TakeSecret("2.next", AcceptSecret) })
	must(err)
	requireGiven(func(*Roster) {}, nil)
	requireGiven(func(r *Roster) { r.Hosts[0].Generation++ }, nil)
}

// savedCluster gives a cluster of one machine in a folder of its own, with some secrets.
func savedCluster(t *testing.T, secrets ...string) *Cluster {
	c, err := Place(Plan{Groups: 1, Replicas: 1, Layout: NodeLayout, Port: DefaultPort, Machines: []Machine{{Name: "m1", Address: "127.0.0.1"}}})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir, c.Secret, c.OtherSecrets = t.TempDir(), secrets[0], secrets[1:]
	if err := errors.Join(c.Save(), os.Mkdir(filepath.Join(c.Dir, "run"), 0o700)); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAFileWithAnEndedSecretDoesNotBringItBack(t *testing.T) {
	c := savedCluster(t, "1.new")
	err := c.RecallCredentials()
	c.OtherSecrets = []string{"ended"}
	err = errors.Join(err, c.Save(), c.RecallCredentials())
	if now, unread := Load(c.Dir); err != nil || unread != nil || len(now.OtherSecrets) > 0 {
		t.Errorf("the ended secret is back: %v, %v", err, unread)
	}
}

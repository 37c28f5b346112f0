package deploy

import (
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
	requireGiven(func(r *Roster) { r.Hosts[0].Generation++ }, nil)
}

package deploy

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
)

// A repair ends the secret while nobody is there to copy the new one. An operator's folder has all that the removed
// machine's has, so it keeps a key outside itself, and enrols that with the machines. They then give it later secrets.
// The public half is known only to those who had the secret, so no stranger can make up their answer.
// See journal/bugs/a-removed-machine-fetches-the-new-password.md.

// KeysVariable names the environment variable that moves the user's folder of private keys.
const KeysVariable = "INSTEP_KEYS"

// KeysDir is where the user keeps the private keys that must reach no machine.
func KeysDir() (string, error) {
	if dir := os.Getenv(KeysVariable); dir != "" {
		return dir, nil
	}
	config, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("set %s to a folder for private keys: %w", KeysVariable, err)
	}
	return filepath.Join(config, "instep", "keys"), nil
}

// SecretKEM makes the keys to which secrets are encrypted.
var SecretKEM = hpke.DHKEM(ecdh.X25519())

// FolderKey is the private key of one of the operators' folders.
type FolderKey struct{ private hpke.PrivateKey }

func (c *Cluster) folderKeyFile() (string, error) {
	dir, err := KeysDir()
	name := filepath.Join(dir, fmt.Sprintf("folder-%.8x.key", sha256.Sum256([]byte(c.ID+c.Dir))))
	if err == nil && IsWithin(name, c.Dir) {
		err = fmt.Errorf("%s is inside the cluster's folder", dir)
	}
	return name, err
}

// FolderKey reads the folder's.
func (c *Cluster) FolderKey() (k FolderKey, _ error) {
	name, err := c.folderKeyFile()
	if err != nil {
		return k, err
	}
	text, err := os.ReadFile(name)
	if err == nil {
		k.private, err = SecretKEM.NewPrivateKey(text)
	}
	return k, err
}

func (c *Cluster) makeFolderKey() (k FolderKey, _ error) {
	name, err := c.folderKeyFile()
	if err != nil {
		return k, err
	} else if k.private, err = SecretKEM.GenerateKey(); err != nil {
		return k, err
	}
	text, err := k.private.Bytes()
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(name), 0o700)); err != nil {
		return k, err
	}
	return k, WriteFile(name, text, 0o600)
}

// DropFolderKey is for a folder that becomes a machine's.
func (c *Cluster) DropFolderKey() {
	if name, err := c.folderKeyFile(); err == nil {
		_ = os.Remove(name) // most have none
	}
}

// Name is what a folder gives to ask for the secrets.
func (k FolderKey) Name() []byte { return nameOfKey(k.private.PublicKey().Bytes()) }

func nameOfKey(public []byte) []byte { return mac(string(public), []byte("name")) }

// enrolment is what a machine knows of an operator's folder.
type enrolment struct {
	Public []byte
	// Addresses are those of its computer, but for loopback. If that is a machine which is removed, the key has left with it.
	Addresses []netip.Addr
	// Replacements is their number so far. A further one ends it, since the replaced machine's address is forgotten.
	Replacements int
}

// Enrolment is the folder's request to be given later secrets. It makes a key if there is none.
func (c *Cluster) Enrolment() ([]byte, error) {
	key, err := c.FolderKey()
	if errors.Is(err, fs.ErrNotExist) {
		key, err = c.makeFolderKey()
	}
	own, unlisted := net.InterfaceAddrs()
	if err := errors.Join(err, unlisted); err != nil {
		return nil, err
	}
	e := enrolment{Public: key.private.PublicKey().Bytes()}
	for _, addr := range own {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil && !prefix.Addr().IsLoopback() {
			e.Addresses = append(e.Addresses, prefix.Addr())
		}
	}
	return c.seal(e), nil
}

// mostEnrolled is how many folders a machine remembers.
const mostEnrolled = 256

func (c *Cluster) enrolledFile() string { return filepath.Join(c.Dir, "run", "enrolled.json") }

func (c *Cluster) enrolled() (all []enrolment) {
	if text, err := os.ReadFile(c.enrolledFile()); err != nil || json.Unmarshal(text, &all) != nil {
		return nil // each enrols again with its next command
	}
	return all
}

// Enrol has the machine remember the folder that has made a request. It passes over all while the secret of a machine
// that has left still works, since a copy of that one's cluster file would be given every later secret.
func (c *Cluster) Enrol(request []byte) error {
	var e enrolment
	if err := c.open(request, &e); err != nil || c.Current().AcceptsDeparted() {
		return err
	}
	e.Replacements = c.Current().replacements()
	hasKey := func(known enrolment) bool { return bytes.Equal(known.Public, e.Public) }
	if slices.ContainsFunc(c.enrolled(), func(known enrolment) bool {
		return hasKey(known) && known.Replacements == e.Replacements && slices.Equal(known.Addresses, e.Addresses)
	}) {
		return nil
	}
	_, err := c.Edit(func(*Cluster) error { // for its lock
		all := append(slices.DeleteFunc(c.enrolled(), hasKey), e)
		text, _ := json.Marshal(all[max(len(all)-mostEnrolled, 0):]) // its types cannot fail
		return WriteFile(c.enrolledFile(), text, 0o600)
	})
	return err
}

// SecretsFor encrypts the secrets for an enrolled folder.
func (c *Cluster) SecretsFor(ctx context.Context, name []byte) ([]byte, error) {
	c = c.Current()
	all := c.enrolled()
	i := slices.IndexFunc(all, func(e enrolment) bool { return bytes.Equal(nameOfKey(e.Public), name) })
	if i < 0 || all[i].Replacements != c.replacements() || c.hasRemovedOneOf(ctx, all[i].Addresses) {
		return nil, errors.New("that folder is not enrolled")
	} else if ageOf(c.highestSecret()) > c.Departures() {
		return nil, errors.New("this machine has yet to hear which one has left")
	}
	public, err := SecretKEM.NewPublicKey(all[i].Public)
	if err != nil {
		return nil, err
	}
	text, _ := json.Marshal(c.Secrets()) // its types cannot fail
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(c.ID), text)
}

// hasRemovedOneOf reports whether a removed machine had one of some addresses.
func (c *Cluster) hasRemovedOneOf(ctx context.Context, addresses []netip.Addr) bool {
	return slices.ContainsFunc(c.Hosts, func(h Host) bool {
		if !c.WasRemoved(h.Machine) {
			return false
		}
		theirs, _ := net.DefaultResolver.LookupNetIP(context.WithoutCancel(ctx), "ip", c.machineOf(h).Address) // its name may be gone too
		return slices.ContainsFunc(theirs, func(a netip.Addr) bool { return slices.Contains(addresses, a.Unmap()) })
	})
}

// TakeSecrets saves what SecretsFor has given, if that is later than the folder's.
func (c *Cluster) TakeSecrets(k FolderKey, sealed []byte) error {
	var secrets []string
	text, err := hpke.Open(k.private, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(c.ID), sealed)
	if err != nil {
		return err
	} else if err := json.Unmarshal(text, &secrets); err != nil {
		return err
	}
	_, err = c.Edit(func(saved *Cluster) error {
		if len(secrets) > 0 && compareSecrets(secrets[0], saved.Secret) > 0 { // of the same age, if a rival's renewal has won
			saved.Secret, saved.OtherSecrets = secrets[0], secrets[1:]
		}
		return nil
	})
	return err
}

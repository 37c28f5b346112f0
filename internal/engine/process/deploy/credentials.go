package deploy

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
)

// The passwords and certificates of a running cluster can change. A roster carries the new ones to
// each machine's cluster file, and a process looks at that file whenever it checks a password or a certificate.

// watchedFile is the cluster file of a folder, as it is now.
type watchedFile struct {
	dir, id string

	mu     sync.Mutex
	seen   os.FileInfo
	latest *Cluster
}

// read gives the last valid content, or nil if there has been none. Unless the file has changed, it costs a stat.
func (w *watchedFile) read() *Cluster {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	info, err := os.Stat(filepath.Join(w.dir, FileName))
	if err != nil || w.seen != nil && os.SameFile(info, w.seen) && info.ModTime().Equal(w.seen.ModTime()) && info.Size() == w.seen.Size() {
		return w.latest
	}
	c, err := Load(w.dir)
	if _, unread := errors.AsType[*os.PathError](err); !unread {
		w.seen = info
	}
	if err == nil && c.ID == w.id {
		c.TLS.file = w
		w.latest = c
	}
	return w.latest
}

// Current is the cluster as its file now has it.
func (c *Cluster) Current() *Cluster {
	if saved := c.TLS.file.read(); saved != nil {
		return saved
	}
	return c
}

// Accepts reports whether a client may use a password.
func (c *Cluster) Accepts(password string) bool {
	c = c.Current()
	given := sha256.Sum256([]byte(password))
	is := func(known string) bool {
		wanted := sha256.Sum256([]byte(known))
		return subtle.ConstantTimeCompare(given[:], wanted[:]) == 1
	}
	return is(c.Password) || c.LastPassword != "" && is(c.LastPassword)
}

// PasswordCheck is Accepts, or nil if clients need no password.
func (c *Cluster) PasswordCheck() func(password string) bool {
	if c.Password == "" {
		return nil
	}
	return c.Accepts
}

// credentials is what a rotation may change.
type credentials struct {
	Rotation               int
	Password, LastPassword string
	TLS                    TLS
}

// sealer encrypts with the cluster's secret, since admin endpoints may have no TLS.
func (c *Cluster) sealer() cipher.AEAD {
	key := sha256.Sum256([]byte("credentials " + c.Secret))
	block, _ := aes.NewCipher(key[:])                // its length is right
	sealer, _ := cipher.NewGCMWithRandomNonce(block) // it takes AES
	return sealer
}

func (c *Cluster) sealCredentials() []byte {
	own := credentials{c.Rotation, c.Password, c.LastPassword, c.TLS}
	own.TLS.AuthorityKey = ""
	text, _ := json.Marshal(own) // it has only strings, numbers and Booleans
	return c.sealer().Seal(nil, nil, text, nil)
}

// takeCredentials adopts sealed ones, if they are of a later rotation.
func (c *Cluster) takeCredentials(sealed []byte) error {
	if len(sealed) == 0 {
		return nil
	}
	var given credentials
	text, err := c.sealer().Open(nil, nil, sealed, nil)
	if err != nil {
		return errors.New("the roster's credentials were not sealed with the cluster's secret")
	} else if err := json.Unmarshal(text, &given); err != nil || given.Rotation <= c.Rotation {
		return err
	}
	c.Rotation = given.Rotation
	c.Password = given.Password
	c.LastPassword = given.LastPassword
	if given.TLS.Member != (Pair{}) {
		c.TLS.Member = given.TLS.Member
		c.TLS.Authority = given.TLS.Authority
		c.TLS.AuthorityKey = ""
	}
	c.TLS.NextAuthority = given.TLS.NextAuthority
	c.TLS.LastAuthority = given.TLS.LastAuthority
	if given.TLS.CertRotation > c.TLS.CertRotation {
		c.TLS.CertRotation = given.TLS.CertRotation
		c.TLS.Cert = given.TLS.Cert
		c.TLS.Key = given.TLS.Key
	}
	return nil
}

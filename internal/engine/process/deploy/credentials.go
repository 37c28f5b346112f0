package deploy

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"
)

// The passwords and certificates of a running cluster can change. A roster carries the new ones to
// each machine's cluster file, and a process looks at that file whenever it checks a password or a certificate.

// watchedFile is the cluster file of a folder, as it is now.
type watchedFile struct {
	dir, id string
	// withheld says that the file may be an earlier copy, so that its passwords may have ended.
	withheld atomic.Bool
	review   atomic.Pointer[Review]

	mu     sync.Mutex
	seen   os.FileInfo
	latest *Cluster
	least  edition // the highest that has been read
	// setBack says that the file, when it was last read, had an earlier edition than that.
	setBack bool
}

// read gives the last valid content, or nil if there has been none. An earlier edition than one that
// has been read is not valid, since it could bring back what a rotation has ended. Unless the file has changed, it costs a stat.
func (w *watchedFile) read() *Cluster {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if acting.raised.Load() {
		return w.latest // root does not read in the folder
	}
	info, err := os.Stat(filepath.Join(w.dir, FileName))
	if err != nil || w.seen != nil && os.SameFile(info, w.seen) && info.ModTime().Equal(w.seen.ModTime()) && info.Size() == w.seen.Size() {
		return w.latest
	}
	c, err := Load(w.dir)
	if _, unread := errors.AsType[*os.PathError](err); !unread {
		w.seen = info
	}
	isOwn := err == nil && c.ID == w.id
	w.setBack = isOwn && c.edition().lags(w.least)
	if isOwn && !w.setBack {
		w.least = c.edition()
		c.TLS.file = w
		w.latest = c
	}
	return w.latest
}

// isSetBack reports whether the file now has an earlier edition than one that has been read.
func (w *watchedFile) isSetBack() bool {
	if w == nil {
		return false
	}
	w.read()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.setBack
}

// Current is the cluster as its file now has it.
func (c *Cluster) Current() *Cluster {
	if saved := c.TLS.file.read(); saved != nil {
		return saved
	}
	return c
}

// Knowing is c, or else Current if a host has been added since c was read.
func (c *Cluster) Knowing(host int) *Cluster {
	if host < len(c.Hosts) {
		return c
	}
	return c.Current()
}

// WithholdPasswords says whether this process is to accept no password at all. The cluster must come from Load.
func (c *Cluster) WithholdPasswords(withheld bool) { c.TLS.file.withheld.Store(withheld) }

// Review asks other machines whether a process's passwords have ended. Each function may wait for them.
type Review struct {
	// Any reports whether a login may be judged by the cluster file.
	Any func() bool
	// Last reports whether the LastPassword is known not to have ended.
	Last func() bool
}

// ReviewPasswordsWith gives ReviewPasswords and Accepts a Review. The cluster must come from Load.
func (c *Cluster) ReviewPasswordsWith(review Review) { c.TLS.file.review.Store(&review) }

// ReviewPasswords comes before Accepts, and may wait for other machines. It reports whether a client's login can be judged now.
func (c *Cluster) ReviewPasswords() bool {
	if c.TLS.file == nil {
		return true
	}
	review := c.TLS.file.review.Load()
	return !c.TLS.file.withheld.Load() && (review == nil || review.Any())
}

// Accepts reports whether a client may use a password. For the LastPassword it may wait for other machines.
func (c *Cluster) Accepts(password string) bool {
	var review *Review
	if c.TLS.file != nil {
		if review = c.TLS.file.review.Load(); c.TLS.file.withheld.Load() {
			return false
		}
	}
	given := sha256.Sum256([]byte(password))
	is := func(known string) bool {
		wanted := sha256.Sum256([]byte(known))
		return subtle.ConstantTimeCompare(given[:], wanted[:]) == 1
	}
	isLast := func() bool {
		last := c.Current().LastPassword
		return last != "" && is(last)
	}
	return is(c.Current().Password) || isLast() && (review == nil || review.Last() && isLast())
}

// PasswordCheck is ReviewPasswords and Accepts, or nil if clients need no password.
func (c *Cluster) PasswordCheck() func(password string) bool {
	if c.Password == "" {
		return nil
	}
	return func(password string) bool { return c.ReviewPasswords() && c.Accepts(password) }
}

// credentials is what a rotation may change.
type credentials struct {
	Rotation               int
	Password, LastPassword string
	TLS                    TLS
}

func (c *Cluster) credentials() credentials {
	own := credentials{c.Rotation, c.Password, c.LastPassword, c.TLS}
	own.TLS.AuthorityKey = ""
	own.TLS.file = nil
	return own
}

// common is the credentials that all machines must have alike. Each may show clients a certificate of its own.
func (c *Cluster) common() credentials {
	own := c.credentials()
	if own.TLS.CertRotation != own.Rotation || own.Rotation == 0 {
		own.TLS.Cert, own.TLS.Key = "", ""
	}
	own.TLS.CertRotation, own.TLS.Clients, own.TLS.Peers = 0, false, false
	return own
}

// sealer encrypts with a secret of the cluster, since admin endpoints may have no TLS.
func sealer(secret string) cipher.AEAD {
	key := sha256.Sum256([]byte("credentials " + secret))
	block, _ := aes.NewCipher(key[:])                // its length is right
	sealer, _ := cipher.NewGCMWithRandomNonce(block) // it takes AES
	return sealer
}

// seal encrypts a value, which must have only strings, numbers and Booleans.
func (c *Cluster) seal(value any) []byte {
	text, _ := json.Marshal(value)
	return sealer(c.Current().Secret).Seal(nil, nil, text, nil)
}

// open undoes seal.
func (c *Cluster) open(sealed []byte, value any) error {
	for _, secret := range append(c.Secrets(), c.Secret) {
		if text, err := sealer(secret).Open(nil, nil, sealed, nil); err == nil {
			return json.Unmarshal(text, value)
		}
	}
	return errors.New("the roster's credentials were not sealed with the secret in this folder's " + FileName)
}

func (c *Cluster) unseal(sealed []byte) (given credentials, _ error) {
	err := c.open(sealed, &given)
	return given, err
}

// takeCredentials adopts sealed ones, if they are of a later rotation.
func (c *Cluster) takeCredentials(sealed []byte) error {
	if len(sealed) == 0 {
		return nil
	}
	given, err := c.unseal(sealed)
	if err == nil && given.Rotation > c.Rotation {
		c.setCredentials(given)
	}
	return err
}

func (c *Cluster) setCredentials(given credentials) {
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
	c.takeOwnCertificate(given.TLS)
}

// takeOwnCertificate adopts the operator's certificate for clients, if a later rotation brought it.
func (c *Cluster) takeOwnCertificate(given TLS) {
	if given.CertRotation > c.TLS.CertRotation {
		c.TLS.CertRotation = given.CertRotation
		c.TLS.Cert = given.Cert
		c.TLS.Key = given.Key
	}
}

// maxPassword is the most bytes of a password. It leaves room in the largest request that a client may send before it has logged in.
const maxPassword = 16000

// CheckPassword refuses a new password that the cluster file cannot hold as it was given, or that no client could give.
func CheckPassword(password string) error {
	// This finds invalid bytes, and also what the parser of a command line has put in their place.
	if strings.ContainsRune(password, utf8.RuneError) {
		return errors.New("a password must be text in UTF-8, without U+FFFD; give random bytes as hex or base64")
	} else if len(password) > maxPassword {
		return fmt.Errorf("a password has at most %d bytes", maxPassword)
	}
	return nil
}

// Logins is the passwords for a tool to try, in order. Until a rotation has reached a machine, only the last works there.
func (c *Cluster) Logins() []string {
	c = c.Current()
	return slices.DeleteFunc([]string{c.Password, c.LastPassword}, func(password string) bool { return password == "" })
}

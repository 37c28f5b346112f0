package admin

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"instep/internal/engine/process/deploy"
)

// A caller first asks for a challenge. It then signs that, with its request's method, path and body, under the
// cluster's secret. A process takes each of its challenges once, and no other's. So whoever overhears a request
// can neither make another nor repeat it, and no clock is needed.

const (
	challengePath   = "/v1/challenge"
	challengeHeader = "Instep-Challenge"
	digestHeader    = "Instep-Digest"
	signatureHeader = "Instep-Signature"
	// senderHeader has the id and the generation of a host for whose machine the caller speaks.
	senderHeader = "Instep-Sender"
	// secretAgeHeader lets a caller tell which side is out of date.
	secretAgeHeader = "Instep-Secret-Age"
)

// signed is what a request's signature covers.
func signed(r *http.Request) []byte {
	return fmt.Appendf(nil, "admin request %q %q %q %q", r.Header.Get(challengeHeader), r.Method, r.URL.RequestURI(), r.Header.Get(digestHeader))
}

func digest(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body)) }

func sign(c *deploy.Cluster, r *http.Request, challenge, bodyDigest string) {
	r.Header.Set(challengeHeader, challenge)
	r.Header.Set(digestHeader, bodyDigest)
	r.Header.Set(signatureHeader, hex.EncodeToString(c.Prove(signed(r))))
}

// IsSigned reports whether a request was signed with a secret that the cluster accepts now.
func IsSigned(c *deploy.Cluster, r *http.Request) bool {
	signature, _ := hex.DecodeString(r.Header.Get(signatureHeader)) // a malformed one proves nothing
	return c.IsProof(signature, signed(r))
}

// Guard passes the requests of the cluster's tools, of at most limit bytes, to next. If mayLook is not nil, it can let others pass too.
func Guard(c *deploy.Cluster, limit int64, mayLook func(*http.Request) bool, next http.Handler) http.Handler {
	issued := &challenges{prefix: rand.Text() + "-", spent: map[uint64]bool{}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(signatureHeader) != "" {
			w.Header().Set(secretAgeHeader, strconv.Itoa(c.SecretAge()))
		}
		switch meant, gone := r.Header.Get(ClusterHeader), departureOf(c, r); {
		case meant != "" && meant != c.ID:
			http.Error(w, "the process at this address belongs to another cluster", http.StatusMisdirectedRequest)
		case gone != nil:
			http.Error(w, gone.Error(), http.StatusGone)
		case r.URL.Path == challengePath:
			w.Header().Set(challengeHeader, issued.next())
		case IsSigned(c, r) && issued.spend(r.Header.Get(challengeHeader)):
			if err := readSigned(w, r, limit); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			next.ServeHTTP(w, r)
		case mayLook != nil && mayLook(r):
			next.ServeHTTP(w, r)
		default:
			reason := "the credentials are wrong or missing"
			if r.Header.Get(signatureHeader) != "" {
				reason += "; if a machine has been replaced or removed since this folder was copied, take " + deploy.FileName + " from one that runs"
			}
			w.Header().Set("WWW-Authenticate", `Basic realm="instep"`)
			http.Error(w, reason, http.StatusUnauthorized)
		}
	})
}

// readSigned reads a request's body ahead of its handler, and requires that it is the one that was signed.
func readSigned(w http.ResponseWriter, r *http.Request, limit int64) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if err != nil {
		return err
	} else if digest(body) != r.Header.Get(digestHeader) {
		return errors.New("the body is not the one that was signed")
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}

// departureOf gives ErrReplaced or ErrRemoved if the caller speaks for a machine that has left.
// It needs no proof, since such a machine no longer has the secret, and must still hear that it is to stop.
func departureOf(c *deploy.Cluster, r *http.Request) error {
	var host, generation int
	if count, _ := fmt.Sscan(r.Header.Get(senderHeader), &host, &generation); count < 2 {
		return nil
	}
	switch c = c.Current(); {
	case host < 0 || host >= len(c.Hosts):
	case generation < c.Hosts[host].Generation:
		return ErrReplaced
	case c.WasRemoved(c.Hosts[host].Machine):
		return ErrRemoved
	}
	return nil
}

// challenges are a process's own prefix and a serial number. Only signed requests take up memory.
type challenges struct {
	prefix string

	mu    sync.Mutex
	last  uint64
	floor uint64 // all up to here count as spent
	spent map[uint64]bool
}

// keptSpent is how many requests can overtake one that has its challenge, before that may be refused.
const keptSpent = 4096

func (c *challenges) next() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last++
	return c.prefix + strconv.FormatUint(c.last, 10)
}

// spend reports whether a challenge was given out here, and is used for the first time.
func (c *challenges) spend(challenge string) bool {
	digits, isOwn := strings.CutPrefix(challenge, c.prefix)
	serial, err := strconv.ParseUint(digits, 10, 64)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !isOwn || err != nil || serial <= c.floor || serial > c.last || c.spent[serial] {
		return false
	}
	c.spent[serial] = true
	if len(c.spent) > 2*keptSpent {
		c.floor = slices.Sorted(maps.Keys(c.spent))[keptSpent]
		maps.DeleteFunc(c.spent, func(serial uint64, _ bool) bool { return serial <= c.floor })
	}
	return true
}

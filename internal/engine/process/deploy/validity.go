package deploy

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// certificates parses those in some PEM text, and skips whatever else is there.
func certificates(text string) (all []*x509.Certificate) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			all = append(all, cert)
		}
	}
	return all
}

// CheckFor refuses a pair that a client which verifies would refuse now, when it expects any of some names or
// addresses. Which authorities such a client trusts is not known here.
func (p Pair) CheckFor(names []string, now time.Time) error {
	parsed, err := p.Parse()
	if err != nil {
		return fmt.Errorf("those are not a certificate and its key: %w", err)
	}
	if isWeak(parsed.Leaf.PublicKey) {
		return errors.New("clients would refuse the certificate's key as too short: RSA needs 2048 bits, and an elliptic curve 256")
	}
	for _, cert := range certificates(p.Cert) {
		if now.After(cert.NotAfter) {
			return fmt.Errorf("the certificate of %q expired at %v", cert.Subject, cert.NotAfter)
		}
		if now.Before(cert.NotBefore) {
			return fmt.Errorf("the certificate of %q is not valid until %v", cert.Subject, cert.NotBefore)
		}
	}
	for _, name := range names {
		if err := parsed.Leaf.VerifyHostname(name); err != nil {
			return fmt.Errorf("clients that connect to %s would refuse the certificate: %w\n"+
				"    hint: if they all expect one name in place of the addresses, give that with --name", name, err)
		}
	}
	itself := x509.NewCertPool()
	itself.AddCert(parsed.Leaf)
	if _, err := parsed.Leaf.Verify(x509.VerifyOptions{Roots: itself, CurrentTime: now}); err != nil {
		return fmt.Errorf("the certificate is not one for a server: %w", err)
	}
	return nil
}

// isWeak reports whether TLS libraries refuse a key, with their usual settings.
func isWeak(key crypto.PublicKey) bool {
	switch key := key.(type) {
	case *rsa.PublicKey:
		return key.Size() < 2048/8
	case *ecdsa.PublicKey:
		return key.Params().BitSize < 256
	}
	return false
}

// Expiries gives, for "clients" and "peers" if they are encrypted, when the first certificate that they need expires.
func (t TLS) Expiries() map[string]time.Time {
	expiries := map[string]time.Time{}
	note := func(stream, chain string) {
		for _, cert := range certificates(chain) {
			if first, known := expiries[stream]; !known || cert.NotAfter.Before(first) {
				expiries[stream] = cert.NotAfter
			}
		}
	}
	if t.Peers {
		note("peers", t.Member.Cert+t.Authority)
	}
	if t.Clients && t.Cert != "" {
		note("clients", t.Cert)
	} else if t.Clients {
		note("clients", t.Member.Cert+t.Authority)
	}
	return expiries
}

// ShowsFor reports whether the operator has given a certificate for clients that is valid for the host of an address.
func (t TLS) ShowsFor(addr string) bool {
	host, _, _ := SplitAddr(addr) // the cluster file has been checked
	chain := certificates(t.Cert)
	return len(chain) > 0 && chain[0].VerifyHostname(host) == nil
}

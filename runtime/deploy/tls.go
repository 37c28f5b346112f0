package deploy

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"time"
)

// TLS says which streams are encrypted. Its certificates and keys are PEM text.
type TLS struct {
	Clients bool `toml:"clients,omitempty"`
	Peers   bool `toml:"peers,omitempty"` // links and admin endpoints
	// Authority is the cluster's own. Each process signs a certificate for itself
	// with it at its start, so a new address needs no new files.
	Authority    string `toml:"authority,multiline,omitempty"`
	AuthorityKey string `toml:"authority_key,multiline,omitempty"`
	// Cert and Key, if given, are shown to clients instead.
	Cert string `toml:"cert,multiline,omitempty"`
	Key  string `toml:"key,multiline,omitempty"`
}

// peerName is in every certificate that a cluster signs, and is what its members check.
const peerName = "peer.instep.invalid"

func newTLS(id string, streams []string) (TLS, error) {
	t := TLS{Clients: slices.Contains(streams, "clients"), Peers: slices.Contains(streams, "peers")}
	for _, s := range streams {
		if s != "clients" && s != "peers" {
			return t, fmt.Errorf(`tls is for "clients" or "peers", not %q`, s)
		}
	}
	if len(streams) == 0 {
		return t, nil
	}
	authority, err := issue(&x509.Certificate{Subject: pkix.Name{CommonName: "instep cluster " + id},
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}, nil)
	if err != nil {
		return t, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(authority.PrivateKey)
	t.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate[0]}))
	t.AuthorityKey = string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	return t, err
}

// issue makes a key and its certificate, signed by parent or else by itself.
func issue(cert *x509.Certificate, parent *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if parent == nil {
		parent = &tls.Certificate{Leaf: cert, PrivateKey: key}
	}
	cert.NotBefore, cert.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(30, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, cert, parent.Leaf, key.Public(), parent.PrivateKey)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

func (t TLS) validate() error {
	if t.Clients || t.Peers {
		if _, err := tls.X509KeyPair([]byte(t.Authority), []byte(t.AuthorityKey)); err != nil {
			return fmt.Errorf("tls authority: %w", err)
		}
	}
	return nil
}

// CheckCertificate refuses a Cert and Key with which a host could not start. It is no part of
// reading the cluster file, so that a cluster can still be looked at and stopped.
func (t TLS) CheckCertificate() error {
	if !t.Clients || t.Cert == "" && t.Key == "" {
		return nil
	}
	if _, err := tls.X509KeyPair([]byte(t.Cert), []byte(t.Key)); err != nil {
		return fmt.Errorf("%s: cert and key under [tls] are not a certificate and its key: %w", FileName, err)
	}
	return nil
}

// Config trusts the cluster's authority, and shows a new certificate for the
// host of addr. It serves for both ends of a connection.
func (t TLS) Config(addr string) (*tls.Config, error) {
	authority, err := tls.X509KeyPair([]byte(t.Authority), []byte(t.AuthorityKey))
	if err != nil {
		return nil, err
	}
	host, _, _ := SplitAddr(addr)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: host}, DNSNames: []string{peerName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	cert, err := issue(template, &authority)
	pool := x509.NewCertPool()
	pool.AddCert(authority.Leaf)
	return &tls.Config{Certificates: []tls.Certificate{cert}, RootCAs: pool, ClientCAs: pool, ServerName: peerName,
		MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}, err
}

// ClientsConfig is what a port for clients on the host of addr uses.
func (t TLS) ClientsConfig(addr string) (*tls.Config, error) {
	config, err := t.Config(addr)
	if err == nil && t.Cert != "" {
		config.Certificates[0], err = tls.X509KeyPair([]byte(t.Cert), []byte(t.Key))
	}
	return config, err
}

// DialClient connects a tool to a port for clients.
func (c *Cluster) DialClient(ctx context.Context, addr string) (net.Conn, error) {
	if !c.TLS.Clients {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	config, err := c.TLS.Config(addr)
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
}

package deploy

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
)

// TLS says which streams are encrypted. Its certificates and keys are PEM text.
type TLS struct {
	Clients bool `toml:"clients,omitempty"`
	Peers   bool `toml:"peers,omitempty"` // links and admin endpoints
	// Authority is the cluster's own, and has signed Member. While it is being replaced, the next or the last is trusted too.
	Authority     string `toml:"authority,multiline,omitempty"`
	NextAuthority string `toml:"next_authority,multiline,omitempty"`
	LastAuthority string `toml:"last_authority,multiline,omitempty"`
	// AuthorityKey is in the files of releases 0.1.0 and 0.2.0, which have no Member. Each process then signs a certificate for itself.
	AuthorityKey string `toml:"authority_key,multiline,omitempty"`
	// Cert and Key, if given, are shown to clients in place of Member.
	Cert string `toml:"cert,multiline,omitempty"`
	Key  string `toml:"key,multiline,omitempty"`
	// CertRotation is the rotation that brought those, or 0 if they were written by hand, perhaps for this machine alone.
	CertRotation int `toml:"cert_rotation,omitempty"`
	// Member is what every process shows.
	Member Pair `toml:"member,omitempty"`

	file *watchedFile // nil unless this was loaded from one
}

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
	authority, err := NewAuthority(id)
	t.Authority = authority.Cert
	t.AuthorityKey = authority.Key
	return t, err
}

// Trusted is the authorities that clients should trust.
func (t TLS) Trusted() string { return t.Authority + t.NextAuthority + t.LastAuthority }

func (t TLS) validate() error {
	if !t.Clients && !t.Peers {
		return nil
	}
	name := "member"
	pair := t.Member
	if t.AuthorityKey != "" {
		name = "authority"
		pair = Pair{t.Authority, t.AuthorityKey}
	}
	if _, err := pair.Parse(); err != nil {
		return fmt.Errorf("tls %s: %w", name, err)
	}
	return nil
}

// CheckCertificate refuses a Cert and Key with which a host could not start. It is no part of
// reading the cluster file, so that a cluster can still be looked at and stopped.
func (t TLS) CheckCertificate() error {
	if !t.Clients || t.Cert == "" && t.Key == "" {
		return nil
	}
	if _, err := (Pair{t.Cert, t.Key}).Parse(); err != nil {
		return fmt.Errorf("%s: cert and key under [tls] are not a certificate and its key: %w", FileName, err)
	}
	return nil
}

// keys is a TLS, parsed for one process.
type keys struct {
	member  tls.Certificate
	trusted *x509.CertPool
	// forClients is nil if they get member.
	forClients *tls.Certificate
}

func (t TLS) parse(addr string, forClients bool) (k *keys, err error) {
	member := t.Member
	if t.AuthorityKey != "" {
		if member, err = Certify(Pair{t.Authority, t.AuthorityKey}, addr); err != nil {
			return nil, err
		}
	}
	k = &keys{trusted: x509.NewCertPool()}
	if !k.trusted.AppendCertsFromPEM([]byte(t.Trusted())) {
		return nil, errors.New("the authority is no certificate")
	}
	if forClients && t.Cert != "" {
		own, err := Pair{t.Cert, t.Key}.Parse()
		if err != nil {
			return nil, err
		}
		k.forClients = &own
	}
	k.member, err = member.Parse()
	return k, err
}

// follow gives a function for the keys that are in force. They change with the cluster file, unless it gets unusable ones.
func (t TLS) follow(addr string, forClients bool) (func() *keys, error) {
	current, err := t.parse(addr, forClients)
	var mu sync.Mutex
	return func() *keys {
		mu.Lock()
		defer mu.Unlock()
		if saved := t.file.read(); saved != nil && saved.TLS != t {
			t = saved.TLS
			if next, err := t.parse(addr, forClients); err == nil {
				current = next
			}
		}
		return current
	}, err
}

// Config trusts the cluster's authorities, and shows its certificate for the host of addr.
// It serves for both ends of a connection. Each handshake takes what the cluster file then has.
func (t TLS) Config(addr string) (*tls.Config, error) { return t.config(addr, false) }

// ClientsConfig is what a port for clients on the host of addr uses.
func (t TLS) ClientsConfig(addr string) (*tls.Config, error) { return t.config(addr, true) }

func (t TLS) config(addr string, forClients bool) (*tls.Config, error) {
	current, err := t.follow(addr, forClients)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{ServerName: peerName, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true,
		// RootCAs cannot change, so VerifyConnection does the usual check in its place.
		InsecureSkipVerify:   true,
		VerifyConnection:     func(s tls.ConnectionState) error { return current().verifyServer(s.PeerCertificates[0]) },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &current().member, nil },
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		k := current()
		server := config.Clone()
		server.VerifyConnection = nil
		server.ClientCAs = k.trusted
		server.Certificates = []tls.Certificate{k.member}
		if k.forClients != nil && hello.ServerName != peerName {
			server.Certificates[0] = *k.forClients
		}
		return server, nil
	}
	return config, nil
}

func (k *keys) verifyServer(cert *x509.Certificate) error {
	_, err := cert.Verify(x509.VerifyOptions{DNSName: peerName, Roots: k.trusted})
	return err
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

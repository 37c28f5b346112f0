package deploy

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"testing"
)

func withTLS(t *testing.T) *Cluster {
	c, err := Place(Plan{Groups: 1, Replicas: 1, Layout: NodeLayout, Port: 7000, Password: "sesame", TLS: []string{"peers"}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// shakeHands connects two ends, as peers do.
func shakeHands(t *testing.T, client, server TLS) error {
	dialling, badClient := client.Config("127.0.0.1:1")
	listening, badServer := server.Config("127.0.0.1:1")
	if err := errors.Join(badClient, badServer); err != nil {
		t.Fatal(err)
	}
	listening.ClientAuth = tls.RequireAndVerifyClientCert
	listener, err := tls.Listen("tcp", "127.0.0.1:0", listening)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	accepted := make(chan error)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			err = conn.(*tls.Conn).Handshake()
			_ = conn.Close()
		}
		accepted <- err
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	return errors.Join(tls.Client(conn, dialling).Handshake(), <-accepted)
}

func TestEachEndMustTrustTheOthersAuthority(t *testing.T) {
	ours, theirs := withTLS(t).TLS, withTLS(t).TLS
	trusting := ours
	trusting.NextAuthority = theirs.Authority
	if shakeHands(t, trusting, theirs) == nil {
		t.Error("a server took a certificate of another authority")
	}
	if shakeHands(t, theirs, trusting) == nil {
		t.Error("a client took a certificate of another authority")
	}
	theirs.LastAuthority = ours.Authority
	if err := shakeHands(t, trusting, theirs); err != nil {
		t.Error(err)
	}
}

func TestARosterCarriesOnlyLaterCredentialsAndHidesThem(t *testing.T) {
	old := withTLS(t)
	rotated := *old
	rotated.Revision++
	rotated.Rotation++
	rotated.LastPassword = old.Password
	rotated.Password = "barley"
	if err := rotated.Recertify(Pair{old.TLS.Authority, old.TLS.AuthorityKey}); err != nil {
		t.Fatal(err)
	}
	roster := rotated.Roster()
	if bytes.Contains(roster.Credentials, []byte("barley")) {
		t.Error("the roster shows the password")
	}
	got, err := old.With(roster)
	if err != nil || !got.Accepts("barley") || !got.Accepts("sesame") || got.Accepts("") || got.TLS != rotated.TLS || got.TLS.AuthorityKey != "" {
		t.Fatalf("the roster gave %+v, %v", got, err)
	}
	if err := shakeHands(t, old.TLS, got.TLS); err != nil {
		t.Errorf("a host that signs its own certificate cannot reach one that has rotated: %v", err)
	}
	stale := old.Roster()
	stale.Revision = got.Revision + 1
	if got, err = got.With(stale); err != nil || got.Password != "barley" {
		t.Errorf("a roster with earlier credentials gave %+v, %v", got, err)
	}
}

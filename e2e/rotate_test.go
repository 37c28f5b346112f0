package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"instep/gateway/jsonport"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// pass is what a client needs to connect.
type pass struct {
	password string
	trusted  []byte
}

func passIn(t *testing.T, dir string) *pass {
	file, err := deploy.Load(dir)
	must(t, err)
	trusted, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	must(t, err)
	return &pass{file.Password, trusted}
}

// visit makes a request on a new connection, which it checks as a stock client does. It gives the certificate that it saw.
func (p *pass) visit(addr string) (*x509.Certificate, error) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(p.trusted)
	conn, err := tls.Dial("tcp", addr, &tls.Config{RootCAs: roots})
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	var mode string
	return conn.ConnectionState().PeerCertificates[0], jsonport.NewClient(conn, p.password).Call("off", &mode)
}

// requireNoAuthorityKey looks in a folder's own files for the private key of its authority.
func requireNoAuthorityKey(t *testing.T, dir string) {
	file, err := deploy.Load(dir)
	must(t, err)
	names, err := filepath.Glob(filepath.Join(dir, "*.*"))
	must(t, err)
	for _, name := range names {
		text, _ := os.ReadFile(name)
		for _, rest := range strings.SplitAfter(string(text), "-----BEGIN PRIVATE KEY-----")[1:] {
			if _, err := (deploy.Pair{Cert: file.TLS.Authority, Key: "-----BEGIN PRIVATE KEY-----" + rest}).Parse(); err == nil {
				t.Errorf("%s has the authority's key", name)
			}
		}
	}
}

func TestCredentialsRotateWithoutAnError(t *testing.T) {
	t.Parallel()
	f := planFleet(t, switchDesign(t, "v1"), "tls = ['clients', 'peers']", "127.0.0.2", "127.0.0.3")
	requireNoAuthorityKey(t, f.Dir)
	f.runAll("--found")
	f.awaitRoles("running", "running")
	first := passIn(t, f.Dir)
	var current atomic.Pointer[pass]
	var visits atomic.Int64
	current.Store(first)
	stop := workers(t, func() {
		if _, err := current.Load().visit(f.Nodes[visits.Load()%2].Client); err != nil {
			t.Errorf("a client failed: %v", err)
		}
		visits.Add(1)
	})
	rotate := func(args ...string) {
		instep(t, 0, append(append([]string{"rotate"}, args...), "--dir", f.Dir)...)
		for range 2 {
			goal := visits.Load() + 4
			eventually(t, "clients came", func() bool { return visits.Load() >= goal })
			current.Store(passIn(t, f.Dir))
		}
	}
	before, err := first.visit(f.Nodes[1].Client)
	must(t, err)
	rotate("certificate")
	if after, err := first.visit(f.Nodes[1].Client); err != nil || bytes.Equal(after.RawSubjectPublicKeyInfo, before.RawSubjectPublicKeyInfo) {
		t.Errorf("the key is the same, or: %v", err)
	}
	rotate("password", "--password", "barley")
	instep(t, 2, "rotate", "password", "--password", "a third", "--dir", f.Dir)
	rotate("authority")
	rotate("finish")
	stop()

	last := passIn(t, f.dirs[1])
	for what, p := range map[string]*pass{"password": {first.password, last.trusted}, "authority": {last.password, first.trusted}} {
		if _, err := p.visit(f.Nodes[1].Client); err == nil {
			t.Errorf("the old %s still works", what)
		}
	}
	for _, dir := range append(f.dirs, f.Dir) {
		requireNoAuthorityKey(t, dir)
	}
	instep(t, 0, "restart", "--dir", f.dirs[0])
	if _, err := last.visit(f.Nodes[0].Client); err != nil || last.password != "barley" {
		t.Errorf("after a restart, the password %s gives %v", last.password, err)
	}
}

func TestMachinesThatWereAwayOrAreNewGetTheCredentials(t *testing.T) {
	t.Parallel()
	f := planFleet(t, switchDesign(t, "v1"), "tls = ['clients', 'peers']", "127.0.0.2", "127.0.0.3")
	f.runAll("--found")
	f.awaitRoles("running", "running")
	instep(t, 0, "down", "--dir", f.dirs[1])
	instep(t, 3, "rotate", "password", "--password", "barley", "--dir", f.Dir)
	instep(t, 3, "rotate", "authority", "--dir", f.Dir)
	instep(t, 3, "rotate", "finish", "--dir", f.Dir)
	background(t, f.command(1)...)
	eventually(t, "the machine took the new password", func() bool {
		_, err := passIn(t, f.Dir).visit(f.Nodes[1].Client)
		return err == nil
	})
	instep(t, 0, "rotate", "finish", "--dir", f.Dir)

	instep(t, 0, "down", "--dir", f.dirs[1])
	instep(t, 0, "replace", "m1=127.0.0.4", "--dir", f.Dir)
	file, err := deploy.Load(f.Dir)
	must(t, err)
	file.Dir = f.dirs[1]
	must(t, errors.Join(os.RemoveAll(file.DataDir(1)), file.Save()))
	must(t, machine.Machine{Cluster: file}.AcceptLoss(1))
	background(t, f.command(1)...)
	eventually(t, "a client trusted the new address", func() bool {
		_, err := passIn(t, f.Dir).visit(file.Nodes[1].Client)
		return err == nil
	})
}

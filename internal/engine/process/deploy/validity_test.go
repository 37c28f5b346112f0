package deploy

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"testing"
	"time"
)

func TestAKeyThatClientsRefuseIsRefused(t *testing.T) {
	check := func(key crypto.Signer, err error) error {
		if err != nil {
			t.Fatal(err)
		}
		template := &x509.Certificate{DNSNames: []string{"store.example"}, NotAfter: time.Now().Add(time.Hour)}
		cert, badCert := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		private, badKey := x509.MarshalPKCS8PrivateKey(key)
		if err := errors.Join(badCert, badKey); err != nil {
			t.Fatal(err)
		}
		return Pair{pemText("CERTIFICATE", cert), pemText("PRIVATE KEY", private)}.CheckFor(template.DNSNames, time.Now())
	}
	if check(rsa.GenerateKey(rand.Reader, 1024)) == nil {
		t.Error("RSA-1024 was taken")
	}
	if check(ecdsa.GenerateKey(elliptic.P224(), rand.Reader)) == nil {
		t.Error("P-224 was taken")
	}
	_, edwards, err := ed25519.GenerateKey(rand.Reader)
	if err := errors.Join(check(edwards, err), check(rsa.GenerateKey(rand.Reader, 2048)), check(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))); err != nil {
		t.Error(err)
	}
}

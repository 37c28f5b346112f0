package admin

import (
	"context"
	"crypto/hpke"
	"errors"

	"instep/internal/engine/process/deploy"
)

// A new secret is never in a roster, which a replaced machine could ask for or overhear. The tool sends it to each
// host that stays, encrypted to a key that is only in that process's memory.

// The paths of a change of the secret.
const (
	SecretKeyPath = "/v1/secret/key"
	SecretPath    = "/v1/secret"
)

// SecretChange is one stage of the change, with the new secret sealed for one process.
type SecretChange struct {
	Stage  deploy.SecretStage `json:"stage"`
	Sealed []byte             `json:"sealed"`
}

// SecretKey opens what was sealed for one process.
type SecretKey struct{ private hpke.PrivateKey }

// NewSecretKey makes a key.
func NewSecretKey() (SecretKey, error) {
	private, err := deploy.SecretKEM.GenerateKey()
	return SecretKey{private}, err
}

// Public is the answer at SecretKeyPath.
func (k SecretKey) Public() []byte { return k.private.PublicKey().Bytes() }

// Open gives the new secret. The sender's present one is part of the encryption, so a stranger gains nothing by answering with its own key.
func (k SecretKey) Open(c *deploy.Cluster, change SecretChange) (string, error) {
	for _, present := range c.Secrets() {
		if secret, err := hpke.Open(k.private, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(present), change.Sealed); err == nil {
			return string(secret), nil
		}
	}
	return "", errors.New("the new secret was not sealed for this process")
}

// SecretKey asks a host for its public key.
func (c *Client) SecretKey(ctx context.Context, host int) (hpke.PublicKey, error) {
	ctx, cancel := withAskTimeout(ctx)
	defer cancel()
	var public []byte
	if err := c.call(ctx, host, SecretKeyPath, nil, &public); err != nil {
		return nil, err
	}
	return deploy.SecretKEM.NewPublicKey(public)
}

// ChangeSecret has a host's machine take one stage of the change to a secret.
func (c *Client) ChangeSecret(ctx context.Context, host int, secret string, stage deploy.SecretStage) error {
	public, err := c.SecretKey(ctx, host)
	if err != nil {
		return err
	}
	sealed, err := hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(c.cluster.Current().Secret), []byte(secret))
	if err != nil {
		return err
	}
	return c.call(ctx, host, SecretPath, SecretChange{stage, sealed}, new(bool))
}

package cluster

import (
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"instep/internal/engine/process/deploy"
)

// A cluster folder is copied to every machine, so the private key of its authority is kept elsewhere: with the user who made it.

// KeyFile is where the private key of an authority is kept.
func KeyFile(authority string) (string, error) {
	dir, err := deploy.KeysDir()
	if err != nil {
		return "", err
	}
	text := []byte(authority)
	if block, _ := pem.Decode(text); block != nil {
		text = pem.EncodeToMemory(block) // an editor may have changed the ends of its lines
	}
	sum := sha256.Sum256(text)
	return filepath.Join(dir, fmt.Sprintf("authority-%x.key", sum[:8])), nil
}

func keepKey(c *deploy.Cluster, authority deploy.Pair) error {
	name, err := KeyFile(authority.Cert)
	if err != nil {
		return err
	} else if deploy.IsWithin(name, c.Dir) {
		return fmt.Errorf("the authority's key would be kept in %s, inside the folder that goes to every machine; set %s to another", filepath.Dir(name), deploy.KeysVariable)
	}
	_, err = deploy.AsOperator(name, func() (any, error) {
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return nil, err
		}
		return nil, deploy.WriteFile(name, []byte(authority.Key), 0o600)
	})
	if err != nil {
		return fmt.Errorf("cannot keep the authority's key: %w\n    hint: %s names another folder for it", err, deploy.KeysVariable)
	}
	return nil
}

// errNoKey says that this user does not have an authority's key.
var errNoKey = errors.New("the authority's key is not here")

// recertify has the cluster's authority sign a new certificate for it. If the key is in the cluster's file, it moves out.
func recertify(c *deploy.Cluster) error {
	authority := deploy.Pair{Cert: c.TLS.Authority, Key: c.TLS.AuthorityKey}
	if authority.Key != "" {
		if err := keepKey(c, authority); err != nil {
			return err
		}
		return c.Recertify(authority)
	}
	key, err := keptKey(authority.Cert)
	if err != nil {
		return err
	}
	authority.Key = key
	return c.Recertify(authority)
}

// keptKey reads the private key of an authority.
func keptKey(authority string) (string, error) {
	name, err := KeyFile(authority)
	if err != nil {
		return "", err
	}
	key, err := deploy.ReadOperatorsFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%w: there is no %s\n    hint: set %s to the folder that has it; if it is lost, \"instep rotate authority\" makes another",
			errNoKey, name, deploy.KeysVariable)
	}
	return string(key), err
}

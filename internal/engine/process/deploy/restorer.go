package deploy

import (
	"encoding/hex"
)

// RestoreUser is the user as whom a connection that has logged in does so again, before it sends the steps of a restore.
const RestoreUser = "instep-restore"

// RestorePassword is that user's password. It does not reveal the secret.
func (c *Cluster) RestorePassword() string {
	return hex.EncodeToString(c.Prove([]byte(RestoreUser)))
}

// AcceptsRestorer reports whether a password is that user's.
func (c *Cluster) AcceptsRestorer(password []byte) bool {
	proof, err := hex.DecodeString(string(password))
	return err == nil && c.IsProof(proof, []byte(RestoreUser))
}

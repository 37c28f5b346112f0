package deploy

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
)

// RestoreUser is the user as whom a connection that has logged in does so again, before it sends the steps of a restore.
const RestoreUser = "instep-restore"

// RestorePassword is that user's password. It does not reveal the secret.
func (c *Cluster) RestorePassword() string {
	mac := hmac.New(sha256.New, []byte(c.Secret))
	mac.Write([]byte(RestoreUser))
	return hex.EncodeToString(mac.Sum(nil))
}

// AcceptsRestorer reports whether a password is that user's.
func (c *Cluster) AcceptsRestorer(password []byte) bool {
	return hmac.Equal(password, []byte(c.RestorePassword()))
}

package deploy

import (
	"crypto/hmac"
	"encoding/hex"
	"errors"
	"fmt"
	"time"
)

// Token lets machines join until it expires, the cluster's secret changes, or a machine leaves. No machine stores it.
type Token struct {
	Expires int64 // in seconds since 1970
	// IsSecure says that admin endpoints have TLS.
	IsSecure bool
	key      []byte
}

const tokenFormat = "%d-%t-%x"

// NewToken makes a Token.
func (c *Cluster) NewToken(expires time.Time) Token {
	proven := fmt.Append(nil, "token ", expires.Unix())
	if count := c.Departures(); count > 0 { // until then, hosts of 0.5.0 take the same tokens
		proven = fmt.Append(proven, " after ", count)
	}
	return Token{expires.Unix(), c.TLS.Peers, c.Prove(proven)}
}

func (t Token) String() string { return fmt.Sprintf(tokenFormat, t.Expires, t.IsSecure, t.key) }

// ParseToken reads what String gave.
func ParseToken(text string) (t Token, _ error) {
	if _, err := fmt.Sscanf(text, tokenFormat, &t.Expires, &t.IsSecure, &t.key); err != nil || t.String() != text {
		return t, errors.New(`the token is not one that "instep token" gave`)
	}
	return t, nil
}

// Knock shows that its sender has a Token, and does not reveal that.
type Knock struct {
	Expires int64  `json:"expires"`
	Proof   []byte `json:"proof"`
}

// Knock is the token's.
func (t Token) Knock() Knock { return Knock{t.Expires, mac(string(t.key), []byte("knock"))} }

// Admit gives the Token of a Knock, if that is the cluster's and has not expired.
func (c *Cluster) Admit(k Knock, now time.Time) (Token, error) {
	t := c.NewToken(time.Unix(k.Expires, 0))
	if !hmac.Equal(k.Proof, t.Knock().Proof) {
		return Token{}, errors.New("the token is of another cluster, or from before a machine was replaced or removed")
	} else if now.Unix() >= k.Expires {
		return Token{}, errors.New("the token has expired")
	}
	return t, nil
}

// Seal encrypts a text for whoever has the token.
func (t Token) Seal(text []byte) []byte {
	return sealer(hex.EncodeToString(t.key)).Seal(nil, nil, text, nil)
}

// Open undoes Seal. It fails unless the sender had the token too.
func (t Token) Open(sealed []byte) ([]byte, error) {
	return sealer(hex.EncodeToString(t.key)).Open(nil, nil, sealed, nil)
}

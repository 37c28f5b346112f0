package verify

import (
	"strings"

	"instep/internal/front/value"
	"instep/runtime/digest"
	"instep/runtime/schema"
)

// A message to several nodes is in the log of each. A worker replays a group's nodes one after another, so it decodes
// such a message once, and the nodes share the value and its digests. That is so only where the bytes are equal.

// sharedMessage is the size from which a message is worth sharing. Its first bytes, up to that size, find it.
const sharedMessage = 64

// decoded is a message as its receiver reads it.
type decoded struct {
	of      *schema.Type
	encoded string // in a batch of the present round
	value   value.Value
	digest  uint64 // as model.messageDigest gives it
}

// recentMessages has the large messages that a worker has decoded for the nodes of one group, in one round.
type recentMessages map[uint64]decoded

// readMessage reads the body of a message of a type, which decode can read.
func (n *node) readMessage(t *schema.Type, decode func() value.Value) (_ value.Value, sum uint64) {
	unread := n.in.Rest()
	var key uint64
	if len(unread) >= sharedMessage && n.recent != nil {
		key = digest.String(unread[:sharedMessage])
		if m, ok := n.recent[key]; ok && m.of == t && strings.HasPrefix(unread, m.encoded) {
			n.in.Take(len(m.encoded))
			return m.value, m.digest
		}
	}
	v := decode()
	encoded := unread[:len(unread)-len(n.in.Rest())]
	sum = n.model.messageDigest(v, encoded)
	if len(encoded) >= sharedMessage && n.recent != nil {
		v = value.Pack(v)
		n.recent[key] = decoded{t, encoded, v, sum}
	}
	return v, sum
}

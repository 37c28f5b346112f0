package verify

import (
	"strings"
	"testing"

	"instep/internal/front/value"
	"instep/runtime/digest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

func TestOnlyAMessageWithTheSameBytesAndTypeIsShared(t *testing.T) {
	n := &node{model: &model{withBytes: true}, recent: recentMessages{}}
	text := &schema.Type{Kind: schema.Bytes}
	long := strings.Repeat("x", 2*sharedMessage)
	for _, c := range []struct {
		what, body string
		of         *schema.Type
		isShared   bool
	}{
		{"the first", long + "a", text, false},
		{"the same", long + "a", text, true},
		{"another last byte", long + "b", text, false},
		{"another type", long + "b", &schema.Type{Kind: schema.Bytes}, false},
	} {
		encoded := string(wire.AppendString(nil, c.body))
		n.in = wire.NewReader(encoded + c.what)
		isShared := true
		v, sum := n.readMessage(c.of, func() value.Value {
			isShared = false
			return readBytes(&n.in, nil)
		})
		if isShared != c.isShared || v.Text() != c.body || sum != digest.String(encoded) || n.in.Rest() != c.what {
			t.Errorf("%s: shared is %t, and %q is left after %v", c.what, isShared, n.in.Rest(), v)
		}
	}
}

package convert

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"instep/runtime/node"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// WireName names all that two hosts must agree on to read each other's messages as they are.
func WireName(s *schema.Schema) string {
	links := schema.Schema{Symbols: s.Symbols, Nodes: s.Nodes}
	for _, r := range s.Resources {
		if r.Kind != node.KindLink && r.Kind != node.KindReliable {
			r = schema.Resource{}
		}
		r.Expects = nil // it is no part of the encoding
		links.Resources = append(links.Resources, r)
	}
	text, _ := json.Marshal(links) // its types cannot fail
	return fmt.Sprintf("%s with messages %016x", s.Design, xxh3.Hash(text))
}

// Messages converts what a host of another version of the design sends.
type Messages struct {
	converter *converter
	resources []int // by the sender's number: the receiver's, or -1
}

// NewMessages prepares to convert messages between two versions of a design.
func NewMessages(from, to *schema.Schema) *Messages {
	m := &Messages{converter: newConverter(from, to)}
	for res := range from.Resources {
		m.resources = append(m.resources, from.Counterpart(res, to))
	}
	// Hosts use the number after the last resource for notices of their own.
	m.resources = append(m.resources, len(to.Resources))
	return m
}

// Resource gives the receiver's number of a sender's resource. It reports false if the receiver has none such.
func (m *Messages) Resource(res int) (int, bool) {
	if res >= len(m.resources) || m.resources[res] < 0 {
		return 0, false
	}
	return m.resources[res], true
}

// Body converts a message on the sender's resource res, which the receiver must have too.
// It fails if the message holds what the receiver's design has no value for.
func (m *Messages) Body(res int, body string) (string, error) {
	c := m.converter
	if res == len(c.from.Resources) {
		return body, nil
	}
	from := c.from.Resources[res]
	to := c.to.Resources[m.resources[res]]
	if !slices.Contains([]string{node.KindLink, node.KindReliable}, from.Kind) || from.Write == nil || to.Read == nil {
		return "", fmt.Errorf("%s carries no messages", from.Name)
	}
	expected := cmp.Or(to.Expects, to.Read)
	converted, err := c.whole(body, from.Write, expected)
	if err != nil {
		return "", err
	}
	body = string(converted)
	if in := wire.NewReader(body); !c.to.Admits(expected, &in) {
		return "", fmt.Errorf("the message holds what this version never sends on %s", to.Name)
	}
	return body, nil
}

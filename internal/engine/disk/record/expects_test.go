package record

import (
	"testing"

	"instep/runtime/schema"
)

func TestLogsDoNotStoreWhatALinkExpects(t *testing.T) {
	integer := &schema.Type{Kind: schema.Int}
	s := &schema.Schema{Resources: []schema.Resource{{Name: "net", Read: integer, Expects: integer}}}
	if stored := Shared(s); stored.Resources[0].Expects != nil || s.Resources[0].Expects == nil || !SameSchema(s, stored) {
		t.Errorf("%+v is stored as %+v", s.Resources[0], stored.Resources[0])
	}
}

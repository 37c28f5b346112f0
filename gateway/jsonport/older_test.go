package jsonport

import (
	"testing"

	"instep/runtime/schema"
)

func TestAClientMayLeaveOutAFieldThatAMigrationAdded(t *testing.T) {
	integer := &schema.Type{Kind: schema.Int}
	request := &schema.Type{Kind: schema.Record, Shapes: [][]schema.Field{{{Name: "amount", Type: integer}, {Name: "expires", Type: integer}}}}
	seven := []byte{byte(schema.TagInt), 14}
	s := &schema.Schema{Migrations: []schema.Migration{{Name: "expiry", Fields: schema.Fields{"expires": seven}}}}
	for text, want := range map[string]string{
		`{"amount": 1}`:               "\x02\x0e",
		`{"amount": 1, "expires": 2}`: "\x02\x04",
		`{"expires": 2}`:              "",
		`{"amount": 1, "other": 2}`:   "",
	} {
		if got, err := Encode(s, request, []byte(text)); got != want || (err == nil) != (want != "") {
			t.Errorf("%s became %q, with error %v", text, got, err)
		}
	}
}

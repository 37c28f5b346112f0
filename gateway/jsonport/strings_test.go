package jsonport

import (
	"errors"
	"testing"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

func TestHalfASurrogatePairIsRefused(t *testing.T) {
	for _, text := range []string{`"caf\udce9"`, `"\ud83d"`, `"\ud83dx"`, `"\ud83d\n"`, `"\ude00\ud83d"`, `"\ud83d\ud83d\ude00"`, `"\\\ud83d"`, `{"\udce9":1}`} {
		if _, err := Encode(design, boxed, []byte(text)); err == nil || errors.Is(err, errSyntax) {
			t.Errorf("%s gave %v", text, err)
		}
	}
	for text, want := range map[string]string{`"\ud83d\ude00"`: "😀", `"\ufffd"`: "\ufffd", `"\\ud83d"`: `\ud83d`} {
		if got, err := Encode(design, &schema.Type{Kind: schema.Bytes}, []byte(text)); err != nil || got != string(wire.AppendString(nil, want)) {
			t.Errorf("%s is %q, %v", text, got, err)
		}
	}
}

func TestAClientsStringIsNoModelValue(t *testing.T) {
	s := &schema.Schema{Symbols: []schema.Literal{{Text: "Nobody", Model: true}, {Text: "both", Model: true}, unset, {Text: "both"}}}
	str := &schema.Type{Kind: schema.Symbol}
	for _, text := range []string{`"Nobody"`, `"defaultInitValue"`, `null`} {
		if got, err := Encode(s, str, []byte(text)); err == nil {
			t.Errorf("%s was taken as %q", text, got)
		}
	}
	if got, _ := Encode(s, str, []byte(`"both"`)); got != "\x03" {
		t.Errorf("the string is symbol %q", got)
	}
	for body, want := range map[string]string{"\x00": `"Nobody"`, "\x02": "null"} {
		text := Decode(s, str, body)
		if back, err := EncodeReply(s, str, text); string(text) != want || back != body {
			t.Errorf("the reply %q is %s, and comes back as %q, %v", body, text, back, err)
		}
	}
}

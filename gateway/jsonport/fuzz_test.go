package jsonport

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/clients/quota"
	"instep/internal/engine/process/deploy"
	"instep/runtime/schema"
)

var seeds = []string{
	`{"op":"get","text":"é\u0000"}`, `{"op":"put","text":{"base64":"/w=="}}`, `{"any":{"a":[1,true,"x"],"b":{"base64":"/w=="}}}`,
	`{"f":[[1,null],[-9223372036854775808,2]]}`, `{"t":[true,[2,1]]}`, `{"any":[[],{}]}`, `{"any":1e3}`, `{"any":1,"any":2}`,
	` { "t" : [ false , [ -0 , 10 ] ] } `, `{"t":[true,[01]]}`, `{"t":[true,[1,]]}`, `{"any":"a\"}`, `{"any":[1}}`, `{"any":tru,"any":1}`, `{"\u0061ny":"<é\n"}`,
	`{"sets":[[2,"a"],[],[{"b":1,"a":[]}]]}`, `{"any":"\ud83d\ude00\ud83d"}`,
}

// FuzzValues requires that a value which is taken comes back as JSON that means the same.
func FuzzValues(f *testing.F) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		encoded, err := Encode(design, body, []byte(text))
		if errors.Is(err, errSyntax) == json.Valid([]byte(text)) {
			t.Fatalf("%s gave %v", text, err)
		} else if err != nil {
			return
		}
		back := Decode(design, body, encoded)
		if again, err := Encode(design, body, back); !json.Valid([]byte(text)) || !json.Valid(back) || err != nil || again != encoded {
			t.Fatalf("%s is %q, which comes back as %s, which is %q, %v", text, encoded, back, again, err)
		}
	})
}

// converse sends text in pieces of a size, then has the node echo every request, and gives the client's lines.
func converse(t *testing.T, password, text string, size int) []string {
	s := new(stream)
	p := &Port{net: s, clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: body, Write: body},
		accepts: (&deploy.Cluster{Password: password}).PasswordCheck(), conns: map[int64]*conn{}}
	h := p.accept(s)
	var in []byte
	for piece := range slices.Chunk([]byte(text), size) {
		in = append(in, piece...)
		in = in[h.Received(in):]
	}
	requests, _ := p.Requests()
	for _, r := range requests {
		p.Reply(r.Conn, r.Seq, []byte(r.Body))
	}
	if p.pending != 0 {
		t.Fatalf("%d bytes are still pending", p.pending)
	}
	return slices.Collect(strings.Lines(s.String()))
}

// FuzzAClientsBytes requires that any bytes give lines of JSON, at most one for each line sent, and the same however they are cut.
func FuzzAClientsBytes(f *testing.F) {
	f.Add(strings.Join(seeds, "\n")+"\r\n\n", uint8(0), false)
	f.Add("\"p\"\n"+seeds[0]+"\n7\n"+seeds[1]+"\n", uint8(9), true)
	f.Fuzz(func(t *testing.T, text string, cut uint8, locked bool) {
		password := map[bool]string{true: "p"}[locked]
		lines := converse(t, password, text, len(text)+1)
		if again := converse(t, password, text, int(cut)+1); !slices.Equal(lines, again) {
			t.Fatalf("whole: %q; in pieces: %q", lines, again)
		}
		answered := map[int64]bool{}
		for _, line := range lines {
			var a answer
			if err := json.Unmarshal([]byte(line), &a); err != nil || answered[a.Line] || a.Line < 1 || a.Line > int64(strings.Count(text, "\n")) {
				t.Fatalf("the client got %q", lines)
			}
			answered[a.Line] = true
		}
	})
}

package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// Reply is a RESP2 reply.
type Reply struct {
	// Text is the reply's type mark and its content: "+OK", "-ERR ...", ":7", "$value", "_" for a null, or "*".
	Text  string  `json:"text"`
	Items []Reply `json:"items,omitempty"`
}

var (
	ok   = Reply{Text: "+OK"}
	null = Reply{Text: "_"}
)

func number(n int64) Reply      { return Reply{Text: ":" + strconv.FormatInt(n, 10)} }
func failure(text string) Reply { return Reply{Text: "-ERR " + text} }

// Equal reports whether two replies are the same.
func (r Reply) Equal(o Reply) bool {
	return r.Text == o.Text && slices.EqualFunc(r.Items, o.Items, Reply.Equal)
}

func (r Reply) String() string {
	if r.Text == "*" {
		return fmt.Sprint(r.Items)
	}
	return r.Text
}

// AppendCommand appends words in the form in which a client sends them.
func AppendCommand(b []byte, words []string) []byte {
	b = fmt.Appendf(b, "*%d\r\n", len(words))
	for _, word := range words {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(word), word)
	}
	return b
}

// ErrMalformed says that a server's bytes are not a reply.
var ErrMalformed = errors.New("malformed reply")

// maxLength bounds a string or an array.
const maxLength = 32 << 20

// ReadReply reads one reply. An array holds no arrays.
func ReadReply(r *bufio.Reader) (Reply, error) { return readReply(r, "$*") }

func readReply(r *bufio.Reader, counted string) (Reply, error) {
	raw, err := r.ReadSlice('\n')
	if err != nil {
		return Reply{}, err
	}
	line := strings.TrimSuffix(string(raw), "\r\n")
	if line != "" && strings.Contains("+-:", line[:1]) {
		return Reply{Text: line}, nil
	}
	n, err := strconv.Atoi(strings.TrimLeft(line, counted))
	switch {
	case err != nil || n > maxLength || !strings.Contains(counted, line[:1]):
		return Reply{}, fmt.Errorf("%w: %.60q", ErrMalformed, line)
	case n < 0:
		return null, nil
	case line[0] == '$':
		b := make([]byte, n+2)
		_, err := io.ReadFull(r, b)
		return Reply{Text: "$" + string(b[:n])}, err
	}
	array := Reply{Text: "*"}
	for range n {
		item, err := readReply(r, "$")
		if err != nil {
			return Reply{}, err
		}
		array.Items = append(array.Items, item)
	}
	return array, nil
}

// Package respio is what servers of Redis's protocol share: the parser, the encoder, the errors that
// clients know by their words, and the commands with which a library greets a server.
package respio

import (
	"bytes"
	"unsafe"
)

// Limits on a request. One that passes them is refused, and its connection stays open.
const (
	MaxValue     = 1 << 20
	MaxRequest   = 4 << 20
	MaxArgs      = 2048     // after the command's name
	MaxAnonymous = 16 << 10 // a request before AUTH
)

const (
	maxInline = 64 << 10
	maxDigits = 10
)

// The words by which the proxy numbers a write do not count against the limits, since its client has not sent them.
const (
	numbered    = "$8\r\nNUMBERED\r\n"
	numberWords = 3
	numberBytes = 128
)

func isNumbered(request []byte) bool {
	_, words, _ := bytes.Cut(request, []byte{'\n'})
	return bytes.HasPrefix(words, []byte(numbered))
}

// Outcome is what the parser found.
type Outcome uint8

// The outcomes.
const (
	Incomplete Outcome = iota
	Complete
	ValueTooLarge
	RequestTooLarge
	Malformed
)

// Parser splits a stream into commands, and passes over the rest of one that is too large.
type Parser struct {
	Need      int // the length below which the unused bytes are surely incomplete
	skipBytes int // left of the argument that is being passed over
	skipArgs  int // after that one
}

// Header reads a line such as "$12\r\n" at p[at:], and gives the offset after it.
func Header(p []byte, at int, mark byte) (n, next int, o Outcome) {
	if at >= len(p) {
		return 0, 0, Incomplete
	} else if p[at] != mark {
		return 0, 0, Malformed
	}
	for next = at + 1; next < len(p) && p[next]-'0' <= 9 && next-at <= maxDigits; next++ {
		n = n*10 + int(p[next]-'0')
	}
	switch {
	case next == len(p) || next+1 == len(p) && p[next] == '\r':
		return 0, 0, Incomplete
	case next == at+1 || p[next] != '\r' || p[next+1] != '\n':
		return 0, 0, Malformed
	}
	return n, next + 2, Complete
}

// Next parses one command of at most limit bytes from p, which is not empty.
// The arguments are parts of p, and there may be none.
func (s *Parser) Next(p []byte, args [][]byte, limit int) (_ [][]byte, used int, o Outcome) {
	switch {
	case s.Skips():
		used, o = s.skip(p)
		return args, used, o
	case len(p) < s.Need:
		return args, 0, Incomplete
	case p[0] != '*':
		return s.inline(p, args, min(limit, maxInline))
	}
	s.Need = 0
	count, at, o := Header(p, 0, '*')
	if count > MaxArgs+1 && count <= MaxArgs+1+numberWords && len(p) < at+len(numbered) {
		return args, 0, Incomplete
	} else if count > MaxArgs+1 && (count > MaxArgs+1+numberWords || !isNumbered(p)) {
		s.skipArgs = count
		return args, at, RequestTooLarge
	}
	for ; count > 0; count-- {
		var n int
		if h := p[at:]; len(h) > 4 && h[0] == '$' && h[1]-'0' <= 9 && h[2] == '\r' && h[3] == '\n' {
			n = int(h[1] - '0')
			at += 4
		} else if len(h) > 4 && h[0] == '$' && h[1]-'0' <= 9 && h[2]-'0' <= 9 && h[3] == '\r' && h[4] == '\n' {
			n = int(h[1]-'0')*10 + int(h[2]-'0')
			at += 5
		} else if n, at, o = Header(p, at, '$'); o != Complete {
			break
		}
		end := at + n
		switch {
		case n > MaxValue:
			s.skipBytes = n + 2
			s.skipArgs = count - 1
			return args, at, ValueTooLarge
		case end > limit && (end > limit+numberBytes || !isNumbered(p)):
			s.skipBytes = n + 2
			s.skipArgs = count - 1
			return args, at, RequestTooLarge
		case end+2 > len(p):
			s.Need = end + 2
			return args, 0, Incomplete
		case p[end] != '\r' || p[end+1] != '\n':
			return args, 0, Malformed
		}
		args = append(args, p[at:end])
		at = end + 2
	}
	return args, at, o
}

func (s *Parser) skip(p []byte) (used int, o Outcome) {
	if s.skipBytes > 0 {
		used = min(s.skipBytes, len(p))
		s.skipBytes -= used
		return used, Complete
	}
	n, used, o := Header(p, 0, '$')
	if o == Complete {
		s.skipBytes = n + 2
		s.skipArgs--
	}
	return used, o
}

// inline parses a line of words. Quotes are refused, so that none is stored by mistake.
func (s *Parser) inline(p []byte, args [][]byte, limit int) (_ [][]byte, used int, o Outcome) {
	line, _, whole := bytes.Cut(p, []byte{'\n'})
	if len(line) > limit || bytes.ContainsFunc(line, func(r rune) bool { return r == '"' || r == '\'' || r < ' ' && r != '\r' && r != '\t' }) {
		return args, 0, Malformed
	} else if !whole {
		return args, 0, Incomplete
	}
	for word := range bytes.FieldsFuncSeq(line, func(r rune) bool { return r <= ' ' }) {
		args = append(args, word)
	}
	if len(args) > MaxArgs+1 {
		return args, len(line) + 1, RequestTooLarge
	}
	return args, len(line) + 1, Complete
}

// view is b as a string, for as long as b does not change.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Is reports whether arg is the lower-case word, in any case.
func Is(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, b := range arg {
		if b-'A' <= 'Z'-'A' {
			b += 'a' - 'A'
		}
		if b != word[i] {
			return false
		}
	}
	return true
}

// Quote is the start of a client's word, for an error message.
func Quote(arg []byte) string { return "'" + string(arg[:min(len(arg), 64)]) + "'" }

// Skips reports whether the parser is within a request that it passes over.
func (s *Parser) Skips() bool { return s.skipBytes > 0 || s.skipArgs > 0 }

// IsHTTP reports whether a command's name shows an HTTP request. A web page can make a browser send commands in its body.
func IsHTTP(name []byte) bool { return Is(name, "post") || Is(name, "host:") }

// ReplyEnd finds the end of the reply that begins at p[at]: a line, a bulk string, an array or a map.
func ReplyEnd(p []byte, at int) (end int, o Outcome) {
	if at >= len(p) {
		return 0, Incomplete
	}
	if isNull := at+1 < len(p) && p[at+1] == '-'; isNull || p[at] != '*' && p[at] != '$' && p[at] != '%' {
		n := bytes.IndexByte(p[at:], '\n')
		if n < 0 {
			return 0, Incomplete
		}
		return at + n + 1, Complete
	}
	n, end, o := Header(p, at, p[at])
	if p[at] == '%' {
		n *= 2
	}
	if p[at] != '$' {
		for ; n > 0 && o == Complete; n-- {
			end, o = ReplyEnd(p, end)
		}
		return end, o
	}
	if end += n + 2; o == Complete && end > len(p) {
		return 0, Incomplete
	}
	return end, o
}

// BulkStrings splits a whole reply. It gives nil unless that is an array of bulk strings.
func BulkStrings(reply []byte) (words [][]byte) {
	count, at, _ := Header(reply, 0, '*')
	for range count {
		n, start, o := Header(reply, at, '$')
		if o != Complete {
			return nil
		}
		words = append(words, reply[start:start+n])
		at = start + n + 2
	}
	return words
}

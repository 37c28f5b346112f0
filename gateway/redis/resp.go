package redis

import (
	"bytes"
	"strconv"
	"unsafe"
)

// Limits on a request. One that passes them is refused, and its connection stays open.
const (
	MaxKey     = 16 << 10
	MaxValue   = 1 << 20
	MaxRequest = 4 << 20
	MaxArgs    = 2048 // after the command's name
)

const (
	maxInline    = 64 << 10
	maxAnonymous = 16 << 10 // a request before AUTH
	maxDigits    = 10
)

// outcome is what the parser found.
type outcome uint8

const (
	incomplete outcome = iota
	complete
	valueTooLarge
	requestTooLarge
	malformed
)

// parser splits a stream into commands, and passes over the rest of one that is too large.
type parser struct {
	need      int // the length below which the unused bytes are surely incomplete
	skipBytes int // left of the argument that is being passed over
	skipArgs  int // after that one
}

// header reads a line such as "$12\r\n" at p[at:], and gives the offset after it.
func header(p []byte, at int, mark byte) (n, next int, o outcome) {
	if at >= len(p) {
		return 0, 0, incomplete
	} else if p[at] != mark {
		return 0, 0, malformed
	}
	for next = at + 1; next < len(p) && p[next]-'0' <= 9 && next-at <= maxDigits; next++ {
		n = n*10 + int(p[next]-'0')
	}
	switch {
	case next == len(p) || next+1 == len(p) && p[next] == '\r':
		return 0, 0, incomplete
	case next == at+1 || p[next] != '\r' || p[next+1] != '\n':
		return 0, 0, malformed
	}
	return n, next + 2, complete
}

// next parses one command of at most limit bytes from p, which is not empty.
// The arguments are parts of p, and there may be none.
func (s *parser) next(p []byte, args [][]byte, limit int) (_ [][]byte, used int, o outcome) {
	switch {
	case s.skipBytes > 0 || s.skipArgs > 0:
		used, o = s.skip(p)
		return args, used, o
	case len(p) < s.need:
		return args, 0, incomplete
	case p[0] != '*':
		return s.inline(p, args, min(limit, maxInline))
	}
	s.need = 0
	count, at, o := header(p, 0, '*')
	if count > MaxArgs+1 {
		s.skipArgs = count
		return args, at, requestTooLarge
	}
	for ; count > 0; count-- {
		var n int
		if h := p[at:]; len(h) > 4 && h[0] == '$' && h[1]-'0' <= 9 && h[2] == '\r' && h[3] == '\n' {
			n = int(h[1] - '0')
			at += 4
		} else if len(h) > 4 && h[0] == '$' && h[1]-'0' <= 9 && h[2]-'0' <= 9 && h[3] == '\r' && h[4] == '\n' {
			n = int(h[1]-'0')*10 + int(h[2]-'0')
			at += 5
		} else if n, at, o = header(p, at, '$'); o != complete {
			break
		}
		end := at + n
		switch {
		case n > MaxValue:
			s.skipBytes = n + 2
			s.skipArgs = count - 1
			return args, at, valueTooLarge
		case end > limit:
			s.skipBytes = n + 2
			s.skipArgs = count - 1
			return args, at, requestTooLarge
		case end+2 > len(p):
			s.need = end + 2
			return args, 0, incomplete
		case p[end] != '\r' || p[end+1] != '\n':
			return args, 0, malformed
		}
		args = append(args, p[at:end])
		at = end + 2
	}
	return args, at, o
}

func (s *parser) skip(p []byte) (used int, o outcome) {
	if s.skipBytes > 0 {
		used = min(s.skipBytes, len(p))
		s.skipBytes -= used
		return used, complete
	}
	n, used, o := header(p, 0, '$')
	if o == complete {
		s.skipBytes = n + 2
		s.skipArgs--
	}
	return used, o
}

// inline parses a line of words. Quotes are refused, so that none is stored by mistake.
func (s *parser) inline(p []byte, args [][]byte, limit int) (_ [][]byte, used int, o outcome) {
	line, _, whole := bytes.Cut(p, []byte{'\n'})
	if len(line) > limit || bytes.ContainsFunc(line, func(r rune) bool { return r == '"' || r == '\'' || r < ' ' && r != '\r' && r != '\t' }) {
		return args, 0, malformed
	} else if !whole {
		return args, 0, incomplete
	}
	for word := range bytes.FieldsFuncSeq(line, func(r rune) bool { return r <= ' ' }) {
		args = append(args, word)
	}
	if len(args) > MaxArgs+1 {
		return args, len(line) + 1, requestTooLarge
	}
	return args, len(line) + 1, complete
}

// encoder builds replies in RESP2 or RESP3.
type encoder struct {
	b     []byte
	resp3 bool
}

func (e *encoder) raw(s string) { e.b = append(e.b, s...) }

func (e *encoder) ok() { e.raw("+OK\r\n") }

func (e *encoder) head(mark byte, n int64) {
	if n >= 100 && n < 1000 { // strconv is quick only below this
		e.b = append(e.b, mark, '0'+byte(n/100), '0'+byte(n/10%10), '0'+byte(n%10), '\r', '\n')
		return
	}
	e.b = append(strconv.AppendInt(append(e.b, mark), n, 10), '\r', '\n')
}

func (e *encoder) int(n int) { e.head(':', int64(n)) }

func (e *encoder) array(n int) { e.head('*', int64(n)) }

func (e *encoder) pairs(n int) {
	if e.resp3 {
		e.head('%', int64(n))
	} else {
		e.array(2 * n)
	}
}

// bulkHeads has the line that begins a short bulk string, by its length. The last byte is that line's length.
var bulkHeads = func() (heads [smallReply][8]byte) {
	for n := range heads {
		heads[n][7] = byte(copy(heads[n][:], "$"+strconv.Itoa(n)+"\r\n"))
	}
	return heads
}()

func (e *encoder) bulk(s string) {
	at := len(e.b)
	if len(s) >= len(bulkHeads) || cap(e.b)-at < len(s)+10 {
		e.head('$', int64(len(s)))
		e.b = append(append(e.b, s...), '\r', '\n')
		return
	}
	head := &bulkHeads[len(s)]
	*(*[8]byte)(e.b[at : at+8]) = *head
	at += int(head[7])
	end := at + len(s)
	e.b = e.b[:end+2]
	*(*[2]byte)(e.b[end:]) = [2]byte{'\r', '\n'}
	copy(e.b[at:end], s)
}

func (e *encoder) bulks(all ...string) {
	for _, s := range all {
		e.bulk(s)
	}
}

func (e *encoder) null() {
	if e.resp3 {
		e.raw("_\r\n")
	} else {
		e.raw("$-1\r\n")
	}
}

func (e *encoder) error(text string) { e.line('-', text) }

// line writes one line, whatever bytes the text has.
func (e *encoder) line(mark byte, text string) {
	e.b = append(e.b, mark)
	for _, b := range []byte(text) {
		e.b = append(e.b, max(b, ' '))
	}
	e.raw("\r\n")
}

// redirect writes a MOVED or an ASK.
func (e *encoder) redirect(code string, slot int, addr string) {
	e.raw("-" + code + " ")
	e.b = strconv.AppendInt(e.b, int64(slot), 10)
	e.b = append(append(append(e.b, ' '), addr...), '\r', '\n')
}

// view is b as a string, for as long as b does not change.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// is reports whether arg is the lower-case word, in any case.
func is(arg []byte, word string) bool {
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

// quote is the start of a client's word, for an error message.
func quote(arg []byte) string { return "'" + string(arg[:min(len(arg), 64)]) + "'" }

package redis

import "bytes"

// glob is a pattern of Redis's: * is any bytes, ? is one, [a-c] and [^a-c] are one of some, and \ quotes.
//
// The stars divide it into runs. The first run must begin the text and the last must end it. Each of the others takes
// the first place at which it fits, which leaves the most for the rest, so no byte of the text is looked at again.
type glob []run

// run is some items of a pattern, each of which takes one byte.
type run struct {
	items   [][]byte // the pattern from each item on
	literal []byte   // the bytes of the first items that take only one
	// entered has, for each byte that has been met, a bit for each item that takes it.
	entered *[256][]uint64
}

func compileGlob(pattern []byte) glob {
	g := glob{{}}
	for len(pattern) > 0 {
		r := &g[len(g)-1]
		rest, _ := matchByte(pattern, 0)
		if pattern[0] != '*' {
			if len(r.literal) == len(r.items) && pattern[0] != '?' && pattern[0] != '[' {
				r.literal = append(r.literal, pattern[len(pattern)-len(rest)-1])
			}
			r.items = append(r.items, pattern)
		} else if len(g) == 1 || len(r.items) > 0 {
			g = append(g, run{})
		}
		pattern = rest
	}
	return g
}

func (r *run) isLiteral() bool { return len(r.literal) == len(r.items) }

// steps is the most that matching takes for each byte of text: one, or one for each 64 items of a run with wildcards.
func (g glob) steps() int {
	most := 1
	for i := 1; i < len(g)-1; i++ {
		if !g[i].isLiteral() {
			most = max(most, g[i].words())
		}
	}
	return most
}

func (r *run) words() int { return (len(r.items) + 63) / 64 }

func (g glob) matches(text []byte) bool {
	first := &g[0]
	last := &g[len(g)-1]
	if len(g) == 1 {
		return len(text) == len(first.items) && first.begins(text)
	}
	end := len(text) - len(last.items)
	if end < len(first.items) || !first.begins(text) || !last.begins(text[end:]) {
		return false
	}
	text = text[len(first.items):end]
	for i := 1; i < len(g)-1; i++ {
		var found bool
		if text, found = g[i].after(text); !found {
			return false
		}
	}
	return true
}

// begins reports whether the run fits at the start of a text, which must be long enough.
func (r *run) begins(text []byte) bool {
	if r.isLiteral() {
		return bytes.HasPrefix(text, r.literal)
	}
	for i, b := range text[:len(r.items)] {
		if r.enteredBy(b)[i/64]>>(i%64)&1 == 0 {
			return false
		}
	}
	return true
}

// after gives what follows the first place at which the run fits. With wildcards it follows all places at once:
// bit i of its state says that the last bytes fit the items up to i.
func (r *run) after(text []byte) (rest []byte, found bool) {
	if r.isLiteral() || len(text) < len(r.items) {
		_, rest, found = bytes.Cut(text, r.literal)
		return rest, found && r.isLiteral()
	}
	state := make([]uint64, r.words())
	final := uint64(1) << ((len(r.items) - 1) % 64)
	for at, b := range text {
		carry := uint64(1)
		for i, entered := range r.enteredBy(b)[:len(state)] {
			was := state[i]
			state[i] = (was<<1 | carry) & entered
			carry = was >> 63
		}
		if state[len(state)-1]&final != 0 {
			return text[at+1:], true
		}
	}
	return nil, false
}

func (r *run) enteredBy(b byte) []uint64 {
	if r.entered == nil {
		r.entered = new([256][]uint64)
	}
	if r.entered[b] == nil {
		r.entered[b] = make([]uint64, r.words())
		for i, item := range r.items {
			if _, ok := matchByte(item, b); ok {
				r.entered[b][i/64] |= 1 << (i % 64)
			}
		}
	}
	return r.entered[b]
}

// matchByte tests b against the first item of a pattern, and gives the rest.
func matchByte(pattern []byte, b byte) (rest []byte, ok bool) {
	switch {
	case pattern[0] == '[' && len(pattern) > 1 && pattern[1] == '^':
		rest, ok = matchClass(pattern[2:], b)
		return rest, !ok
	case pattern[0] == '[':
		return matchClass(pattern[1:], b)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == b
	}
	return pattern[1:], pattern[0] == '?' || pattern[0] == b
}

// matchClass is matchByte for what follows a bracket. A class that is never closed ends with the pattern.
func matchClass(class []byte, b byte) (rest []byte, ok bool) {
	for len(class) > 0 {
		switch {
		case class[0] == ']':
			return class[1:], ok
		case class[0] == '\\' && len(class) > 1:
			ok = ok || class[1] == b
			class = class[2:]
		case len(class) > 2 && class[1] == '-':
			ok = ok || min(class[0], class[2]) <= b && b <= max(class[0], class[2])
			class = class[3:]
		default:
			ok = ok || class[0] == b
			class = class[1:]
		}
	}
	return nil, ok
}

package redis

// glob is a pattern of Redis's: * is any bytes, ? is one, [a-c] and [^a-c] are one of some, and \ quotes.
//
// It follows all ways of matching at once, as a set of states, so a byte of text costs one step for each 64 items of
// the pattern. State i means that i items have matched, not counting stars.
type glob struct {
	items   [][]byte    // the pattern from each item on
	stars   states      // those in which a star takes any byte
	entered [256]states // those that a byte leads to; made when it is first met
}

// states is a set, as bits.
type states []uint64

func (s states) add(i int) { s[i/64] |= 1 << (i % 64) }

func (s states) has(i int) bool { return s[i/64]>>(i%64)&1 == 1 }

func compileGlob(pattern []byte) *glob {
	g := &glob{stars: make(states, len(pattern)/64+1)}
	for len(pattern) > 0 {
		if pattern[0] == '*' {
			g.stars.add(len(g.items))
			pattern = pattern[1:]
			continue
		}
		g.items = append(g.items, pattern)
		pattern, _ = matchByte(pattern, 0)
	}
	return g
}

func (g *glob) enteredBy(b byte) states {
	if g.entered[b] == nil {
		g.entered[b] = make(states, len(g.stars))
		for i, item := range g.items {
			if _, ok := matchByte(item, b); ok {
				g.entered[b].add(i + 1)
			}
		}
	}
	return g.entered[b]
}

func (g *glob) matches(text []byte) bool {
	final := len(g.items)
	current := make(states, len(g.stars))
	current.add(0)
	for _, b := range text {
		if current.has(final) && g.stars.has(final) {
			return true
		}
		var carry, alive uint64
		for i, entered := range g.enteredBy(b) {
			was := current[i]
			current[i] = (was<<1|carry)&entered | was&g.stars[i]
			carry = was >> 63
			alive |= current[i]
		}
		if alive == 0 {
			return false
		}
	}
	return current.has(final)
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

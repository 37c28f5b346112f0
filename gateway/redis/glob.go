package redis

// matches reports whether text fits a pattern of Redis's: * is any bytes, ? is one, [a-c] and [^a-c] are one of some, and \ quotes.
func matches(pattern, text []byte) bool {
	// Only the last star ever needs to take more, so the search keeps one place to go back to.
	var afterStar, afterTaken []byte
	starred := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			starred = true
			afterStar = pattern
			afterTaken = text
		} else if rest, ok := matchByte(pattern, text[0]); ok {
			pattern = rest
			text = text[1:]
		} else if starred {
			afterTaken = afterTaken[1:]
			pattern = afterStar
			text = afterTaken
		} else {
			return false
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0
}

// matchByte tests b against the first item of a pattern, and gives the rest.
func matchByte(pattern []byte, b byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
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

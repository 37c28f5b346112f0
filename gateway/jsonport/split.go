package jsonport

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// This file cuts JSON text into its values, and builds none. It checks the punctuation
// between them. Each value is checked when it is encoded.

var errSyntax = errors.New("the text is not one JSON value")

// member is an item of an array, or a field of an object.
type member struct{ name, text []byte }

func trim(text []byte) []byte {
	for len(text) > 0 && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

func isSpace(c byte) bool { return c <= ' ' && (c == ' ' || c == '\t' || c == '\r' || c == '\n') }

// cut gives the value with which text begins, and what follows it, both without leading space. The value is empty if there is none.
func cut(text []byte) (value, rest []byte) {
	text = trim(text)
	depth := 0
	end := 0
	for ; end < len(text); end++ {
		switch c := text[end]; {
		case c == '"':
			end = closingQuote(text, end)
		case c == '[' || c == '{':
			depth++
			continue
		case depth == 0 && (c == ']' || c == '}' || c == ',' || c == ':' || isSpace(c)):
			return text[:end], trim(text[end:])
		case c == ']' || c == '}':
			depth--
		default:
			continue
		}
		if depth == 0 && end < len(text) {
			return text[:end+1], trim(text[end+1:])
		}
	}
	if depth > 0 || end > len(text) {
		return nil, nil
	}
	return text, nil
}

// closingQuote gives the end of the string that begins at an offset, or len(text).
func closingQuote(text []byte, at int) int {
	for at++; at < len(text); at++ {
		switch text[at] {
		case '"':
			return at
		case '\\':
			at++
		}
	}
	return len(text)
}

// split appends the members of an array or an object, which cut gave.
func split(members []member, text []byte) ([]member, error) {
	closing := text[0] + (']' - '[') // and so for braces
	rest := trim(text[1:])
	for first := true; len(rest) != 1 || rest[0] != closing; first = false {
		var m member
		ok := first
		if !first {
			rest, ok = after(rest, ',')
		}
		m.text, rest = cut(rest)
		if ok && closing == '}' {
			m.name, ok = unquote(m.text)
			if ok {
				rest, ok = after(rest, ':')
			}
			m.text, rest = cut(rest)
		}
		if !ok || len(m.text) == 0 {
			return members, errSyntax
		}
		members = append(members, m)
	}
	return members, nil
}

func after(text []byte, mark byte) (rest []byte, ok bool) {
	if len(text) == 0 || text[0] != mark {
		return nil, false
	}
	return text[1:], true
}

// unquote gives the bytes of a string. They are a part of text unless it has escapes.
func unquote(text []byte) (content []byte, ok bool) {
	if len(text) < 2 || text[0] != '"' {
		return nil, false
	}
	content = text[1 : len(text)-1]
	ascii := true
	for _, c := range content {
		if c < ' ' || c == '\\' {
			return unescape(text)
		}
		ascii = ascii && c < utf8.RuneSelf
	}
	return content, ascii || utf8.Valid(content)
}

func unescape(text []byte) (content []byte, ok bool) {
	var s string
	ok = utf8.Valid(text) && json.Unmarshal(text, &s) == nil && !hasLoneSurrogate(text)
	return []byte(s), ok
}

// hasLoneSurrogate reports whether valid JSON escapes one half of a UTF-16 pair without the other.
// No bytes stand for that, and encoding/json would put U+FFFD in its place.
func hasLoneSurrogate(text []byte) bool {
	const size = len(`\u0000`)
	for at := 0; at < len(text); at++ {
		if text[at] != '\\' {
			continue
		}
		if first := escapedUnit(text[at:]); utf16.IsSurrogate(first) {
			at += size
			if utf16.DecodeRune(first, escapedUnit(text[at:])) == utf8.RuneError {
				return true
			}
		}
		at++
	}
	return false
}

// escapedUnit gives the number in the \u escape with which a part of valid JSON begins, or 0 if there is none.
func escapedUnit(text []byte) rune {
	digits, ok := bytes.CutPrefix(text, []byte(`\u`))
	if !ok {
		return 0
	}
	unit, _ := strconv.ParseUint(string(digits[:4]), 16, 16)
	return rune(unit)
}

// find gives the last member with a name, or nil.
func find(members []member, name string) *member {
	for i := len(members) - 1; i >= 0; i-- {
		if string(members[i].name) == name {
			return &members[i]
		}
	}
	return nil
}

// distinct gives the last member of each name, in the order of the names.
func distinct(members []member) ([]member, error) {
	slices.SortStableFunc(members, func(a, b member) int { return bytes.Compare(a.name, b.name) })
	var kept []member
	for i, m := range members {
		if i+1 == len(members) || !bytes.Equal(m.name, members[i+1].name) {
			kept = append(kept, m)
		} else if !json.Valid(m.text) {
			return nil, errSyntax
		}
	}
	return kept, nil
}

package redis

import (
	"bytes"
	"slices"
	"strconv"
	"unicode"

	"instep/gateway/respio"
	"instep/runtime/declare"
)

// A library with a key prefix adds it only to the keys that an FCALL counts. So a call may count all its keys, which are then
// put in their places among its other arguments. One that counts only its first is refused if another seems to lack that one's prefix.

const (
	errKeyCount = "ERR the number of keys must be 1, or that of all the keys that the call names"
	errPrefix   = "ERR the first key seems to have a prefix that another key lacks: " +
		"count all the keys and put them first, as in FCALL transfer 2 from to id lifetime amount"
)

// Prefixing is what is known of a client's key prefix.
type Prefixing uint8

// A client that names no library has the first.
const (
	UnknownPrefix Prefixing = iota
	NoPrefix
	PossiblePrefix // its library has such a setting, or is not known
)

var prefixingWords = []string{UnknownPrefix: "unknown", NoPrefix: "on", PossiblePrefix: "off"}

// PrefixingOf gives that of the library of this name.
func PrefixingOf(name string) Prefixing {
	if (&library{libName: name}).isOneOf("go-redis", "rueidis", "redis-py") {
		return NoPrefix
	}
	return PossiblePrefix
}

// Command gives the command by which a client says so.
func (p Prefixing) Command() []string { return []string{"CLIENT", "NO-PREFIX", prefixingWords[p]} }

// Take reports whether the args of CLIENT are such a command, and obeys it.
func (p *Prefixing) Take(args [][]byte) bool {
	if len(args) != 3 || !respio.Is(args[1], "no-prefix") {
		return false
	}
	i := slices.IndexFunc(prefixingWords, func(word string) bool { return respio.Is(args[2], word) })
	if i >= 0 {
		*p = Prefixing(i)
	}
	return i >= 0
}

// prefixing gives that which the connection's calls are checked by. With strict_writes=false, a library's name is no evidence of a prefix.
func (c *conn) prefixing() Prefixing {
	if c.prefix == PossiblePrefix && !c.router.isStrict() {
		return UnknownPrefix
	}
	return c.prefix
}

func isKey(p declare.Param) bool { return p.Key || p.AnyKey }

// hasAnyKey reports whether the form takes a key of any slot, as a transfer does its payee.
func (f *form) hasAnyKey() bool {
	return slices.ContainsFunc(f.syntax.Params, func(p declare.Param) bool { return p.AnyKey })
}

// CountedKeys gives the keys that the args of an FCALL count, or nil if they have no such number.
func CountedKeys(args [][]byte) [][]byte {
	if len(args) <= CallKey {
		return nil
	}
	count, err := strconv.Atoi(view(args[CallKey-1]))
	if err != nil || count < 1 || count > len(args)-CallKey {
		return nil
	}
	return args[CallKey : CallKey+count]
}

// placeKeys gives a command's arguments in their declared order, or nil if no form has just so many keys.
// If they fit no form, they are in the order of the first that has.
func (c *Codec) placeKeys(cmd *command, keys, rest [][]byte) (args [][]byte) {
	var matcher declare.Matcher
	for _, f := range cmd.forms {
		placed := c.placeKeysIn(f.syntax, keys, rest)
		if placed != nil && matcher.Match(f.syntax, placed) == declare.Fits {
			return placed
		} else if args == nil {
			args = placed
		}
	}
	if slices.ContainsFunc(cmd.forms, func(f *form) bool { return matcher.Match(f.syntax, args) == declare.Fits }) {
		return nil // with its keys in other places
	}
	return args
}

func (c *Codec) placeKeysIn(s *declare.Syntax, keys, rest [][]byte) (args [][]byte) {
	for i := 0; len(keys)+len(rest) > 0 && (i < s.Fixed || s.Repeated); i++ {
		if i == len(s.Params) {
			i = s.Fixed
		}
		from := &rest
		if isKey(s.Params[i]) {
			from = &keys
		}
		if len(*from) == 0 {
			return nil
		}
		args, *from = append(args, (*from)[0]), (*from)[1:]
	}
	if s.Wraps && len(rest) > 0 {
		inner := c.find(rest[0])
		if inner == nil { // which the caller will say
			return slices.Concat(args, rest, keys)
		} else if slices.ContainsFunc(inner.forms, func(f *form) bool { return f.syntax.Wraps }) {
			return nil
		} else if placed := c.placeKeys(inner, keys, rest[1:]); placed != nil {
			return slices.Concat(args, rest[:1], placed)
		}
		return nil
	} else if len(keys) > 0 {
		return nil
	}
	return append(args, rest...)
}

// lacksPrefix reports whether the first key of a call is another with something before it, as far as their last tags.
func lacksPrefix(first, other []byte) bool {
	i, j := bytes.LastIndexByte(first, '{'), bytes.LastIndexByte(other, '{')
	return j >= 0 && i > j && bytes.HasSuffix(first[:i], other[:j])
}

// lacksFirstWord reports whether a key does not begin as the first key of its call does, as far as the first sign that can end a prefix.
func lacksFirstWord(first, other []byte) bool {
	end := bytes.IndexFunc(first, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	return !bytes.HasPrefix(other, first[:end+1])
}

// mixesPrefixes reports whether a key of the form that has just matched lacks the prefix of the only one that its call counts.
func (r *request) mixesPrefixes() bool {
	if r.prefix == NoPrefix || r.counted == nil {
		return false
	}
	for key := range r.allKeys {
		if lacksPrefix(r.counted, key) || r.prefix == PossiblePrefix && lacksFirstWord(r.counted, key) {
			return true
		}
	}
	return false
}

// allKeys gives the keys of the form that has just matched.
func (r *request) allKeys(yield func(key []byte) bool) {
	s := r.form.syntax
	for i, value := range r.values {
		if i >= len(s.Params) && !s.Repeated {
			return
		} else if i >= len(s.Params) {
			i = s.Fixed + (i-s.Fixed)%s.Group()
		}
		if isKey(s.Params[i]) && !yield(value) {
			return
		}
	}
}

package redis

import (
	"bytes"
	"slices"
	"strconv"

	"instep/runtime/declare"
)

// A library with a key prefix adds it only to the keys that an FCALL counts. So a call may count all its keys, which are then
// put in their places among its other arguments. One that counts only its first is refused if another seems to lack that one's prefix.

const (
	errKeyCount = "ERR the number of keys must be 1, or that of all the keys that the call names"
	errPrefix   = "ERR the first key seems to have a prefix that another key lacks: " +
		"count all the keys and put them first, as in FCALL transfer 2 from to id lifetime amount"
)

func isKey(p declare.Param) bool { return p.Key || p.AnyKey }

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

// mixesPrefixes reports whether a key of the form that has just matched lacks the prefix of the only one that its call counts.
func (r *request) mixesPrefixes() bool {
	s := r.form.syntax
	if r.hasNoPrefix || bytes.LastIndexByte(r.counted, '{') < 1 {
		return false
	}
	for i, value := range r.values {
		if i >= len(s.Params) {
			i = s.Fixed + (i-s.Fixed)%s.Group()
		}
		if isKey(s.Params[i]) && lacksPrefix(r.counted, value) {
			return true
		}
	}
	return false
}

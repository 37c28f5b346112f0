package history

import (
	"maps"
	"math"
	"strconv"

	"github.com/anishathalye/porcupine"

	"instep/runtime/digest"
)

// Store is the meaning of the commands: a map that runs one at a time.
type Store map[string]string

// Do runs one well-formed command, written in capitals, and gives its reply.
func (s Store) Do(words []string) Reply {
	args := words[1:]
	switch words[0] {
	case "GET":
		return s.get(args[0])
	case "MGET":
		array := Reply{Text: "*"}
		for _, key := range args {
			array.Items = append(array.Items, s.get(key))
		}
		return array
	case "EXISTS", "DEL":
		count := int64(0)
		for _, key := range args {
			if _, present := s[key]; present {
				count++
				if words[0] == "DEL" {
					delete(s, key)
				}
			}
		}
		return number(count)
	case "MSET":
		for i := 0; i < len(args); i += 2 {
			s[args[i]] = args[i+1]
		}
		return ok
	case "SET":
		return s.set(args[0], args[1], args[2:])
	case "INCR", "DECR":
		return s.add(args[0], "1", words[0] == "DECR")
	case "INCRBY", "DECRBY":
		return s.add(args[0], args[1], words[0] == "DECRBY")
	}
	return failure("unknown command")
}

func (s Store) get(key string) Reply {
	if value, present := s[key]; present {
		return Reply{Text: "$" + value}
	}
	return null
}

func (s Store) set(key, value string, options []string) Reply {
	old, present := s[key]
	holds := true
	wantOld := false
	for i := 0; i < len(options); i++ {
		switch options[i] {
		case "NX":
			holds = !present
		case "XX":
			holds = present
		case "IFEQ":
			i++
			holds = present && old == options[i]
		case "GET":
			wantOld = true
		}
	}
	reply := null
	if wantOld {
		reply = s.get(key)
	} else if holds {
		reply = ok
	}
	if holds {
		s[key] = value
	}
	return reply
}

func (s Store) add(key, amount string, subtract bool) Reply {
	notInteger := failure("value is not an integer or out of range")
	by, valid := integer(amount)
	if !valid {
		return notInteger
	} else if subtract && by == math.MinInt64 {
		return failure("decrement would overflow")
	} else if subtract {
		by = -by
	}
	old := int64(0)
	if value, present := s[key]; present {
		old, valid = integer(value)
		if !valid {
			return notInteger
		}
	}
	if old+by < old != (by < 0) {
		return failure("increment or decrement would overflow")
	}
	s[key] = strconv.FormatInt(old+by, 10)
	return number(old + by)
}

func integer(text string) (int64, bool) {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n, strconv.FormatInt(n, 10) == text
}

// step is an operation's input. Answered commands that were in flight together
// on one connection form a chain: each takes the token that the last one left
// in the store, so that they can be linearized in only their order.
type step struct {
	words       []string
	takes, puts string
}

// Model is the store for Porcupine, over the operations that Operations gives.
var Model = porcupine.Model{
	Init: func() any { return Store{} },
	Step: func(state, input, output any) (bool, any) {
		s := state.(Store)
		in := input.(step)
		want := output.(*Reply)
		if _, present := s[in.takes]; in.takes != "" && !present {
			return false, nil
		}
		if !IsRead(in.words) || in.takes != "" || in.puts != "" {
			s = maps.Clone(s)
			if in.takes != "" {
				delete(s, in.takes)
			}
			if in.puts != "" {
				s[in.puts] = ""
			}
		}
		got := s.Do(in.words)
		return want == nil || got.Equal(*want), s
	},
	Equal: func(a, b any) bool { return maps.Equal(a.(Store), b.(Store)) },
	Hash: func(state any) (sum uint64) {
		for key, value := range state.(Store) {
			sum += digest.Entry(digest.String(key), digest.String(value))
		}
		return sum
	},
}

// IsRead reports whether a command changes nothing.
func IsRead(words []string) bool {
	return words[0] == "GET" || words[0] == "MGET" || words[0] == "EXISTS" || words[0] == "TICKET"
}

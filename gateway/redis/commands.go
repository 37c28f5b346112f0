package redis

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"instep/gateway/respio"
	"instep/runtime/declare"
)

const (
	errInteger   = "ERR value is not an integer or out of range"
	errCrossSlot = "CROSSSLOT Keys in request don't hash to the same slot"
)

var errKey = fmt.Sprintf("ERR key is longer than %d bytes", MaxKey)

// errArgument says what an argument must be. For an integer it has Redis's own words, which clients know.
func errArgument(p *declare.Param) string {
	switch {
	case p.Kind == declare.Int:
		return errInteger
	case p.Kind == declare.Word:
		return fmt.Sprintf("ERR %s must be one of %s", p.Name, strings.Join(p.Words, ", "))
	case p.Max == math.MaxInt64:
		return fmt.Sprintf("ERR %s must have at least %d bytes", p.Name, p.Min)
	}
	return fmt.Sprintf("ERR %s must have from %d to %d bytes", p.Name, p.Min, p.Max)
}

// request is a declared command on its way to becoming a body.
type request struct {
	form   *form
	values declare.Values
	slot   int // 0 for a command without a key
	keys   int
	// noteKey, if not nil, is given each key.
	noteKey func(key []byte)
	counted []byte // the key of an FCALL that counts only its first
	prefix  Prefixing

	matcher declare.Matcher
	wrapped declare.Values // space for the values of two commands
}

// fill checks a declared command, whose args include its name, and turns it into r.
func (r *request) fill(codec *Codec, cmd *command, args [][]byte) (refusal string) {
	r.counted = nil
	if cmd, args, refusal = r.resolve(codec, cmd, args); refusal != "" {
		return refusal
	}
	return r.fillWith(codec, cmd, args)
}

// resolve is that of the codec, and notes the key of a call that counts only one.
func (r *request) resolve(codec *Codec, cmd *command, args [][]byte) (*command, [][]byte, string) {
	if cmd == codec.call && len(CountedKeys(args)) == 1 && r.counted == nil {
		r.counted = args[CallKey]
	}
	return codec.resolve(cmd, args)
}

// fillWith is fill for a command that has been resolved.
func (r *request) fillWith(codec *Codec, cmd *command, args [][]byte) (refusal string) {
	r.slot = 0
	r.keys = 0
	refusal, _ = r.match(cmd, args)
	if refusal != "" || !r.form.syntax.Wraps {
		return refusal
	}
	outer := r.form
	own, given := args[:1+len(r.values)], args[1+len(r.values):]
	r.wrapped = append(r.wrapped[:0], r.values...)
	mayHaveRun := outer.setsID || r.hasID()
	var wrong *declare.Param
	write, inner, refusal := r.resolve(codec, codec.find(given[0]), given)
	switch {
	case refusal != "":
	case write == nil:
		refusal = respio.ErrUnknown(given[0])
	case respio.Is(given[0], Call) && !write.forms[0].syntax.IsFunction():
		return r.fillWith(codec, cmd, slices.Concat(own, given[1:2], inner[1:])) // that spelling may have a form of its own
	case write.local == nil:
		refusal, wrong = r.match(write, inner)
	}
	r.form = outer.wrapped[r.form]
	switch {
	case refusal != "" && mayHaveRun && !isFinal(refusal, wrong) && (outer.lifetime < 0 || write == nil):
		return respio.LeftOpen(refusal)
	case refusal != "":
		return refusal
	case r.form == nil:
		return fmt.Sprintf("ERR %s takes a write, and %s is not one",
			strings.ToUpper(strings.TrimPrefix(outer.syntax.Name, declare.FunctionPrefix)), respio.Quote(given[0]))
	}
	r.wrapped = append(r.wrapped, r.values...)
	r.values = r.wrapped
	return ""
}

// match finds the first of a command's forms that the args fit. If there is none, the one that came nearest says why,
// and gives the parameter that is to blame, if one is.
func (r *request) match(cmd *command, args [][]byte) (refusal string, wrong *declare.Param) {
	nearest := declare.WrongCount
	for _, f := range cmd.forms {
		fit := r.matcher.Match(f.syntax, args[1:])
		if fit == declare.Fits {
			return r.take(f), nil
		} else if fit > nearest {
			nearest = fit
			wrong = r.matcher.Wrong
		}
	}
	switch nearest {
	case declare.WrongCount:
		return respio.ErrArity(cmd.name), nil
	case declare.WrongWord:
		return respio.ErrSyntax, nil
	}
	return errArgument(wrong), wrong
}

// take adopts the form that has just matched, and checks its keys.
func (r *request) take(f *form) (refusal string) {
	r.form = f
	r.values = r.matcher.Values
	refusal = f.refusal
	for _, i := range f.keys {
		refusal = r.addKey(r.values[i], refusal)
	}
	for _, offset := range f.inGroup {
		for i := f.syntax.Fixed + offset; i < len(r.values); i += f.syntax.Group() {
			refusal = r.addKey(r.values[i], refusal)
		}
	}
	if refusal == "" && r.mixesPrefixes() {
		return errPrefix
	}
	return refusal
}

// addKey gives the earlier refusal, if there is one, or else what is wrong with the key.
func (r *request) addKey(key []byte, earlier string) (refusal string) {
	if r.noteKey != nil {
		r.noteKey(key)
	}
	if earlier != "" {
		return earlier
	} else if len(key) > MaxKey {
		return errKey
	}
	slot := Slot(key)
	if r.keys > 0 && slot != r.slot {
		return errCrossSlot
	}
	r.slot = slot
	r.keys++
	return ""
}

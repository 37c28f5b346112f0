package commands

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"instep/internal/front/value"
	"instep/runtime/declare"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// This file draws requests from the declared syntax.

// example is what a client sends, and what the design then reads.
type example struct {
	words  []string
	body   value.Value
	reads  bool
	groups string // the declaration's
}

func (e example) String() string {
	var words []string
	for _, word := range e.words {
		words = append(words, cmp.Or(word, `""`))
	}
	return "`" + strings.Join(words, " ") + "`"
}

// mostShapes bounds the combinations of words and options that one command is tried with. Each is still tried by itself.
const mostShapes = 64

// sample says which values free arguments get: a numeral or a low number, a word or a high number, and the least of all.
type sample int

const (
	ordinary sample = iota
	high
	least
	samples
)

// farthest is the greatest integer that is tried. Whether a sum overflows is not a matter of the declarations.
const farthest = 1_000_000

// form is a declared command that reaches the design.
type form struct {
	*declare.Syntax
	declare.Command
	request *declare.Term
}

// examplesOf gives requests of each command of a port: with each word, each option and each small number of repeats.
func examplesOf(s *schema.Schema, port schema.Resource, declared []declare.Command) (all []example, err error) {
	var forms []form
	for _, c := range declared {
		f := form{Command: c}
		if f.Syntax, err = declare.ParseSyntax(c.Syntax); err == nil && c.Request != "" {
			f.request, err = declare.ParseTerm(c.Request, f.Syntax)
			forms = append(forms, f)
		}
		if err != nil {
			return nil, err
		}
	}
	add := func(f form, request *declare.Term, words []string, values declare.Values) error {
		template, err := declare.NewTemplate(s, port.Read, request)
		if err != nil {
			return err
		}
		body := decode(new(wire.NewReader(string(template.Append(nil, values)))), port.Read, s)
		if !slices.ContainsFunc(all, func(e example) bool {
			return e.body.Digest() == body.Digest() && e.reads == f.Reads && e.groups == f.Groups && e.words[0] == words[0]
		}) {
			all = append(all, example{words, body, f.Reads, f.Groups})
		}
		return nil
	}
	// Those that take another come last, so that a failure is blamed on the simplest request.
	wrappers := slices.DeleteFunc(slices.Clone(forms), func(f form) bool { return !f.Wraps })
	forms = slices.DeleteFunc(forms, func(f form) bool { return f.Wraps })
	for _, f := range slices.Concat(forms, wrappers) {
		for _, words := range f.sentences() {
			if !f.Wraps {
				err = add(f, f.request, words, f.values(words))
			}
			for _, inner := range forms {
				if err == nil && f.Wraps && inner.MayBeWrapped(inner.Syntax) {
					err = f.wrap(words, inner, add)
				}
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

// wrap adds the request of a command that takes another.
func (f form) wrap(words []string, inner form, add func(form, *declare.Term, []string, declare.Values) error) error {
	request, err := f.request.Wrap(inner.request)
	if err != nil {
		return err
	}
	innerWords := inner.sentences()[0]
	words = slices.Concat(words, innerWords)
	return add(f, request, words, slices.Concat(f.values(words), inner.values(innerWords)))
}

// values is the arguments as the gateway finds them in these words.
func (f form) values(words []string) declare.Values {
	var args [][]byte
	for _, word := range words[len(f.Head()):] {
		args = append(args, []byte(word))
	}
	var m declare.Matcher
	m.Match(f.Syntax, args)
	return m.Values
}

// sentences gives the words of the form's examples.
func (f form) sentences() (all [][]string) {
	for s := range samples {
		var parts [][][]string // the alternatives for each part of the command
		for i := range f.Fixed {
			parts = append(parts, f.argument(i, s, 0))
		}
		if f.Repeated {
			parts = append(parts, f.repeats(s))
		}
		for _, option := range f.Options {
			alternatives := [][]string{nil}
			for choice, follow := range option.Follow {
				words := [][][]string{{{strings.ToUpper(f.Params[option.Param].Words[choice])}}}
				for _, i := range follow {
					words = append(words, f.argument(i, s, 0))
				}
				alternatives = append(alternatives, combinations(words)...)
			}
			parts = append(parts, alternatives)
		}
		all = append(all, combinations(append([][][]string{{f.Head()}}, parts...))...)
	}
	return all
}

// repeats gives the arguments that repeat, from the fewest times to twice.
func (f form) repeats(s sample) (alternatives [][]string) {
	for times := f.MinRepeats; times <= 2; times++ {
		var parts [][][]string
		for n := range times * f.Group() {
			parts = append(parts, f.argument(f.Fixed+n%f.Group(), s, n))
		}
		alternatives = append(alternatives, combinations(parts)...)
	}
	return alternatives
}

// combinations joins an alternative of each part. If that gives too many, it varies one part at a time.
func combinations(parts [][][]string) (all [][]string) {
	all = [][]string{nil}
	for _, part := range parts {
		var longer [][]string
		for i, words := range all {
			for j, alternative := range part {
				if i == 0 || j == 0 || len(all)*len(part) <= mostShapes {
					longer = append(longer, slices.Concat(words, alternative))
				}
			}
		}
		all = longer
	}
	return all
}

// argument gives the alternatives for argument i, of which n came before among those that repeat.
func (f form) argument(i int, s sample, n int) (alternatives [][]string) {
	p := f.Params[i]
	text := [samples]string{"1", "x", ""}[s]
	switch {
	case p.Kind == declare.Word:
		for _, word := range p.Words {
			alternatives = append(alternatives, []string{word})
		}
		return alternatives
	case f.Groups == declare.Scan && i == 0:
		return [][]string{{"0"}} // any other cursor is the gateway's to give
	case p.Kind == declare.Int:
		if p.Key {
			s = ordinary // all keys must be in one slot
		}
		number := [samples]int64{1, farthest, -1}[s]
		return [][]string{{strconv.FormatInt(min(max(number, p.Min), p.Max), 10)}}
	case p.Key && p.Max < 8:
		text = "k"
	case p.Key && i+n == 0:
		text = "{k}" // so that a key which is made from it is in its slot
	case p.Key:
		text = "{k}" + strconv.Itoa(i+n)
	}
	text += strings.Repeat("0", int(max(min(p.Min, farthest)-int64(len(text)), 0)))
	return [][]string{{text[:min(int64(len(text)), p.Max)]}}
}

// decode reads a value of one of the types that a request can have.
func decode(r *wire.Reader, t *schema.Type, s *schema.Schema) value.Value {
	var keys, items []value.Value
	switch t.Kind {
	case schema.Bool:
		return value.Bool(r.Bool())
	case schema.Int:
		return value.Int(r.Int())
	case schema.Bytes:
		return value.String(r.Text())
	case schema.Symbol:
		symbol := s.Symbols[r.Uint()]
		if symbol.Model {
			return value.Model(symbol.Text)
		}
		return value.String(symbol.Text)
	case schema.Optional:
		if r.Bool() {
			return decode(r, t.Elem, s)
		}
		return value.Model(t.Nothing())
	case schema.Record:
		shape := t.Shapes[0]
		if len(t.Shapes) > 1 {
			shape = t.Shapes[r.Uint()]
		}
		for _, field := range shape {
			keys = append(keys, value.String(field.Name))
			items = append(items, decode(r, field.Type, s))
		}
	case schema.Tuple:
		for i, item := range t.Items {
			keys = append(keys, value.Int(int64(i+1)))
			items = append(items, decode(r, item, s))
		}
	default:
		for i := range r.Count() {
			key := value.Int(int64(i + 1))
			if t.Kind == schema.Func {
				key = decode(r, t.Key, s)
			}
			keys = append(keys, key)
			items = append(items, decode(r, t.Elem, s))
		}
	}
	if t.Kind == schema.Set {
		return value.Set(items...)
	}
	return value.Func(keys, items)
}

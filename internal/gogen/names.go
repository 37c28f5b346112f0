package gogen

import (
	"fmt"
	"go/token"
	gotypes "go/types"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"instep/internal/types"
	"instep/runtime/digest"
	"instep/runtime/schema"
)

// At package level, what the design names begins with a capital, and what the
// generator adds is reserved or has one of a few prefixes. Locals avoid all three.

// namer gives out distinct names.
type namer map[string]bool

func newNamer(reserved ...string) namer {
	n := namer{}
	for _, name := range reserved {
		n[name] = true
	}
	return n
}

func (n namer) fresh(name string) string {
	if token.IsKeyword(name) {
		name += "_"
	}
	unique := name
	for i := 2; n[unique]; i++ {
		unique = name + strconv.Itoa(i)
	}
	n[unique] = true
	return unique
}

var (
	notWord  = regexp.MustCompile(`[^A-Za-z0-9]+`)
	prefixed = regexp.MustCompile(`^(sym|hash|edit|var|step|res|by|digest|encode|decode|compare|to|own|address|new)[A-Z0-9]`)
	reserved = newNamer("n", "tx", "data", "digest", "node", "port", "schema", "wire", "cmp", "slices", "strings", "sync", "time", "json",
		"positions", "symbols", "symbolCount", "symbolDigests", "description", "schemaJSON", "send", "decoder")
)

// upper makes a capitalised Go name of any text.
func upper(text string) string {
	var name string
	for _, word := range notWord.Split(text, -1) {
		if word != "" && len(name) < 24 {
			if len(word) > 1 && word == strings.ToUpper(word) {
				word = strings.ToLower(word)
			}
			name += strings.ToUpper(word[:1]) + word[1:]
		}
	}
	if name == "" || !unicode.IsLetter(rune(name[0])) {
		return "X" + name
	}
	return name
}

func lower(text string) string {
	name := upper(text)
	return strings.ToLower(name[:1]) + name[1:]
}

// localName makes a name that hides nothing that generated code uses.
func localName(text string) string {
	name := lower(text)
	if reserved[name] || prefixed.MatchString(name) || prefixed.MatchString(name+"2") || gotypes.Universe.Lookup(name) != nil {
		return "the" + upper(text)
	}
	return name
}

func hashOf(text string) uint64 { return digest.String(text) }

// hash names the digest of a string.
func (g *generator) hash(text string) string {
	if g.hashes[text] == "" {
		g.hashes[text] = g.globals.fresh("hash" + upper(text))
	}
	return g.hashes[text]
}

// symbol names a literal.
func (g *generator) symbol(text string, model bool) string {
	l := schema.Literal{Text: text, Model: model}
	if g.symbols[l] == "" {
		g.symbols[l] = g.globals.fresh("sym" + upper(text))
	}
	return g.symbols[l]
}

// integer writes an integer literal, by its name if the design gives it one.
func (g *generator) integer(e *types.Expr) string {
	if e.Str == "" {
		return e.Text()
	}
	key := e.Str + "=" + e.Text()
	if g.constants[key] == "" {
		g.constants[key] = g.globals.fresh(upper(e.Str))
		fmt.Fprintf(&g.operators, "// %s is the design's %s.\nconst %[1]s = %[3]d\n\n", g.constants[key], e.Str, e.Int)
	}
	return g.constants[key]
}

// editNames goes with ir.Edit.
var editNames = []string{
	"editSet", "editCopy", "editPut", "editMerge", "editRemove", "editRemoveAll", "editAppend", "editConcat", "editTail",
	"editSubSeq", "editUnion", "editMinus", "editLogAppend", "editLogConcat", "editLogTruncate", "editLogDrop",
}

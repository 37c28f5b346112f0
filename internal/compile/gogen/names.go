package gogen

import (
	"fmt"
	"go/token"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/runtime/schema"
)

// Every name of the package, and of a struct's fields and methods, comes from a namer. Package tree names the locals.
// A name of the package begins with a capital, or has one after a prefix, so it is never that of an import or one of Go's own.

// goExpr is a Go expression or a Go type.
type goExpr = *tree.Expr

const (
	dataPath = "instep/runtime/data"
	nodePath = "instep/runtime/node"
	wirePath = "instep/runtime/wire"
)

// These give the names that the runtime's packages export.
func inData(name string) goExpr   { return tree.Imported(dataPath, name) }
func inNode(name string) goExpr   { return tree.Imported(nodePath, name) }
func inWire(name string) goExpr   { return tree.Imported(wirePath, name) }
func inDigest(name string) goExpr { return tree.Imported("instep/runtime/digest", name) }

// Types and names that every generated package has.
var (
	boolType    = tree.Name("bool")
	intType     = tree.Name("int")
	uint64Type  = tree.Name("uint64")
	bytesType   = tree.SliceOf(tree.Name("byte"))
	unitType    = tree.Name("struct{}")
	symbolType  = tree.Name("Symbol")
	decoderType = tree.Name("decoder")
	readerType  = tree.PointerTo(inWire("Reader"))
	iotaValue   = tree.Const("iota")
	symbolTable = tree.Name("symbols")
	positions   = tree.Name("positions")
)

// fixedNames are the names of the package that do not depend on the design.
var fixedNames = slices.Concat(editNames, []string{
	"Design", "Symbol", "decoder", "description", "newNode", "positions", "schemaJSON", "send", "symbolCount", "symbolDigests", "symbols",
})

// editNames goes with ir.Edit.
var editNames = []string{
	"editSet", "editCopy", "editPut", "editMerge", "editRemove", "editRemoveAll", "editAppend", "editConcat", "editTail",
	"editSubSeq", "editUnion", "editMinus", "editLogAppend", "editLogConcat", "editLogTruncate", "editLogDrop",
}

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

var notWord = regexp.MustCompile(`[^A-Za-z0-9]+`)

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

// newVar makes a local variable that is named after any text.
func newVar(hint string) goExpr { return tree.NewVar(lower(hint)) }

// choose is yes if cond holds, and otherwise no.
func choose[T any](cond bool, yes, no T) T {
	if cond {
		return yes
	}
	return no
}

// docs gives a declaration's first line of comment, and then the design's own comment.
func docs(first, design string) []string { return append([]string{first}, commentLines(design)...) }

func commentLines(text string) (lines []string) {
	for line := range strings.Lines(strings.TrimSpace(text)) {
		lines = append(lines, strings.TrimSpace(line))
	}
	return lines
}

// hash names the digest of a string.
func (g *generator) hash(text string) goExpr {
	if g.hashes[text] == "" {
		g.hashes[text] = g.globals.fresh("hash" + upper(text))
	}
	return tree.Const(g.hashes[text])
}

// symbol names a literal.
func (g *generator) symbol(text string, model bool) goExpr {
	l := schema.Literal{Text: text, Model: model}
	if g.symbols[l] == "" {
		g.symbols[l] = g.globals.fresh("sym" + upper(text))
	}
	return tree.Const(g.symbols[l])
}

// integer writes an integer literal, by its name if the design gives it one.
func (g *generator) integer(e *types.Expr) goExpr {
	if e.Str == "" {
		return tree.Int(e.Int)
	}
	key := e.Str + "=" + e.Text()
	if g.constants[key] == "" {
		name := g.globals.fresh(upper(e.Str))
		g.constants[key] = name
		g.operators = append(g.operators, constant(fmt.Sprintf("%s is the design's %s.", name, e.Str), name, tree.Int(e.Int)))
	}
	return tree.Const(g.constants[key])
}

package gogen

import (
	"fmt"
	"go/token"
	"maps"
	"slices"
	"strconv"
	"strings"

	"instep/internal/compile/gogen/tree"
	"instep/runtime/digest"
	"instep/runtime/schema"
)

// This file declares what is known only when all code has been built: the symbols, the digests of names, and the decoder.

func (g *generator) tables() []tree.Decl {
	return slices.Concat(g.symbolTable(), g.digestTable(), g.decoderType())
}

// numbered declares constants of type t that count from 0. Adding one then changes one line.
func numbered(doc string, t, first goExpr, specs []tree.Spec) tree.Decl {
	if len(specs) > 0 {
		specs[0].Type = t
		specs[0].Value = first
	}
	return &tree.Values{Doc: []string{doc}, Keyword: "const", Specs: specs}
}

// constant declares one constant.
func constant(doc, name string, value goExpr) tree.Decl {
	return &tree.Values{Doc: []string{doc}, Keyword: "const", Specs: []tree.Spec{{Name: name, Value: value}}}
}

func (g *generator) symbolTable() []tree.Decl {
	g.schema.Symbols = slices.SortedFunc(maps.Keys(g.symbols), func(a, b schema.Literal) int {
		if a.Model != b.Model {
			return choose(a.Model, -1, 1)
		}
		return strings.Compare(a.Text, b.Text)
	})
	var specs []tree.Spec
	for _, l := range g.schema.Symbols {
		specs = append(specs, tree.Spec{Name: g.symbols[l], Remark: strconv.Quote(l.Text)})
	}
	specs = append(specs, tree.Spec{}, tree.Spec{Name: "symbolCount", Value: iotaValue})
	return []tree.Decl{
		&tree.Fixed{Imports: []string{dataPath}, Text: `// Symbol is a string literal or a model value of the design.
type Symbol uint16

var (
	symbols = data.Symbols(description.Symbols)
	symbolDigests = [symbolCount]uint64(symbols.Digests())
)
`},
		numbered("The symbols, in the order of values.", symbolType, iotaValue, specs),
	}
}

func (g *generator) digestTable() []tree.Decl {
	hashes := &tree.Values{Doc: []string{"The digests of names and literals."}, Keyword: "const"}
	for _, text := range slices.Sorted(maps.Keys(g.hashes)) {
		value := tree.Number(fmt.Sprintf("%#016x", digest.String(text)))
		hashes.Specs = append(hashes.Specs, tree.Spec{Name: g.hashes[text], Value: value, Remark: strconv.Quote(text)})
	}
	edits := []tree.Spec{{Name: "send"}}
	for _, name := range editNames {
		edits = append(edits, tree.Spec{Name: name})
	}
	const doc = "What a write to a resource, or an edit, adds to the digest of a name."
	return []tree.Decl{hashes, numbered(doc, nil, iotaValue.Op(token.SUB, tree.Int(1)), edits)}
}

// slab is a field of the decoder, from which the decoded sequences of one type are carved.
type slab struct {
	tree.Spec
	scratch bool // it is used again by the next step
}

func (g *generator) decoderType() []tree.Decl {
	decoder := &tree.Struct{
		Doc: []string{"decoder holds the memory from which a node's decoded sequences are carved."}, Name: "decoder",
		Fields: []tree.Spec{{Name: "keep", Type: boolType, Remark: "strings are copied, so that they do not hold on to their input"}},
	}
	w := g.newWriter()
	d := w.receiver("d", decoderType)
	for _, s := range g.slabs {
		decoder.Fields = append(decoder.Fields, s.Spec)
		if s.scratch {
			w.do(d.Dot(s.Name).Method("Reset"))
		}
	}
	text := &tree.Fixed{Imports: []string{wirePath}, Text: "func (d *decoder) text(r *wire.Reader) string { return r.TextOrCopy(d.keep) }\n"}
	return []tree.Decl{decoder, w.finish("reset", "reset begins a step."), text}
}

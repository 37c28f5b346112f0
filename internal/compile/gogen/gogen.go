// Package gogen writes a typed Program as a Go package that exports one node.Design.
//
// It builds the code with package tree, and never looks at text. A node is a struct, and each
// step a method that edits it in place. A step that is one either has a method for each branch,
// so that each sleeps by itself. A macro is a method too, and so is each way of editing a variable.
// An expression becomes a Go expression, after any statements that it needs. A name
// is computed where it is first needed, because TLA+ does not fail on what it does not use.
package gogen

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/diag"
	"instep/runtime/data"
	"instep/runtime/schema"
)

// Options is what the generated package says beyond the Program.
type Options struct {
	Package string
	Coarse  bool // for node.Design.Coarse
	// Migrations and Level go into the schema.
	Migrations []schema.Migration
	Level      int64
	// Strings become symbols even if no step names them.
	Strings []string
}

// Output is a generated package.
type Output struct {
	Files  map[string][]byte
	Schema *schema.Schema
	// Notes lists the boxed values, the hidden copies and the expressions that can only fail.
	Notes []diag.Note

	positions data.Positions
}

// Identify gives the package's schema its hash, and writes that schema to the Files.
func (o *Output) Identify(hash string) (err error) {
	o.Schema.Hash = hash
	o.Files["schema.json"], err = json.Marshal(map[string]any{"schema": o.Schema, "positions": o.positions})
	return err
}

// generator holds what the whole package shares.
type generator struct {
	*types.Program
	options   Options
	globals   namer
	records   map[string]*structure // by layout
	helpers   map[string]string     // names, by purpose and layout
	functions map[*types.Function]string
	bodies    map[string]string // operators' names, by their tree.Func.Key
	symbols   map[schema.Literal]string
	hashes    map[string]string        // constants, by the string that they are the digest of
	constants map[string]string        // the design's, by name and value
	inPlace   map[string]bool          // the layouts that some step edits in place
	perBatch  varSet                   // the maps and sequences that a loop empties
	hashed    map[string]bool          // the layouts of those whose keys are strings
	carriers  map[string]bool          // the layouts of the records that carry memos
	memos     map[goExpr]goExpr        // for the code of a string that has a memo, the code of that
	offered   map[goExpr]func() goExpr // for a call, what writes the code of its memo, if an edit wants that
	counters  map[*types.Local]int     // the magnitudes of the names that count through a range
	resources map[*types.Resource]*resource
	slabs     []slab
	sources   map[string][]string // the lines of each file of the design
	schema    schema.Schema
	notes     []diag.Note
	errs      diag.List

	// The declarations of steps.go, of edits.go and of values.go.
	steps, operators []tree.Decl
	edits            []tree.Decl
	values, support  []tree.Decl
}

// Generate writes the package. Its errors are a diag.List, unless the generator is at fault.
func Generate(p *types.Program, options Options) (*Output, error) {
	g := &generator{
		Program: p, options: options, globals: newNamer(fixedNames...), notes: slices.Clone(p.Notes),
		records: map[string]*structure{}, helpers: map[string]string{}, functions: map[*types.Function]string{}, bodies: map[string]string{},
		symbols: map[schema.Literal]string{}, hashes: map[string]string{}, constants: map[string]string{},
		inPlace: map[string]bool{}, perBatch: varSet{}, hashed: map[string]bool{},
		resources: map[*types.Resource]*resource{}, sources: map[string][]string{},
		carriers: map[string]bool{}, memos: map[goExpr]goExpr{}, offered: map[goExpr]func() goExpr{},
		counters: map[*types.Local]int{},
		schema:   schema.Schema{Design: p.Design.Name, Migrations: options.Migrations, Level: options.Level},
	}
	for _, source := range p.Design.Sources {
		g.sources[source.Name] = strings.Split(source.Text, "\n")
	}
	for _, text := range options.Strings {
		g.symbol(text, false)
	}
	for _, name := range p.Unboxed {
		g.symbol(name, true)
	}
	g.findCarriers()
	var machines []*machine
	for _, role := range p.Roles {
		machines = append(machines, g.newMachine(role))
	}
	g.declareResources()
	for _, m := range machines {
		m.declare()
	}
	for _, m := range machines {
		m.generate()
	}
	design := g.design(machines)
	if len(g.errs) > 0 {
		return nil, g.errs
	}
	return g.assemble(design)
}

func (g *generator) notef(pos diag.Pos, format string, args ...any) {
	if note := (diag.Note{Pos: pos, Msg: fmt.Sprintf(format, args...)}); !slices.Contains(g.notes, note) {
		g.notes = append(g.notes, note)
	}
}

// cite is a position's file, for a comment. A line number there would change with every line above it.
func cite(pos diag.Pos) string { return filepath.Base(pos.File) }

// locatedFile is the file whose lines have positions. A fault in any other file is blamed on the line that called it.
const locatedFile = "steps.go"

// assemble prints the files. All that depends on line numbers goes into schema.json.
func (g *generator) assemble(design []tree.Decl) (*Output, error) {
	out := &Output{Files: map[string][]byte{}, Schema: &g.schema, Notes: g.notes}
	files := map[string][]tree.Decl{
		locatedFile: slices.Concat(g.steps, g.operators),
		"edits.go":  g.edits,
		"values.go": slices.Concat(g.tables(), g.values, g.support),
		"design.go": design,
	}
	heading := fmt.Sprintf("Code generated by instep from the design %s. DO NOT EDIT.", g.Design.Name)
	out.positions.File = "/" + locatedFile
	for _, name := range slices.Sorted(maps.Keys(files)) {
		source, lines, err := tree.File(heading, g.options.Package, files[name])
		if err != nil {
			return nil, err
		}
		out.Files[name] = source
		if name != locatedFile {
			continue
		}
		for _, l := range lines {
			l.Pos.File = cite(l.Pos)
			out.positions.Lines = append(out.positions.Lines, data.Line{Go: l.Go, Pos: l.Pos.String()})
		}
	}
	return out, out.Identify("")
}

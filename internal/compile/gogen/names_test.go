package gogen_test

import (
	"fmt"
	"go/scanner"
	"go/token"
	gotypes "go/types"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/model/project"
)

// awkwardNames is Go's keywords, its predeclared names, and every name in the generated code of a design that has
// a little of everything, each with a capital and without. It leaves out those that a design cannot have.
func awkwardNames(t *testing.T) []string {
	found := map[string]bool{}
	add := func(name string) {
		found[strings.ToUpper(name[:1])+name[1:]] = true
		found[strings.ToLower(name[:1])+name[1:]] = true
	}
	for _, name := range append(gotypes.Universe.Names(), "Ref", "Must", "Edit", "has", "main", "init", "fallthrough", "select", "chan", "go", "interface") {
		add(name)
	}
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "T.tla"), withNames("variables", []string{"x"}))
	for file, source := range emit(t, filepath.Join(dir, "T.tla"), filepath.Join(dir, "go")).Generated() {
		var s scanner.Scanner
		s.Init(token.NewFileSet().AddFile(file, 1, len(source)), source, nil, 0)
		for _, kind, text := s.Scan(); kind != token.EOF; _, kind, text = s.Scan() {
			if text != "_" && (kind == token.IDENT || kind.IsKeyword()) {
				add(text)
			}
		}
	}
	return usable(t, filepath.Join(dir, "T.tla"), slices.Sorted(maps.Keys(found)))
}

// usable leaves out the names that TLA+, PlusCal or the standard modules have taken.
func usable(t *testing.T, file string, names []string) []string {
	refused := slices.ContainsFunc([]string{"variables", "macros and labels", "operators"}, func(use string) bool {
		writeFile(t, file, withNames(use, names))
		_, err := lower.Load(must(project.Open(file)).Production(nil))
		return err != nil
	})
	switch half := len(names) / 2; {
	case !refused:
		return names
	case half == 0:
		return nil
	default:
		return slices.Concat(usable(t, file, names[:half]), usable(t, file, names[half:]))
	}
}

// withNames is a design that makes one use of each name. Its own names end in _.
func withNames(use string, names []string) string {
	each := func(format, separator string) string {
		var parts []string
		for _, name := range names {
			parts = append(parts, strings.ReplaceAll(format, "#", name))
		}
		return strings.Join(parts, separator)
	}
	definitions, macros, variables, body := "", "", "", ""
	switch use {
	case "variables":
		variables = each("# = 1,", " ")
		body = each("# := # + i_;", " ")
	case "operators":
		definitions = each("#(k_) == NewLog(k_)", " ")
		body = each("i_ := i_ + LogLast(#(i_ % 2));", " ")
	case "constants and strings":
		definitions = each("# == 7", " ")
		body = each(`s_ := s_ \cup {<<"#", #>>};`, " ")
	case "macros and labels":
		macros = each(`macro #(#) { i_ := (i_ + #) % 100; }`, " ")
		body = each("#: #(i_ + 1);", " ")
	case "bound names and fields":
		definitions = each(`Op_#(#) == [# |-> ToString(#) \o "", n_ |-> # + 1]`, " ")
		body = each(`l_#: with (# = i_ + 1) { i_ := Op_#(#).n_ % 100; s_ := s_ \cup {<<Op_#(#).#, #>>}; };`, " ")
	}
	return module(definitions, macros, "", fmt.Sprintf(`() variables %s i_ = 1, (* @durable @status *)
		s_ = {<<"a", 1>>}, (* @durable *)
		t_ = ("k" \o "" :> "v" \o ""), r_ = <<[a_ |-> 1]>>, o_;
		{ l_: skip; %s m_: with (c_ \in {1, 2}) { o_ := c_; r_ := Append(r_, [b_ |-> "b" \o ""]); t_ := (ToString(c_) :> "v") @@ t_; }; }`, variables, body))
}

func TestADesignMayHaveAnyNames(t *testing.T) {
	t.Parallel()
	names := awkwardNames(t)
	for _, name := range []string{"Ref", "type", "len", "data", "tx", "n", "Design", "Symbol", "positions", "decoder", "digest", "encode"} {
		if !slices.Contains(names, name) {
			t.Errorf("the name %s is not tried", name)
		}
	}
	for _, use := range []string{"variables", "operators", "constants and strings", "macros and labels", "bound names and fields"} {
		t.Run(use, func(t *testing.T) {
			t.Parallel()
			compileAndRun(t, withNames(use, names)).agree(t)
		})
	}
}

// A module's name becomes that of its package, and a process's that of its struct.
func TestAModuleMayHaveAnyName(t *testing.T) {
	t.Parallel()
	dir := workDir(t)
	module := filepath.Join(dir, "go")
	for _, name := range []string{"data", "Design", "serve", "main", "type", "string", "documentation", "internal", "Symbol", "2pc", "a_test"} {
		text := strings.NewReplacer("MODULE T", "MODULE "+name, "P1", name).Replace(withNames("variables", []string{"x"}))
		writeFile(t, filepath.Join(dir, name, name+".tla"), text)
		emit(t, filepath.Join(dir, name, name+".tla"), module)
	}
	goTool(t, module, "vet", "./cmd/...")
}

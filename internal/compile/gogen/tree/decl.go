package tree

import (
	"bytes"
	"fmt"
	"go/format"
	"maps"
	"slices"
	"strings"

	"instep/internal/front/diag"
)

// Decl is a declaration of a package: a *Func, a *Struct, a *Values or a *Fixed.
type Decl interface{ print(p *printer) }

// Func is a function, a method or the function of a Closure.
type Func struct {
	Doc             []string
	Receiver        *Param
	Name            string
	Params, Results []Param
	Body            Block

	isType bool
}

// Param is a parameter or a result. A result without a name has no Var.
type Param struct{ Var, Type *Expr }

// Struct declares a struct type.
type Struct struct {
	Doc    []string
	Name   string
	Fields []Spec
}

// Values declares constants or variables.
type Values struct {
	Doc     []string
	Keyword string // "const" or "var"
	Specs   []Spec
}

// Spec is one field, constant or variable. All but its name may be left out, and the zero Spec is a blank line.
type Spec struct {
	Doc         []string
	Name        string
	Type, Value *Expr
	Remark      string // a comment at the end of the line
}

// Fixed is declarations that are the same for every design.
type Fixed struct {
	Text    string
	Imports []string
}

// Line says that a printed file, from line Go on, comes from Pos in the design.
type Line struct {
	Go  int
	Pos diag.Pos
}

// File prints a file as gofmt would. heading is its first comment.
func File(heading, pkg string, decls []Decl) (source []byte, lines []Line, err error) {
	imports := map[string]bool{}
	var body []byte
	for _, d := range decls {
		p := newPrinter(imports)
		d.print(p)
		text, err := format.Source([]byte(p.out.String()))
		if err != nil {
			return nil, nil, fmt.Errorf("the generator wrote bad Go: %w\n%s", err, p.out.String())
		}
		body = append(append(body, '\n'), text...)
		// Formatting may reflow a doc comment, but not the lines after it. So they are counted from the end.
		end := bytes.Count(body, []byte("\n"))
		for _, l := range p.lines {
			lines = append(lines, Line{end - (p.line - l.Go) + 1, l.Pos})
		}
	}
	head := "// " + heading + "\n\npackage " + pkg + "\n" + importDecl(imports)
	for i := range lines {
		lines[i].Go += strings.Count(head, "\n")
	}
	return append([]byte(head), body...), lines, nil
}

// importDecl imports the standard library, and after it the runtime.
func importDecl(imports map[string]bool) string {
	var standard, others string
	for _, path := range slices.Sorted(maps.Keys(imports)) {
		switch {
		case path == "embed":
			standard += "\t_ \"embed\"\n"
		case strings.HasPrefix(path, "instep/"):
			others += fmt.Sprintf("\t%q\n", path)
		default:
			standard += fmt.Sprintf("\t%q\n", path)
		}
	}
	if len(imports) == 0 {
		return ""
	}
	return "\nimport (\n" + strings.Trim(standard+"\n"+others, "\n") + "\n)\n"
}

// Code is the same for two functions just if they have the same signature and body.
func (f *Func) Code() string { return f.anonymous().out.String() }

// Key is Code, but it also tells apart functions whose lines come from different places in the design.
func (f *Func) Key() string {
	p := f.anonymous()
	return fmt.Sprint(p.out.String(), p.lines)
}

func (f *Func) anonymous() *printer {
	p := newPrinter(map[string]bool{})
	(&Func{Receiver: f.Receiver, Params: f.Params, Results: f.Results, Body: f.Body}).print(p)
	return p
}

func (f *Func) print(p *printer) {
	p.survey(Closure(f))
	p.comments(f.Doc)
	p.function(f)
	p.newline()
}

func (s *Struct) print(p *printer) {
	p.comments(s.Doc)
	p.write("type " + s.Name + " struct {")
	if len(s.Fields) > 0 {
		p.newline()
	}
	p.specs(s.Fields)
	p.write("}")
	p.newline()
}

func (v *Values) print(p *printer) {
	p.comments(v.Doc)
	p.write(v.Keyword + " ")
	if len(v.Specs) == 1 {
		p.specs(v.Specs)
		return
	}
	p.write("(")
	p.newline()
	p.specs(v.Specs)
	p.write(")")
	p.newline()
}

func (f *Fixed) print(p *printer) {
	for _, path := range f.Imports {
		p.imports[path] = true
	}
	p.write(f.Text)
}

func (p *printer) specs(specs []Spec) {
	for _, s := range specs {
		p.comments(s.Doc)
		p.write(s.Name)
		if s.Type != nil {
			p.write(" ")
			p.expr(s.Type, lowest)
		}
		if s.Value != nil {
			p.survey(s.Value)
			p.write(" = ")
			p.expr(s.Value, lowest)
		}
		if s.Remark != "" {
			p.write(" // " + printable(s.Remark))
		}
		p.newline()
	}
}

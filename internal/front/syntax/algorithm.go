package syntax

import (
	"regexp"
	"strconv"
	"strings"
)

var (
	mpcalStart   = regexp.MustCompile(`--(mpcal\s+\w)`)
	pluscalStart = regexp.MustCompile(`--((fair\s+)?algorithm\s+\w)`)
)

// findAlgorithm returns the offset of the first match of start that no `\*` comments out, or -1.
func findAlgorithm(src string, start *regexp.Regexp) int {
	for _, m := range start.FindAllStringSubmatchIndex(src, -1) {
		if line := src[strings.LastIndexByte(src[:m[0]], '\n')+1 : m[0]]; !strings.Contains(line, `\*`) {
			return m[2]
		}
	}
	return -1
}

// startOfAlgorithm gives the offset of the algorithm in src, or -1. MPCal wins over
// PlusCal, because the PlusCal beside it is its translation.
func startOfAlgorithm(src string) int {
	if start := findAlgorithm(src, mpcalStart); start >= 0 {
		return start
	}
	return findAlgorithm(src, pluscalStart)
}

// parseAlgorithm parses the file's algorithm, if it has one. One may stand outside the module only if none is inside.
func parseAlgorithm(file, src string) (a *Algorithm, err error) {
	from, to := moduleSpan(src)
	start := from + startOfAlgorithm(src[from:to])
	if start < from {
		start = startOfAlgorithm(src)
	}
	if start < 0 {
		return nil, nil
	}
	if err := run(file, src, start, func(p *parser) {
		a = p.algorithm()
		a.Marks = p.finishNotes(-1)
		p.refuseLeftover(a)
	}); err != nil {
		return nil, err
	}
	a.start = start
	a.Options, a.Unsupported = parseOptions(file, src)
	return a, nil
}

// Algorithm = ["fair"] ("algorithm" | "mpcal") Name ("{" {Section} "}" | {Section} "end" "algorithm")
func (p *parser) algorithm() *Algorithm {
	a := &Algorithm{Fair: p.accept("fair")}
	a.Modular = p.next().is("mpcal")
	a.Name = p.name()
	p.inAlgorithm = true
	p.modular = a.Modular
	p.braces = p.accept("{")
	for p.section(a) {
		p.accept(";")
	}
	if !a.Modular && len(a.Processes) == 0 {
		a.Fair = p.accept("fair") || a.Fair
		if !p.is("{", "begin") {
			p.expected("a declaration, a process or the algorithm's body")
		}
		a.Body = p.body("algorithm")
		if !p.braces {
			return a
		}
		p.accept(";")
	}
	if p.braces && !p.accept("}") {
		p.expected("a declaration, a process or `}`")
	} else if !p.braces {
		p.end("algorithm")
	}
	return a
}

// section parses one declaration of the algorithm, and reports whether there was one.
func (p *parser) section(a *Algorithm) bool {
	switch {
	case p.is("variable", "variables"):
		a.Vars = append(a.Vars, p.variables()...)
	case p.accept("define"):
		a.Defs = append(a.Defs, p.defineBlock()...)
	case p.is("macro"):
		a.Macros = append(a.Macros, p.routine())
	case p.is("procedure"):
		a.Procedures = append(a.Procedures, p.routine())
	case p.modular && p.is("archetype"):
		a.Archetypes = append(a.Archetypes, p.routine())
	case p.atPart():
		a.Parts = append(a.Parts, p.routine())
	case p.modular && p.is("mapping"):
		a.Mappings = append(a.Mappings, p.mappingMacro())
	case p.is("process"), p.is("fair") && p.peek(1).is("process", "+"):
		a.Processes = append(a.Processes, p.process())
	default:
		return false
	}
	return true
}

func (p *parser) end(what string) {
	if !p.accept("end") {
		p.expected("`end " + what + "`")
	}
	p.expect(what)
}

// Define = "define" ("{" {Definitions} "}" | {Definitions} "end" "define")
func (p *parser) defineBlock() (defs []*Decl) {
	closer := "end"
	if p.braces {
		p.expect("{")
		closer = "}"
	}
	p.inAlgorithm = false
	for !p.accept(closer) {
		defs = append(defs, p.definitions()...)
		p.accept(";")
	}
	p.inAlgorithm = true
	if !p.braces {
		p.expect("define")
	}
	return defs
}

func (p *parser) atPart() bool {
	return p.modular && p.is("part") && p.peek(1).kind == tName && p.peek(2).is("(")
}

// atVariable reports whether the current token can be the name of a variable.
func (p *parser) atVariable() bool {
	t := p.peek(0)
	if p.modular && t.is("archetype", "mapping") && p.peek(1).kind == tName || p.atPart() {
		return false
	}
	return t.kind == tName && !algorithmKeywords[t.text]
}

// Variables = [("variable" | "variables") VarDecl {("," | ";") VarDecl} [";" | ","]]
func (p *parser) variables() (vars []*VarDecl) {
	if p.is("variable", "variables") {
		defer p.noteVariableList(p.at)
	}
	for from := p.at; p.accept("variable", "variables"); from = p.at {
		for more := true; more; more = p.accept(",", ";") && p.atVariable() {
			at := p.at
			v := p.varDecl()
			p.note(&v.Notes, OnVariable, from, at)
			vars = append(vars, v)
			from = p.at + 1
		}
	}
	return vars
}

// VarDecl = Name [("=" | "\in") Expr]
func (p *parser) varDecl() *VarDecl {
	if !p.atVariable() {
		p.expected("the name of a variable")
	}
	v := &VarDecl{Name: p.name()}
	v.Choice = p.is(`\in`)
	if p.accept("=", `\in`) {
		v.Init = p.expr()
	}
	return v
}

// holes parses any number of `[_]` and counts them.
func (p *parser) holes() (n int) {
	for ; p.is("[") && p.peek(1).is("_"); n++ {
		p.at += 2
		p.expect("]")
	}
	return n
}

func (p *parser) acceptRef() bool { return p.modular && p.peek(1).kind == tName && p.accept("ref") }

// Routine  = ("macro" | "procedure" | "archetype" | "part") Name "(" [Parameter {"," Parameter}] ")" [Includes] Variables Body
// Includes = "includes" Name {"," Name}
//
// Only an archetype has Includes, and a part need have no Body.
func (p *parser) routine() *Routine {
	from := p.at
	kind := p.next().text
	r := &Routine{Name: p.name()}
	p.note(&r.Notes, OnNothing, from, from)
	p.expect("(")
	r.Params = listUntil(p, ")", func() *VarDecl {
		at, ref := p.at, p.acceptRef()
		name := p.at
		v := p.varDecl()
		if v.Init != nil && (v.Choice || ref || kind != "procedure") {
			p.failAt(v.Name.Pos, "only a procedure's value parameter can have an initial value, given with `=`")
		}
		v.Ref = ref
		if ref {
			v.Depth = p.holes()
		}
		p.note(&v.Notes, parameterBearer(kind, ref), at, name)
		return v
	})
	p.accept(";")
	for more := kind == "archetype" && p.accept("includes"); more; more = p.accept(",") {
		r.Includes = append(r.Includes, p.name())
	}
	p.accept(";")
	if kind != "macro" {
		r.Vars = p.variables()
	}
	if kind != "part" || p.is("{", "begin") {
		r.Body = p.body(kind)
	}
	return r
}

// parameterBearer says what a parameter of a kind of routine is to its comments.
func parameterBearer(kind string, ref bool) Bearer {
	switch {
	case kind == "macro", kind == "procedure" && ref:
		return OnNothing
	case ref:
		return OnReference
	}
	return OnVariable
}

// Body = Compound | "begin" Statements "end" what
func (p *parser) body(what string) []*Stmt {
	if p.braces {
		return p.compound()
	}
	p.expect("begin")
	body := p.statements()
	p.end(what)
	return body
}

// MappingMacro = "mapping" "macro" Name "{" "read" Compound "write" Compound "}"
func (p *parser) mappingMacro() *MappingMacro {
	from := p.at
	p.expect("mapping")
	p.expect("macro")
	m := &MappingMacro{Name: p.name()}
	p.note(&m.Notes, OnNothing, from, from)
	p.expect("{")
	p.expect("read")
	m.Read = p.compound()
	p.accept(";")
	p.expect("write")
	m.Write = p.compound()
	p.accept(";")
	p.expect("}")
	return m
}

// Process = ["fair" ["+"]] "process" ["("] Name ("=" | "\in") Expr [")"] (Variables Body | "==" Instance)
func (p *parser) process() *Process {
	pr := &Process{}
	from := p.at
	if p.accept("fair") {
		pr.Fairness = Weak
		if p.accept("+") {
			pr.Fairness = Strong
		}
	}
	p.expect("process")
	p.note(&pr.Notes, OnNothing, from, from)
	parenthesised := p.accept("(")
	pr.Name = p.name()
	pr.Many = p.is(`\in`)
	if !p.accept("=", `\in`) {
		p.expected("`=` or `\\in`")
	}
	pr.Self = p.expr()
	if parenthesised {
		p.expect(")")
	}
	if p.modular && p.accept("==") {
		pr.Instance = p.archetypeInstance()
		return pr
	}
	p.accept(";")
	pr.Vars = p.variables()
	pr.Body = p.body("process")
	return pr
}

// Instance = "instance" Name "(" [InstanceArg {"," InstanceArg}] ")" {"mapping" (Name | "@" Number) {"[_]"} "via" Name}
func (p *parser) archetypeInstance() *Instance {
	p.expect("instance")
	in := &Instance{Archetype: p.name()}
	p.expect("(")
	in.Args = listUntil(p, ")", p.instanceArgument)
	for p.is("mapping") && !p.peek(1).is("macro") {
		p.next()
		var m Mapping
		m.Target.Pos = p.peek(0).pos
		if p.accept("@") {
			n, err := strconv.Atoi(p.peek(0).text)
			if err != nil || p.peek(0).kind != tNumber {
				p.expected("the position of an argument")
			}
			m.Position = n
			p.next()
		} else {
			m.Target = p.name()
		}
		m.Depth = p.holes()
		p.expect("via")
		m.Macro = p.name()
		in.Mappings = append(in.Mappings, m)
	}
	return in
}

// InstanceArg = Arg | Name "<-" Arg ["via" Name]
func (p *parser) instanceArgument() Arg {
	if p.peek(0).kind != tName || !p.peek(1).is("<-") {
		return p.callArgument()
	}
	param := p.name()
	p.next()
	arg := p.callArgument()
	arg.Param = param
	if p.accept("via") {
		arg.Via = p.name()
	}
	return arg
}

// CallArguments = "(" [Arg {"," Arg}] ")"
func (p *parser) callArguments() []Arg {
	p.expect("(")
	return listUntil(p, ")", p.callArgument)
}

// Arg = Expr | "ref" Name {"[_]"}
func (p *parser) callArgument() Arg {
	arg := Arg{Pos: p.peek(0).pos}
	arg.Ref = p.acceptRef()
	if !arg.Ref {
		arg.Value = p.expr()
		return arg
	}
	name := p.name()
	arg.Value = &Expr{Pos: name.Pos, Text: name.Text}
	arg.Depth = p.holes()
	return arg
}

package syntax

import (
	"fmt"
	"strconv"
	"strings"
)

// String is e on one line, for messages. It does not depend on the source's
// comments or layout. It leaves out a LET's definitions.
func (e *Expr) String() string {
	switch e.Kind {
	case Apply:
		return e.application()
	case Number:
		return strconv.FormatInt(e.Int, 10)
	case String:
		return strconv.Quote(e.Text)
	case Select:
		return e.Args[0].String() + "!" + (&Expr{Text: e.Text, Args: e.Args[1:]}).String()
	case Index:
		return fmt.Sprintf("%s[%s]", e.Args[0].within(tightest), e.Args[1])
	case Field:
		return e.Args[0].within(tightest) + "." + e.Text
	case Tuple:
		return "<<" + join(e.Args, ", ", (*Expr).String) + ">>"
	case Set:
		return "{" + join(e.Args, ", ", (*Expr).String) + "}"
	case Filter:
		return fmt.Sprintf("{%s : %s}", e.bounds(), e.Args[0])
	case Map:
		return fmt.Sprintf("{%s : %s}", e.Args[0], e.bounds())
	case Func:
		return fmt.Sprintf("[%s |-> %s]", e.bounds(), e.Args[0])
	case FuncSet:
		return fmt.Sprintf("[%s -> %s]", e.Args[0], e.Args[1])
	case Record:
		return e.fields(" |-> ")
	case RecordSet:
		return e.fields(" : ")
	case Except:
		return fmt.Sprintf("[%s EXCEPT %s]", e.Args[0], join(e.Updates, ", ", Update.String))
	case If:
		return fmt.Sprintf("IF %s THEN %s ELSE %s", e.Args[0], e.Args[1], e.Args[2])
	case Case:
		return e.arms()
	case Let:
		return "LET ... IN " + e.Args[0].String()
	case Forall, Exists, Choose:
		return fmt.Sprintf("%s %s : %s", strings.Trim(e.Text, "`"), e.bounds(), e.Args[0])
	case Lambda:
		return fmt.Sprintf("LAMBDA %s : %s", names(e.Names), e.Args[0])
	}
	return "..."
}

func join[T any](list []T, separator string, text func(T) string) string {
	texts := make([]string, len(list))
	for i, item := range list {
		texts[i] = text(item)
	}
	return strings.Join(texts, separator)
}

func names(list []Name) string { return join(list, ", ", func(n Name) string { return n.Text }) }

// tightest binds more tightly than any operator.
var tightest = &operator{lo: 16, hi: 16}

// operator is the prefix or infix operator that e applies, or nil.
func (e *Expr) operator() *operator {
	switch {
	case e.Kind != Apply || len(e.Args) == 0:
		return nil
	case e.Text == "-.":
		return prefixOps["-"]
	case infixOps[e.Text] != nil:
		return infixOps[e.Text]
	}
	return prefixOps[e.Text]
}

func (e *Expr) application() string {
	op := e.operator()
	switch {
	case len(e.Args) == 0:
		return e.Text
	case op == nil:
		return e.Text + "(" + join(e.Args, ", ", (*Expr).String) + ")"
	case !op.prefix:
		return join(e.Args, " "+e.Text+" ", func(arg *Expr) string { return arg.within(op) })
	case keywords[e.Text]:
		return e.Text + " " + e.Args[0].within(op)
	}
	return strings.TrimSuffix(e.Text, ".") + e.Args[0].within(op)
}

// within is e as an operand of outer.
func (e *Expr) within(outer *operator) string {
	openEnded := e.Kind == If || e.Kind == Case || e.Kind == Let || e.Kind == Forall || e.Kind == Exists || e.Kind == Choose
	if op := e.operator(); openEnded || op != nil && op.lo <= outer.hi {
		return "(" + e.String() + ")"
	}
	return e.String()
}

func (e *Expr) bounds() string {
	return join(e.Bounds, ", ", func(b Bound) string {
		text := names(b.Names)
		if b.Tuple {
			text = "<<" + text + ">>"
		}
		if b.Set != nil {
			text += ` \in ` + b.Set.String()
		}
		return text
	})
}

func (e *Expr) fields(separator string) string {
	var fields []string
	for i, name := range e.Names {
		fields = append(fields, name.Text+separator+e.Args[i].String())
	}
	return "[" + strings.Join(fields, ", ") + "]"
}

func (e *Expr) arms() string {
	var arms []string
	for i := 0; i+1 < len(e.Args); i += 2 {
		arms = append(arms, fmt.Sprintf("%s -> %s", e.Args[i], e.Args[i+1]))
	}
	if len(e.Args)%2 == 1 {
		arms = append(arms, "OTHER -> "+e.Args[len(e.Args)-1].String())
	}
	return "CASE " + strings.Join(arms, " [] ")
}

func (u Update) String() string {
	return "!" + join(u.Path, "", func(key *Expr) string { return "[" + key.String() + "]" }) + " = " + u.Value.String()
}

func (a Assign) String() string { return a.Target.String() + " := " + a.Value.String() }

// String is s without its label and the statements inside it.
func (s *Stmt) String() string {
	switch s.Kind {
	case StmtAssign:
		return join(s.Assigns, " || ", Assign.String)
	case StmtWith:
		if s.Binding.Choice {
			return fmt.Sprintf(`with %s \in %s`, s.Binding.Name.Text, s.Binding.Init)
		}
		return fmt.Sprintf("with %s = %s", s.Binding.Name.Text, s.Binding.Init)
	case StmtFor:
		return fmt.Sprintf(`for %s \in %s`, s.Binding.Name.Text, s.Binding.Init)
	case StmtGoto:
		return "goto " + s.Name.Text
	case StmtCall, StmtMacro:
		return s.Name.Text + "(" + join(s.Args, ", ", func(a Arg) string { return a.Value.String() }) + ")"
	}
	if s.Expr == nil {
		return statementWords[s.Kind]
	}
	return statementWords[s.Kind] + " " + s.Expr.String()
}

var statementWords = map[StmtKind]string{
	StmtSkip: "skip", StmtAwait: "await", StmtAssert: "assert", StmtPrint: "print", StmtYield: "yield",
	StmtIf: "if", StmtWhile: "while", StmtEither: "either", StmtReturn: "return",
}

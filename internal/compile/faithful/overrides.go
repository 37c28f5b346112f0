package faithful

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// boundless names the infinite sets, which a configuration replaces so that its model is finite.
var boundless = []string{"Nat", "Int", "STRING", "Seq"}

// Note says that a model has another value for a bound than compiled code has.
type Note struct {
	Bound string // its name
	Text  string
}

// overrides refuses the model's replacements of what compiled code uses, unless they make a set finite or change a declared constant.
func (c Compiled) overrides(model *ir.Design) (notes []Note, errs diag.List) {
	code := c.code()
	for _, o := range model.Model.Overrides {
		used := findUse(code, o)
		if used == nil {
			continue
		}
		production, stated := c.Settings.Constants[o.Name]
		switch {
		case stated && (strings.TrimSpace(production) == o.With || isValue(o.Def) && (used.Def == nil || isValue(used.Def))):
		case slices.Contains(boundless, o.Name) && used.Def == nil:
			notes = append(notes, Note{o.Name, fmt.Sprintf("%s: the check has %s for %s, which compiled code does not bound", o.Pos, o.With, o.Name)})
		default:
			errs = append(errs, replacesCode(o, used))
		}
	}
	return notes, errs
}

// findUse finds a use, in code or in what that calls, of the operator that o replaces.
func findUse(code []*ir.Expr, o ir.Override) (found *ir.Expr) {
	ir.Reach(func(e *ir.Expr) {
		if e.Op == ir.OpCall && e.Def.Pos == o.Def.Pos && unqualified(e.Def.Name) == o.Name || o.Builtin != nil && e.Op == *o.Builtin {
			found = e
		}
	}, code...)
	return found
}

// unqualified is a definition's name without the instances that lead to it.
func unqualified(name string) string { return name[strings.LastIndex(name, "!")+1:] }

// isValue reports whether d takes no arguments and reads no variable.
func isValue(d *ir.Def) bool { return len(d.Params) == 0 && len(ir.Mentions(d.Body)) == 0 }

func replacesCode(o ir.Override, used *ir.Expr) *diag.Error {
	err := diag.Errorf(o.Pos, "this check replaces %s, so it does not check the code that is compiled", o.Name).
		Notef(used.Pos, "compiled code uses %s here", o.Name)
	if isValue(o.Def) {
		return hint(err, "if that is a bound of the model, state the real value under [constants] in %s: %s = \"...\"", project.FileName, o.Name)
	}
	return hint(err, "remove the line, or compile the same: put %s = %q under [constants] in %s", o.Name, o.With, project.FileName)
}

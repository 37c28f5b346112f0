package fault

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// SplitKind is a way of splitting a step.
type SplitKind string

// The kinds of declared split.
const (
	EarlySend   SplitKind = "early send"
	FlushedView SplitKind = "flushed view"
	LazyWrite   SplitKind = "lazy write"
	CutPoint    SplitKind = "cut"
)

// Declaration is one split that a design declares. All expansions of one
// statement of a macro are one declaration.
type Declaration struct {
	Kind SplitKind
	Pos  diag.Pos
	Name string  // the view's or the variable's; for a cut, the label
	Var  *ir.Var // for FlushedView and LazyWrite
	Role *layout.Role
}

func (d Declaration) needsDisk() bool { return d.Kind != CutPoint }

// Declarations lists the splits of d's compiled processes. An early send by a
// node with no disk has nothing to overtake, and is not one.
func Declarations(d *ir.Design, l *layout.Layout) []Declaration {
	var all []Declaration
	var role *layout.Role
	add := func(decl Declaration) {
		decl.Role = role
		if !slices.ContainsFunc(all, decl.isSame) {
			all = append(all, decl)
		}
	}
	seen := map[*ir.Def]bool{}
	var find func(e *ir.Expr) bool
	find = func(e *ir.Expr) bool {
		if e.Op == ir.OpFlushed {
			add(Declaration{Kind: FlushedView, Pos: e.Pos, Name: e.Args[0].Var.Short, Var: e.Args[0].Var})
		}
		if e.Op == ir.OpCall && !seen[e.Def] {
			seen[e.Def] = true
			ir.Walk(e.Def.Body, find)
		}
		return true
	}
	for _, role = range l.Roles {
		vars := l.Vars(role)
		for _, p := range role.Processes {
			for _, step := range p.Steps {
				ir.WalkModels(step.Body, func(s ir.Stmt) {
					switch s := s.(type) {
					case *ir.Cut:
						add(Declaration{Kind: CutPoint, Pos: s.Pos, Name: step.Label})
					case *ir.Write:
						if l.ViewOf(s.View).Early() && HasDisk(l, role) {
							add(Declaration{Kind: EarlySend, Pos: s.Pos, Name: s.View.Param})
						}
					}
					for _, e := range ir.Operands(s) {
						ir.Walk(e, find)
					}
				})
			}
		}
		for _, v := range vars {
			if v.Lazy {
				add(Declaration{Kind: LazyWrite, Pos: v.Pos, Name: v.Short, Var: v})
			}
		}
	}
	return all
}

// inOrderOf puts the declarations of one lowering of a design in the order of another's. One that
// only the other has leaves a gap, and those that it lacks come last.
func inOrderOf(other, own []Declaration) []Declaration {
	ordered := make([]Declaration, len(other))
	for _, d := range own {
		if i := slices.IndexFunc(other, d.isSame); i >= 0 {
			ordered[i] = d
		} else {
			ordered = append(ordered, d)
		}
	}
	return ordered
}

// isSame reports whether d and o, which may be of two lowerings, are one declaration of the source.
func (d Declaration) isSame(o Declaration) bool {
	if d.Kind != o.Kind {
		return false
	}
	if d.Var != nil {
		return d.Var.Name == o.Var.Name
	}
	return d.Pos == o.Pos
}

// HasDisk reports whether any state of the role's nodes survives a restart.
func HasDisk(l *layout.Layout, role *layout.Role) bool {
	return slices.ContainsFunc(l.Vars(role), survives)
}

// CheckAssumptions refuses a design for which the automatic flush split is not
// sound. A crash makes a node forget what it received and drop what it held, so
// the model of each of its channels must allow loss, and only the standard
// lossy link and port are known to.
func CheckAssumptions(l *layout.Layout) error {
	var errs diag.List
	for _, role := range l.Roles {
		vars := l.Vars(role)
		i := slices.IndexFunc(vars, survives)
		if i < 0 {
			continue
		}
		for _, g := range role.Globals {
			if survives(g.Var) && !g.Var.Private && (g.Sharing == layout.Private || g.Sharing == layout.Copied) {
				errs = append(errs, diag.Errorf(g.Var.Pos, "%s survives restarts, but the model has one copy of it for all nodes", g.Var.Short).
					Notef(diag.Pos{}, "make it a variable of the archetype, or index it by self"))
			}
		}
		for _, p := range role.Processes {
			for _, v := range p.Views {
				r := l.ResourceOf(v.Var)
				if r == nil {
					continue
				}
				if rule := r.Kind.Traits().Disk; rule == layout.NoDisk || rule == layout.StandardMacros && !v.Standard {
					errs = append(errs, diag.Errorf(v.Pos, "a node with a disk cannot use %s through %s: a crash loses messages, and only the standard Link and Port allow for that", v.Var.Short, v.Macro).
						Notef(vars[i].Pos, "%s is kept on the disk", vars[i].Short))
				}
			}
		}
	}
	return errs.Err()
}

package lower

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/syntax"
)

// A large archetype is divided by subject into parts. Each part has parameters, variables and branches of an either.
// This file puts such an archetype together, so that nothing later knows of parts.

// assembly is an archetype that is being put together.
type assembly struct {
	parts map[string]*syntax.Routine // those that it includes
	taken map[string]bool            // those whose branches its body has taken
}

// assemble gives r with the parameters, variables and branches of the parts that it includes.
func (l *lowerer) assemble(r *syntax.Routine, lib library) *syntax.Routine {
	if len(r.Includes) == 0 {
		return r
	}
	whole := *r
	a := assembly{map[string]*syntax.Routine{}, map[string]bool{}}
	for _, name := range r.Includes {
		part := lib.parts[name.Text]
		if part == nil {
			suggest(l.errorf(name.Pos, "there is no part `%s`", name.Text), name.Text, maps.Keys(lib.parts))
		} else if a.parts[name.Text] != nil {
			l.errorf(name.Pos, "part `%s` is included twice", name.Text)
		} else {
			a.parts[name.Text] = part
			whole.Params = slices.Concat(whole.Params, part.Params)
			whole.Vars = slices.Concat(whole.Vars, part.Vars)
		}
	}
	whole.Body = a.list(r.Body)
	for _, name := range r.Includes {
		if part := a.parts[name.Text]; part != nil && len(part.Body) > 0 && !a.taken[name.Text] {
			l.errorf(name.Pos, "the steps of part `%s` would never run", name.Text).
				Notef(diag.Pos{}, "add `or { %s(); }` to an `either` of `%s`", name.Text, r.Name.Text)
		}
	}
	return &whole
}

// list copies statements. A branch of an either that only names a part is replaced by that part's branches.
func (a assembly) list(stmts []*syntax.Stmt) (copied []*syntax.Stmt) {
	for _, original := range stmts {
		s := *original
		s.Blocks = nil
		for _, block := range original.Blocks {
			if part := a.namedBy(block); part != nil && s.Kind == syntax.StmtEither {
				a.taken[part.Name.Text] = true
				s.Blocks = append(s.Blocks, branchesOf(part)...)
			} else {
				s.Blocks = append(s.Blocks, a.list(block))
			}
		}
		copied = append(copied, &s)
	}
	return copied
}

func (a assembly) namedBy(block []*syntax.Stmt) *syntax.Routine {
	if len(block) != 1 || block[0].Kind != syntax.StmtMacro || len(block[0].Args) > 0 || block[0].Label != nil {
		return nil
	}
	if part := a.parts[block[0].Name.Text]; part != nil && len(part.Body) > 0 {
		return part
	}
	return nil
}

func branchesOf(part *syntax.Routine) [][]*syntax.Stmt {
	if first := part.Body[0]; len(part.Body) == 1 && first.Kind == syntax.StmtEither && first.Label == nil {
		return first.Blocks
	}
	return [][]*syntax.Stmt{part.Body}
}

// inOrder gives an instance whose arguments are named as one that has them in the order of r's parameters. It gives nil after an error.
func (l *lowerer) inOrder(in *syntax.Instance, r *syntax.Routine) *syntax.Instance {
	if !slices.ContainsFunc(in.Args, func(arg syntax.Arg) bool { return arg.Param.Text != "" }) {
		return in
	}
	ordered := syntax.Instance{Archetype: in.Archetype, Args: make([]syntax.Arg, len(r.Params))}
	var names []string
	for _, param := range r.Params {
		names = append(names, param.Name.Text)
	}
	before := len(l.errs)
	for _, arg := range in.Args {
		switch i := slices.Index(names, arg.Param.Text); {
		case arg.Param.Text == "":
			l.errorf(arg.Pos, "this argument needs a name, as the others have: write `parameter <- ` before it")
		case i < 0:
			suggest(l.errorf(arg.Param.Pos, "archetype `%s` has no parameter `%s`", r.Name.Text, arg.Param.Text), arg.Param.Text, slices.Values(names))
		case ordered.Args[i].Value != nil:
			l.errorf(arg.Param.Pos, "parameter `%s` is given twice", arg.Param.Text)
		default:
			ordered.Args[i] = arg
		}
	}
	if len(l.errs) > before {
		return nil
	}
	for i, arg := range ordered.Args {
		if first := slices.Index(names, names[i]); first != i {
			l.errorf(r.Params[i].Name.Pos, "`%s` has two parameters named `%s`", r.Name.Text, names[i])
		} else if arg.Value == nil {
			l.errorf(in.Archetype.Pos, "parameter `%s` has no argument", names[i]).Notef(r.Params[i].Name.Pos, "it is declared here")
		} else if arg.Via.Text != "" {
			mapping := syntax.Mapping{Target: syntax.Name{Pos: arg.Param.Pos}, Position: i + 1, Depth: r.Params[i].Depth, Macro: arg.Via}
			ordered.Mappings = append(ordered.Mappings, mapping)
		}
	}
	if len(l.errs) > before {
		return nil
	}
	ordered.Mappings = append(ordered.Mappings, in.Mappings...)
	return &ordered
}

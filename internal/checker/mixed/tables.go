package mixed

import (
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// TablesInUse names the tables that a machine on the library may read or write, other than for commands with some ops.
// Code behind a level counts, since an old command runs it.
func TablesInUse(v Version, ops []string) ([]string, error) {
	loaded, err := v.openDeployed()
	if err != nil {
		return nil, err
	}
	code, err := v.codeOf(loaded.Design, nil)
	if err != nil {
		return nil, err
	}
	s := &tableSearch{guards: &makerSearch{code: code, off: ops}, met: map[*ir.Def]bool{}}
	for _, d := range loaded.Design.Defs {
		if d.Name == "Step" || d.Name == "Query" || d.Name == "Recalling" {
			s.visit(d.Body)
		}
	}
	return s.found, nil
}

type tableSearch struct {
	guards *makerSearch // knows which conditions never hold
	met    map[*ir.Def]bool
	found  []string
}

func (s *tableSearch) visit(e *ir.Expr) {
	switch {
	case e == nil:
	case e.Op == ir.OpIf || e.Op == ir.OpCase:
		for arm := range slices.Chunk(e.Args, 2) {
			if len(arm) == 1 || !s.guards.isOff(arm[0]) {
				s.visit(arm[0])
				s.visit(arm[len(arm)-1])
			}
		}
	case e.Op == ir.OpCall && len(e.Args) == 0 && strings.HasSuffix(e.Def.Name, "!Name"): // as an instance of Table has
		if name, known := s.guards.code.evaluate(e); known && name.Kind() == value.KindString {
			s.found = append(s.found, name.Text())
		}
		fallthrough
	default:
		if e.Def != nil && !s.met[e.Def] {
			s.met[e.Def] = true
			s.visit(e.Def.Body)
		}
		for _, b := range e.Binders {
			s.visit(b.Set)
		}
		for _, arg := range e.Args {
			s.visit(arg)
		}
	}
}

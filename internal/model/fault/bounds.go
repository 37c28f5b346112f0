package fault

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

const faultsModule = "Faults"

// Bounds is what a configuration sets in the standard module Faults.
type Bounds struct {
	Kills, Crashes, Reboots, Wipes, Rollbacks int
	Faults                                    int // of all kinds together
	Unflushed                                 int
	Urgent                                    []string
}

// BoundsOf reads the bounds of d. A design that does not extend Faults has none.
func BoundsOf(d *ir.Design) (Bounds, error) {
	b := Bounds{Unflushed: 1}
	if standard(d, "DiskWrite") == nil || standard(d, "MaxUnflushed") == nil {
		return b, nil
	}
	machine := eval.New(d).Machine()
	var errs diag.List
	read := func(name, want string, ok func(value.Value) bool, fallback value.Value) value.Value {
		def := standard(d, name)
		if def == nil {
			errs = append(errs, diag.Errorf(standard(d, "DiskWrite").Pos, "this module %s lacks %s, which the standard one has", faultsModule, name))
			return fallback
		}
		v, err := machine.Const(&ir.Expr{Op: ir.OpCall, Def: def})
		if err != nil || !ok(v) {
			errs = append(errs, diag.Errorf(def.Pos, "the configuration must set %s to %s", name, want))
			return fallback
		}
		return v
	}
	count := func(name string, least int64) int {
		ok := func(v value.Value) bool { return v.IsInt() && v.Int() >= least }
		return int(read(name, "a number, 0 or more", ok, value.Int(0)).Int())
	}
	for _, k := range kinds {
		*k.budget(&b) = count("Max"+k.plural, 0)
		b.Faults += *k.budget(&b)
	}
	if limit := count("MaxFaults", -1); limit >= 0 {
		b.Faults = min(b.Faults, limit)
	}
	b.Unflushed = count("MaxUnflushed", 0)
	isSet := func(v value.Value) bool { return v.Kind() == value.KindSet }
	for _, name := range read("Urgent", "a set of strings", isSet, value.EmptySet).Items() {
		b.Urgent = append(b.Urgent, strings.Trim(name.String(), `"`))
	}
	return b, errs.Err()
}

func (b Bounds) String() string {
	var parts []string
	for _, k := range append(slices.Clip(kinds), total) {
		if n := *k.budget(&b); n > 0 || k == total {
			parts = append(parts, fmt.Sprintf("Max%s = %d", k.plural, n))
		}
	}
	return strings.Join(append(parts, fmt.Sprintf("MaxUnflushed = %d", b.Unflushed)), ", ")
}

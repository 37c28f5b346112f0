// Package migrate lowers a design's migrations, and gives them their meaning on the evaluator's values.
// Package internal/engine/disk/convert does the same for real nodes, and each recording of a change compares the two.
package migrate

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

// History is a design's migrations.
type History struct {
	Migrations []schema.Migration
	// Rules has each rule by its number, as an operator on the record of the variables that it reads.
	Rules []*ir.Def
	// Defaults has the last value that a migration gives each new field.
	Defaults map[string]*ir.Expr
	// Level is the highest level of features that the design knows.
	Level int64
	// LevelExpr is Level as the settings give it, or nil.
	LevelExpr *ir.Expr

	loaded *lower.Loaded
}

var settingsFile = diag.Pos{File: project.FileName}

// Load lowers the migrations of a design's settings.
func Load(loaded *lower.Loaded, settings project.Settings) (*History, error) {
	h := &History{loaded: loaded, Defaults: map[string]*ir.Expr{}}
	for _, m := range settings.Migrations {
		if err := h.add(m); err != nil {
			return nil, err
		}
	}
	if err := h.checkTargets(); err != nil {
		return nil, err
	}
	if settings.Level == "" {
		return h, nil
	}
	return h, h.setLevel(settings.Level)
}

func (h *History) setLevel(text string) error {
	if !slices.ContainsFunc(h.loaded.Design.Vars, func(v *ir.Var) bool { return v.Short == schema.LevelVar && v.Status && (v.Durable || v.Lazy) }) {
		return diag.Errorf(settingsFile, "a design with a level needs a @status variable `%s` that is @durable or @lazy", schema.LevelVar)
	}
	known, err := h.constant("level", text)
	if err != nil {
		return err
	} else if !known.IsInt() {
		return diag.Errorf(settingsFile, "level is %v, which is no integer", known)
	}
	h.Level = known.Int()
	h.LevelExpr, err = h.loaded.Expr("level", text)
	return err
}

func (h *History) add(m project.Migration) (err error) {
	if m.Name == "" || slices.ContainsFunc(h.Migrations, func(earlier schema.Migration) bool { return earlier.Name == m.Name }) {
		return diag.Errorf(settingsFile, "each [[migration]] needs a name of its own").
			Notef(diag.Pos{}, "data is marked with the names of the migrations that it has been through")
	}
	lowered := schema.Migration{Name: m.Name, Drops: m.Drop}
	for _, name := range slices.Sorted(maps.Keys(m.Fields)) {
		v, err := h.constant(fmt.Sprintf("fields.%s of migration %s", name, m.Name), m.Fields[name])
		if err != nil {
			return err
		}
		if lowered.Fields == nil {
			lowered.Fields = schema.Fields{}
		}
		lowered.Fields[name] = box(nil, v)
		h.Defaults[name] = eval.Literal(v)
	}
	lowered.Forward, err = h.rules(m.Name, "forward", "old", m.Forward)
	if err != nil {
		return err
	}
	lowered.Back, err = h.rules(m.Name, "back", "new", m.Back)
	if err != nil {
		return err
	}
	h.Migrations = append(h.Migrations, lowered)
	return nil
}

func (h *History) constant(origin, text string) (value.Value, error) {
	e, err := h.loaded.Expr(origin, text)
	if err != nil {
		return value.None, err
	} else if vars := ir.Mentions(e); len(vars) > 0 {
		return value.None, diag.Errorf(e.Pos, "this must be a constant, and it reads the variable %s", vars[0].Short)
	}
	v, err := eval.New(h.loaded.Design).Machine().Const(e)
	return value.Keep(v), err
}

// rules lowers the rules of one direction. In their text, param is the record of the stored variables.
func (h *History) rules(migration, direction, param string, texts map[string]string) (rules []schema.Rule, err error) {
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		def, err := h.loaded.Operator(fmt.Sprintf("%s.%s of migration %s", direction, name, migration), param, texts[name])
		if err != nil {
			return nil, err
		}
		def.Name = direction + " " + name
		reads, err := readsOf(def)
		if err != nil {
			return nil, err
		}
		rules = append(rules, schema.Rule{Var: name, Reads: reads, Number: len(h.Rules)})
		h.Rules = append(h.Rules, def)
	}
	return rules, nil
}

// readsOf lists the stored variables that a rule reads. Only those are decoded for it.
func readsOf(rule *ir.Def) (reads []string, err error) {
	param := rule.Params[0]
	if vars := ir.Mentions(rule.Body); len(vars) > 0 {
		return nil, diag.Errorf(rule.Pos, "a migration cannot read the variable %s itself", vars[0].Short).
			Notef(diag.Pos{}, "write %s.%s, and pass that to any operator that needs it", param.Name, vars[0].Short)
	}
	ir.Walk(rule.Body, func(e *ir.Expr) bool {
		if e.Op == ir.OpApply && e.Args[0].Op == ir.OpBound && e.Args[0].Bound == param && e.Args[1].Op == ir.OpString {
			reads = append(reads, e.Args[1].Str)
			return false
		} else if e.Op == ir.OpBound && e.Bound == param {
			err = diag.Errorf(e.Pos, "name a stored variable here, as in %s.x", param.Name)
		}
		return true
	})
	slices.Sort(reads)
	return slices.Compact(reads), err
}

// checkTargets refuses a forward rule whose result nothing would keep, and a back rule that reads what nothing has kept.
func (h *History) checkTargets() error {
	const missing = "but the design has no @durable or @lazy variable of that name"
	for i, m := range h.Migrations {
		later, _ := schema.RouteBetween(&schema.Schema{}, &schema.Schema{Migrations: h.Migrations[i+1:]}) // it only goes forward
		for _, rule := range m.Forward {
			if !h.stores(rule.Var) && !later.Drops(rule.Var) {
				return diag.Errorf(settingsFile, "migration %s has forward.%s, %s", m.Name, rule.Var, missing)
			}
		}
		for _, rule := range m.Back {
			for _, name := range rule.Reads {
				if !h.stores(name) && !later.Drops(name) {
					return diag.Errorf(settingsFile, "back.%s of migration %s reads new.%s, %s", rule.Var, m.Name, name, missing)
				}
			}
		}
	}
	return nil
}

func (h *History) stores(name string) bool {
	return slices.ContainsFunc(h.loaded.Design.Vars, func(v *ir.Var) bool { return v.Short == name && (v.Durable || v.Lazy) })
}

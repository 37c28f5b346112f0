package subject

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"runtime/debug"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"instep/internal/checker/check"
	"instep/internal/checker/promise"
	"instep/internal/engine/sim"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/source"
	"instep/internal/model/eval"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
	"instep/internal/model/project"
	"instep/internal/trace/verify"
	"instep/runtime/node"
)

// Claims is what a design's checks say of it.
type Claims struct {
	// Faults has the kinds that some check allows.
	Faults []sim.Fault
	// Invariants has those of the checks, and their properties that say something of every state. They are sorted by name.
	Invariants []*Invariant
	// Temporal names the properties that say more than that, and so more than a run's states can show.
	Temporal []string
}

// Invariant is a name in a configuration, and what gives it its meaning there.
type Invariant struct {
	Name  string
	Scope verify.Scope
	under []sim.Fault // the kinds that its checks allow
}

// HasScope reports whether the invariant has its meaning in a scope.
func (i *Invariant) HasScope(s verify.Scope) bool {
	return i.Scope.Module == s.Module && maps.Equal(i.Scope.Replaced, s.Replaced)
}

func (c *Claims) add(name string, scope verify.Scope, under []sim.Fault) {
	if i := slices.IndexFunc(c.Invariants, func(i *Invariant) bool { return i.Name == name && i.HasScope(scope) }); i >= 0 {
		c.Invariants[i].under = append(c.Invariants[i].under, under...)
	} else {
		c.Invariants = append(c.Invariants, &Invariant{name, scope, slices.Clone(under)})
	}
}

// machineInvariants begins the names of the replication library's invariants that stand for those of a user's machine.
// Its check has no faults, since the library hides them all from a machine.
const machineInvariants = "MachineInvariantsHold"

// Covers reports whether the checks say that an invariant holds after these faults.
// It is held to a kind that no check allows as it is to the others, since only the user can have asked for that.
func (c Claims) Covers(invariant *Invariant, faults map[sim.Fault]int) bool {
	return strings.HasPrefix(invariant.Name, machineInvariants) ||
		!slices.ContainsFunc(c.Faults, func(f sim.Fault) bool { return faults[f] > 0 && !slices.Contains(invariant.under, f) })
}

// Claims reads the design's configurations. It runs no check.
func (s *Subject) Claims() (Claims, error) {
	isPerfect, err := s.hasPerfectDetector()
	if err != nil {
		return Claims{}, err
	}
	allowed := s.faultsUnder(fault.Bounds{}, isPerfect)
	var claims Claims
	each, err := mapModels(s, func(model *ir.Design, c project.Check) (Claims, error) { return s.claimsOf(model, c.Module, isPerfect) })
	if err != nil {
		return Claims{}, err
	}
	for _, one := range each {
		allowed = append(allowed, one.Faults...)
		for _, invariant := range one.Invariants {
			claims.add(invariant.Name, invariant.Scope, invariant.under)
		}
		for _, name := range one.Temporal {
			if !slices.Contains(claims.Temporal, name) {
				claims.Temporal = append(claims.Temporal, name)
			}
		}
	}
	slices.SortStableFunc(claims.Invariants, func(a, b *Invariant) int { return strings.Compare(a.Name, b.Name) })
	claims.Faults = slices.DeleteFunc(slices.Concat(sim.Faults, sim.ClockFaults), func(f sim.Fault) bool { return !slices.Contains(allowed, f) })
	return claims, nil
}

// claimsOf gives what one check says.
func (s *Subject) claimsOf(model *ir.Design, module string, isPerfect bool) (Claims, error) {
	bounds, err := fault.BoundsOf(model)
	if err != nil {
		return Claims{}, err
	}
	claims := Claims{Faults: s.faultsUnder(bounds, isPerfect)}
	program := eval.New(model)
	formulas := slices.Clone(model.Model.Invariants)
	for _, p := range model.Model.Properties {
		formulas = append(formulas, ir.Named{Name: p.Name, Expr: verify.Invariant(program, p.Expr)})
		if !verify.IsInvariant(program, p.Expr) {
			claims.Temporal = append(claims.Temporal, p.Name)
		}
	}
	for _, f := range formulas {
		if f.Expr != nil {
			claims.add(f.Name, s.scopeOf(program, module, f.Expr), claims.Faults)
		}
	}
	return claims, nil
}

// scopeOf gives what a formula of a check needs to keep its meaning in a run. A constant that the
// configuration replaces is a bound of the model, and keeps its deployed value.
func (s *Subject) scopeOf(model *eval.Program, module string, formula *ir.Expr) verify.Scope {
	scope := verify.Scope{Replaced: map[string]string{}}
	if module != s.Project.Module {
		scope.Module = module
	}
	for _, o := range model.Design.Model.Overrides {
		_, isDeployed := s.production.Constants[o.Name]
		if o.Builtin != nil || isDeployed || len(o.Def.Params) == 0 && model.IsConstant(o.Def.Body) {
			continue
		}
		if ir.Reaches(formula, func(e *ir.Expr) bool { return e.Def == o.Def }) {
			scope.Replaced[o.Name] = o.With
		}
	}
	return scope
}

// hasPerfectDetector reports whether the design's own macro for a detector never suspects a live node.
func (s *Subject) hasPerfectDetector() (bool, error) {
	if !s.Has(node.KindDetector) {
		return false, nil
	}
	design, err := lower.Load(s.production)
	if err != nil {
		return false, err
	}
	placed, err := layout.Of(design, s.Project.Settings)
	if err != nil {
		return false, err
	}
	isAccuracy := func(p promise.Promise) bool { return p.IsAccuracy }
	return slices.ContainsFunc(promise.Find(design, placed), isAccuracy), nil
}

// modelsAtOnce bounds the memory of mapModels. The library has about a hundred models, and each is large.
const modelsAtOnce = 8

// mapModels lowers the design with each of its configurations, and keeps only what `of` makes of that.
func mapModels[T any](s *Subject, of func(*ir.Design, project.Check) (T, error)) ([]T, error) {
	checks := check.Plan(s.Project)
	if _, err := source.Stat(checks[0].Config); errors.Is(err, fs.ErrNotExist) && len(s.Project.Checks) == 0 {
		return nil, nil
	}
	results, errs := make([]T, len(checks)), make([]error, len(checks))
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // lowering keeps little of what it allocates
	var all errgroup.Group
	all.SetLimit(modelsAtOnce)
	for i, c := range checks {
		all.Go(func() error {
			model, err := lower.Load(s.Project.Source(c.Module, c.Config, s.Lib))
			if err == nil {
				results[i], err = of(model, c)
			}
			errs[i] = err
			return nil
		})
	}
	_ = all.Wait()
	return results, cmp.Or(errs...) // the first, so that it is always the same
}

func (s *Subject) loadModels() ([]*ir.Design, error) {
	models, err := mapModels(s, func(model *ir.Design, _ project.Check) (*ir.Design, error) { return model, nil })
	if err != nil {
		return nil, err
	}
	return models, nil
}

// faultsUnder gives the simulator's faults that a model with these budgets stands for.
func (s *Subject) faultsUnder(b fault.Bounds, isPerfect bool) (kinds []sim.Fault) {
	allow := func(allowed bool, more ...sim.Fault) {
		if allowed {
			kinds = append(kinds, more...)
		}
	}
	budgeted := func(budget int) bool { return budget != 0 && b.Faults != 0 }
	// Every model allows any delay, unless it has a perfect detector.
	allow(true, sim.Reset, sim.DropCache)
	allow(!isPerfect, sim.Pause, sim.Skew, sim.Partition, sim.OneWay, sim.Hang)
	allow(s.Has(node.KindMemory), sim.Pressure)
	allow(s.Has(node.KindWallClock), sim.ClockFaults...)
	allow(budgeted(b.Kills) || budgeted(b.Crashes) || budgeted(b.Reboots), sim.Kill, sim.KillAll, sim.Stop, sim.FullDisk)
	// A durable node of plain processes goes on as if nothing had happened.
	allow(s.Project.Durable, sim.Kill, sim.KillAll, sim.Stop, sim.FullDisk, sim.Power, sim.PowerAll, sim.BadFlush, sim.BadFlushAll)
	// Only Boot can tell a reboot from a crash.
	allow(budgeted(b.Reboots) || budgeted(b.Crashes) && !s.Has(node.KindBoot), sim.Power, sim.PowerAll, sim.BadFlush, sim.BadFlushAll)
	allow(budgeted(b.Wipes), sim.Wipe)
	allow(budgeted(b.Rollbacks), sim.Rollback)
	allow(budgeted(b.Wipes) && budgeted(b.Rollbacks), sim.BitFlip, sim.Rot, sim.BadCheckpoints)
	return kinds
}

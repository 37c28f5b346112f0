package subject

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"instep/internal/checker/check"
	"instep/internal/checker/promise"
	"instep/internal/engine/sim"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
	"instep/runtime/node"
)

// Claims is what a design's checks say of it.
type Claims struct {
	// Faults has the kinds that some check allows.
	Faults []sim.Fault
	// Invariants names those that some check has.
	Invariants []string
	under      map[string][]sim.Fault // by invariant, the kinds that its checks allow
}

// Covers reports whether the checks say that an invariant holds after these faults.
// It is held to a kind that no check allows as it is to the others, since only the user can have asked for that.
func (c Claims) Covers(invariant string, faults map[sim.Fault]int) bool {
	return !slices.ContainsFunc(c.Faults, func(f sim.Fault) bool { return faults[f] > 0 && !slices.Contains(c.under[invariant], f) })
}

// Claims reads the design's configurations. It runs no check.
func (s *Subject) Claims() (Claims, error) {
	isPerfect, err := s.hasPerfectDetector()
	if err != nil {
		return Claims{}, err
	}
	allowed := s.faultsUnder(fault.Bounds{}, isPerfect)
	var invariants []string
	under := map[string][]sim.Fault{}
	models, err := s.models()
	if err != nil {
		return Claims{}, err
	}
	for _, model := range models {
		bounds, err := fault.BoundsOf(model)
		if err != nil {
			return Claims{}, err
		}
		kinds := s.faultsUnder(bounds, isPerfect)
		allowed = append(allowed, kinds...)
		for _, invariant := range model.Model.Invariants {
			invariants = append(invariants, invariant.Name)
			under[invariant.Name] = append(under[invariant.Name], kinds...)
		}
	}
	slices.Sort(invariants)
	return Claims{
		Faults:     slices.DeleteFunc(slices.Clone(sim.Faults), func(f sim.Fault) bool { return !slices.Contains(allowed, f) }),
		Invariants: slices.Compact(invariants),
		under:      under,
	}, nil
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
	return slices.ContainsFunc(promise.Find(design, placed, false), isAccuracy), nil
}

// loadModels lowers the design with each of its configurations.
func (s *Subject) loadModels() (models []*ir.Design, err error) {
	for _, c := range check.Plan(s.Project) {
		if _, err := os.Stat(c.Config); errors.Is(err, fs.ErrNotExist) && len(s.Project.Checks) == 0 {
			break
		}
		lib := append(slices.Clip(s.Lib), s.Project.Dir)
		model, err := lower.Load(lower.Options{Module: c.Module, Config: c.Config, Lib: lib,
			ModelValues: s.Project.ModelValues})
		if err != nil {
			return nil, err
		}
		models = append(models, model)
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

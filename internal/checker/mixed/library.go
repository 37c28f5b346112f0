package mixed

import (
	"path/filepath"
	"slices"

	"instep/internal/checker/check"
	"instep/internal/front/ir"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

// A library's own checks are written for its sample machine, and need not hold of another, even in one version.
// So they judge a change of the library, with the sample. The other checks judge the design's own machine.
//
// A check or a property that only one of two libraries has may be there for a bug of the other. It says nothing of the change.

// isOfLibrary reports whether a check is one of a library's own, in a change between two versions of that.
func (s *survey) isOfLibrary(c project.Check) bool {
	return c.Sampled && s.versions[0].IsOnLibrary() && s.versions[1].IsOnLibrary()
}

// versionsFor gives both versions as a check is to have them. In the library's own, both have the new version's sample.
func (s *survey) versionsFor(c project.Check) pair[Version] {
	versions := s.versions
	if s.isOfLibrary(c) {
		for side, v := range versions {
			versions[side].Project = v.Project.SampledLike(s.versions[1].Project)
		}
	}
	return versions
}

// withoutIdleChecks leaves out the library's own checks if it has not changed, and else those that the old version lacks.
func (s *survey) withoutIdleChecks(checks []project.Check) []project.Check {
	isSame, old := s.haveOneLibrary(), check.Plan(s.versions[0].Project)
	return slices.DeleteFunc(checks, func(c project.Check) bool {
		isOld := slices.ContainsFunc(old, func(o project.Check) bool { return filepath.Base(o.Config) == filepath.Base(c.Config) })
		return s.isOfLibrary(c) && (isSame || !isOld)
	})
}

// keepSharedProperties takes from a model those that the old version's does not list. One under a borrowed configuration lists none.
func keepSharedProperties(now *ir.Model, old ir.Model) {
	listed := slices.Concat(old.Invariants, old.Properties)
	isNew := func(p ir.Named) bool {
		return len(listed) > 0 && !slices.ContainsFunc(listed, func(o ir.Named) bool { return o.Name == p.Name })
	}
	now.Invariants, now.Properties = slices.DeleteFunc(now.Invariants, isNew), slices.DeleteFunc(now.Properties, isNew)
}

// haveOneLibrary reports whether both versions would be the same program with the sample.
func (s *survey) haveOneLibrary() bool {
	if !s.versions[0].IsOnLibrary() || !s.versions[1].IsOnLibrary() || len(s.route.Stages) > 0 {
		return false
	}
	sampled := &survey{versions: s.versionsFor(project.Check{Sampled: true})}
	deployed, err := sampled.deployedBoth()
	return err == nil && meaning(deployed[0].Design) == meaning(deployed[1].Design)
}

// goesToEarlierLibrary reports whether the change takes the library back, and no rule converts data.
func (s *survey) goesToEarlierLibrary() bool {
	old, next := s.versions[0], s.versions[1]
	hasRules := slices.ContainsFunc(old.Schema.Migrations[min(len(next.Schema.Migrations), len(old.Schema.Migrations)):], func(m schema.Migration) bool {
		return len(m.Forward)+len(m.Back)+len(m.Drops) > 0
	})
	return old.IsOnLibrary() && 0 < next.Schema.Level && next.Schema.Level < old.Schema.Level &&
		(s.route.Back || len(s.route.Stages) == 0) && !hasRules && !s.haveOneLibrary()
}

// turnRound makes the models those of the upgrade that the change undoes, with nodes that go the other way.
// Only the later library's properties describe the code of both.
func (s *survey) turnRound(deployed pair[*nodeCode]) (err error) {
	s.versions, s.returns = pair[Version]{s.versions[1], s.versions[0]}, true
	s.changes = changesBetween(s.versions, pair[*nodeCode]{deployed[1], deployed[0]})
	s.route, err = schema.RouteBetween(s.versions[0].Schema, s.versions[1].Schema)
	return err
}

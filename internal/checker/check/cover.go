package check

import (
	"slices"

	"instep/internal/checker/coverage"
	"instep/internal/checker/explore"
	"instep/internal/front/lower"
	"instep/internal/model/project"
)

// Cover finds what the report's checks, which have passed, leave out of the
// design that production gives. Replays do not count. An error means that the design cannot be compiled.
func (r *Report) Cover(p *project.Project, production lower.Options) (*coverage.Report, error) {
	design, err := lower.Load(production)
	if err != nil {
		return nil, err
	}
	var evidence []coverage.Evidence
	for _, run := range r.Runs {
		if run.Mode != explore.Replayed {
			evidence = append(evidence, coverage.Evidence{Probes: run.probes, Hit: run.Hit})
		}
	}
	found, err := coverage.Find(p, design, evidence)
	if err != nil {
		return nil, err
	}
	r.Uncovered = slices.Clone(found.Holes)
	return found, nil
}

package build

import (
	"errors"
	"path/filepath"
	"slices"

	"instep/internal/checker/check"
	"instep/internal/compile/faithful"
	"instep/internal/front/diag"
	"instep/internal/front/lower"
	"instep/internal/model/project"
)

// sameAsModels requires that each configuration which the gate runs is a model of the compiled design.
func sameAsModels(compiled faithful.Compiled, o Options) error {
	checks := check.Plan(o.Project)
	for _, config := range o.Project.SplitConfigs {
		checks = append(checks, project.Check{Module: o.Project.Module, Config: filepath.Join(o.Project.Dir, config)})
	}
	var errs diag.List
	var said []string
	for _, c := range checks {
		model, err := lower.Load(lower.Options{Module: c.Module, Config: c.Config, Lib: append(slices.Clip(o.Lib), o.Project.Dir)})
		if err != nil {
			return err
		}
		notes, err := compiled.CheckModel(model)
		for _, note := range notes {
			if !slices.Contains(said, note) {
				said = append(said, note)
				o.progress("note: %s", note)
			}
		}
		found, _ := errors.AsType[diag.List](err)
		errs = append(errs, found...)
	}
	return errs.Distinct().Err()
}

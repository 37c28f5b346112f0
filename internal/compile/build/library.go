package build

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/internal/checker/check"
	"instep/internal/checker/coverage"
	"instep/internal/checker/split"
	"instep/internal/checker/stamp"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/source"
	"instep/internal/model/project"
)

// A design whose library has a sample goes through two gates: its machine's, and the library's, which is the same for all such designs.
// The second has one stamp for all its searches, since it takes many seconds just to lower their models.

// LibraryStampName is the name of the file that has that stamp.
const LibraryStampName = "library.sum"

func (r *Result) gateApart(ctx context.Context, o Options) error {
	library := o
	library.Project = libraryOf(o.Project)
	machine := o
	machine.Project = machineOf(o.Project)
	if err := r.sameAsModels(machine, false); err != nil {
		return err
	}
	report, err := requireChecks(ctx, machine)
	if err != nil {
		return err
	}
	for _, run := range report.Runs {
		for _, cut := range run.Dropped {
			if cut.Steps > 0 {
				o.progress("note: %s has left out the longest runs: %s", run.Config, cut)
			}
		}
	}
	if library.Project.Waivers, err = coverMachine(ctx, report, machine); err != nil {
		return err
	}
	return r.gateLibrary(ctx, library)
}

// machineOf is a design without the checks of its library.
func machineOf(p *project.Project) *project.Project {
	machine := *p
	machine.Checks = slices.DeleteFunc(slices.Clone(p.Checks), func(c project.Check) bool { return c.Sampled })
	return &machine
}

// libraryOf is a design with only the checks of its library.
func libraryOf(p *project.Project) *project.Project {
	library := p.Sampled()
	library.Checks = slices.DeleteFunc(slices.Clone(p.Checks), func(c project.Check) bool { return !c.Sampled })
	return library
}

// coverMachine requires that the checks cover the files which the sample lacks. It gives the waivers that it has not needed.
func coverMachine(ctx context.Context, report *check.Report, o Options) (left []project.Waiver, err error) {
	sample, err := lower.Load(o.Project.Sampled().Production(o.Lib))
	if err != nil {
		return nil, err
	}
	unwaived := *o.Project
	unwaived.Waivers = nil
	covered, err := report.Cover(ctx, &unwaived, o.production(), o.checking())
	if err != nil {
		return nil, err
	}
	left = slices.Clone(o.Project.Waivers)
	covered.Holes = slices.DeleteFunc(covered.Holes, func(h coverage.Hole) bool {
		if slices.ContainsFunc(sample.Sources, func(s ir.Source) bool { return s.Name == h.File }) {
			return true
		}
		before := len(left)
		left = slices.DeleteFunc(left, func(w project.Waiver) bool { return w.Name == h.Name })
		return len(left) < before
	})
	return left, refuseHoles(covered, o)
}

// gateLibrary remembers the sizes of group for which the library has passed.
func (r *Result) gateLibrary(ctx context.Context, o Options) error {
	key, err := libraryKey(o)
	if err != nil {
		return err
	}
	passes := stamp.OpenPasses[[]string](o.Project, LibraryStampName, []string{key})
	sizes, _ := passes.Get(key)
	if slices.Contains(sizes, o.groupSize()) {
		return nil
	}
	covered, err := r.gate(ctx, o)
	if err != nil || len(covered.Holes) > 0 {
		return err
	}
	if err := passes.Put(key, append(sizes, o.groupSize())); err != nil {
		o.progress("the result cannot be remembered: %v", err)
	}
	return nil
}

func (o *Options) groupSize() string {
	return cmp.Or(o.Constants[o.Project.Replicas], o.Project.Constants[o.Project.Replicas])
}

// LibraryIsStamped reports whether a design would skip its library's gate. Its machine's checks show which waivers are
// the machine's own, so those of them that are not stamped run for as long as ctx lets them.
func LibraryIsStamped(ctx context.Context, p *project.Project) bool {
	o, machine := Options{Project: libraryOf(p)}, Options{Project: machineOf(p)}
	report, err := requireChecks(ctx, machine)
	if err != nil {
		return false
	}
	if o.Project.Waivers, err = coverMachine(context.WithoutCancel(ctx), report, machine); err != nil {
		return false
	}
	key, err := libraryKey(o)
	sizes, _ := stamp.OpenPasses[[]string](p, LibraryStampName, []string{key}).Get(key)
	return err == nil && slices.Contains(sizes, o.groupSize())
}

// libraryKey covers all that the library's gate depends on, but for the size of a group.
func libraryKey(o Options) (string, error) {
	p := o.Project
	waivers := slices.DeleteFunc(slices.Clone(p.Waivers), func(w project.Waiver) bool { return strings.HasPrefix(w.Name, project.EditsWaiver) })
	text := fmt.Appendf(nil, "%v %q", o.NoSplit, waivers)
	modules, files := []string{p.Module}, split.Configs(p)
	for _, c := range check.Plan(p) {
		files = append(files, c.Config, check.Name(c))
		if !slices.Contains(modules, c.Module) {
			modules = append(modules, c.Module)
		}
	}
	for _, name := range files {
		content, _ := source.ReadFile(name) // the gate reports one that cannot be read
		text = fmt.Appendf(text, " %q", content)
	}
	var designs []*ir.Design
	for _, module := range modules {
		design, err := lower.Load(p.Source(module, "", o.Lib))
		if err != nil {
			return "", err
		}
		design.Name = ""
		designs = append(designs, design)
	}
	settings := p.Settings
	settings.Root = ""
	settings.Constants = maps.Clone(p.Constants)
	delete(settings.Constants, p.Replicas)
	return stamp.Of(settings, designs, text), nil
}

package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/compile/build"
	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/deploy"
	"instep/internal/front/diag"
	"instep/internal/model/project"
)

// To the schema, the rows of a table are only bytes, and they stay when a design without that table comes.
// So a name keeps the shape that any of the cluster's versions, or a restored file, has given it.

// shapesFile has the shapes of tables that a design lacks. In a cluster's folder, they are those of restored rows.
// Among a version's sources they are those of earlier versions, which a machine that joins later does not get.
const shapesFile = deploy.ShapesFile

// keepLayouts refuses a version that would read the stored rows of a table in another shape.
func (f *Folder) keepLayouts(ctx context.Context, source, target *version) error {
	after, err := build.Layouts(build.Options{Project: target.Project, Lib: target.Lib})
	if err != nil || len(after) == 0 {
		return err
	}
	fit := func(before map[string]string) error {
		for _, name := range slices.Sorted(maps.Keys(after)) {
			if old, isOld := before[name]; isOld && old != after[name].Text {
				return diag.Errorf(after[name].Pos, "nothing was changed: the cluster's table %q has the shape %s, and this would read it as %s", name, old, after[name].Text).
					Notef(diag.Pos{}, "give the new shape a table of its own, and read the old table where that has no row")
			}
		}
		return nil
	}
	before, err := f.shapesUnder(source)
	if err := cmp.Or(fit(before), err); err != nil || f.Local() || source.Project.Tables == "" {
		return err
	}
	// A name that is new to this folder may be known to another.
	for name := range before {
		delete(after, name)
	}
	if len(after) == 0 {
		return nil
	}
	return f.fitShapesOfMachines(ctx, fit)
}

// fitShapesOfMachines shows fit the shapes that each running machine has restored or has in its versions, and gives the first refusal.
func (f *Folder) fitShapesOfMachines(ctx context.Context, fit func(map[string]string) error) error {
	s, seen := f.Status(ctx), f.wholeVersions()
	for _, host := range f.OnePerMachine(slices.DeleteFunc(f.HostIDs(), func(host int) bool { return s.reports[host] == nil })) {
		files := mirror.FilesAt(ctx, f.admin, []int{host})
		restored := map[string]string{}
		err := readShapesIn(files, restored)
		refusal := fit(restored)
		if err == nil && refusal == nil {
			_, err = anyVersionIn(files, seen, func(dir string) bool {
				shapes := map[string]string{}
				addStoredShapes(dir, shapes)
				refusal = fit(shapes)
				return refusal != nil
			})
		}
		if refusal != nil {
			return refusal
		} else if err != nil {
			return &Unfinished{fmt.Sprintf("Nothing was changed: the design adds a table, and %s did not tell which tables the cluster has had: %v\n"+
				"Run instep upgrade again.", f.Hosts[host].Machine, err)}
		}
	}
	return ctx.Err()
}

// shapesUnder gives the shape of each table of which the cluster may have rows while it runs a version.
func (f *Folder) shapesUnder(running *version) (map[string]string, error) {
	shapes := map[string]string{}
	if err := readShapes(f.Dir, shapes); err != nil || running.Project.Tables == "" {
		return shapes, err
	}
	for _, hash := range f.versions().WithSources() {
		if hash != running.hash() {
			addStoredShapes(f.VersionDesign(hash), shapes)
		}
	}
	return shapes, addShapes(running.Project, running.Lib, shapes)
}

// addStoredShapes is addShapes for a version's sources. One that cannot be read was not stored whole, and so has never run.
func addStoredShapes(dir string, shapes map[string]string) {
	if p, err := project.Open(dir); err == nil {
		_ = addShapes(p, nil, shapes)
	}
}

// TablesOf gives the shapes and the names of the tables that some designs have. A cluster's copy of one also knows the shapes
// of its earlier versions. The names are nil only without a design.
func TablesOf(designs []string) (shapes map[string]string, names []string, err error) {
	shapes = map[string]string{}
	for _, dir := range designs {
		names, err = deploy.AsOperator(dir, func() ([]string, error) {
			p, err := project.Open(dir)
			if err != nil {
				return nil, err
			} else if err := addShapes(p, nil, shapes); err != nil {
				return nil, err
			}
			return addNames(p, nil, append([]string{}, names...))
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return shapes, names, nil
}

// addNames appends those of a design's own tables.
func addNames(p *project.Project, lib, names []string) ([]string, error) {
	layouts, err := build.Layouts(build.Options{Project: p, Lib: lib})
	return append(names, slices.Sorted(maps.Keys(layouts))...), err
}

// addShapes adds those that a design's folder has kept, and then the design's own.
func addShapes(p *project.Project, lib []string, shapes map[string]string) error {
	keptErr := readShapes(p.Dir, shapes)
	layouts, err := build.Layouts(build.Options{Project: p, Lib: lib})
	for name, layout := range layouts {
		shapes[name] = layout.Text
	}
	return errors.Join(keptErr, err)
}

// readShapes adds those of a folder's file, if it has one.
func readShapes(dir string, shapes map[string]string) error {
	if err := readShapesIn(os.DirFS(filepath.Clean(dir)), shapes); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(dir, shapesFile), err)
	}
	return nil
}

func readShapesIn(files fs.FS, shapes map[string]string) error {
	text, err := fs.ReadFile(files, shapesFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(text, &shapes)
}

func (f *Folder) noteShapes(shapes map[string]string) error {
	if err := readShapes(f.Dir, shapes); err != nil {
		return err
	}
	text, _ := json.Marshal(shapes) // its types cannot fail
	return deploy.WriteFile(filepath.Join(f.Dir, shapesFile), text, 0o600)
}

// passShapesOn puts those of the tables that a target lacks among its sources.
func (f *Folder) passShapesOn(source, target *version) error {
	shapes, err := f.shapesUnder(source)
	if err != nil || len(shapes) == 0 {
		return err
	}
	own, err := build.Layouts(target.buildOptions())
	maps.DeleteFunc(shapes, func(name, _ string) bool { return own[name].Text != "" })
	if err != nil || len(shapes) == 0 {
		return err
	}
	text, _ := json.Marshal(shapes) // its types cannot fail
	return f.addToSources(target, shapesFile, text)
}

// addToSources gives a version one more file, also where the folder has stored it already.
func (f *Folder) addToSources(target *version, name string, text []byte) error {
	target.design[name] = text
	if !f.versions().Has(target.hash()) {
		return nil
	}
	return f.versions().KeepDesign(target.hash(), map[string][]byte{name: text})
}

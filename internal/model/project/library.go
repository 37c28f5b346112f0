package project

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/lower"
	"instep/internal/front/source"
)

// A design that extends a library has each of the library's files that it lacks itself. Their TOML files are merged.

// mostLibraries bounds a chain of libraries, so that a circle ends however its paths are spelt.
const mostLibraries = 16

// findLibraries follows `extends` from the design's folder.
func (p *Project) findLibraries() error {
	for dir := p.Dir; ; {
		var own Settings
		at := diag.Pos{File: filepath.Join(dir, FileName)}
		if err := ReadTOML(at.File, &own); err != nil || own.Extends == "" {
			return err
		}
		switch {
		case filepath.IsAbs(own.Extends):
			dir = filepath.Clean(own.Extends)
		case strings.ContainsAny(own.Extends, "./"):
			dir = filepath.Join(dir, own.Extends)
		default:
			dir = source.Bundled(own.Extends)
		}
		if info, err := source.Stat(dir); err != nil || !info.IsDir() {
			return diag.Errorf(at, "extends %q, but there is no such library", own.Extends).
				Notef(diag.Pos{}, `name a bundled design, or give a folder's path, such as "../common"`)
		} else if len(p.Libraries) == mostLibraries {
			return diag.Errorf(at, "extends %q, which leads in a circle", own.Extends)
		}
		p.Libraries = append(p.Libraries, dir)
	}
}

// refuseHiding refuses a module or a configuration that takes the place of a library's unasked.
// A likeness of names, which any release of the library can bring about, would otherwise take a check away.
func (p *Project) refuseHiding() error {
	for i, dir := range p.folders()[:len(p.Libraries)] {
		var own Settings
		entries, err := source.ReadDir(dir)
		if err := errors.Join(err, ReadTOML(filepath.Join(dir, FileName), &own)); err != nil {
			return err
		}
		below := &Project{Dir: p.Libraries[i], Libraries: p.Libraries[i+1:]}
		for _, entry := range entries {
			name := entry.Name()
			if ext := filepath.Ext(name); ext != ".tla" && ext != ".cfg" || name[0] == '.' || slices.Contains(own.Replaces, name) {
				continue
			} else if _, absent := source.Stat(below.Path(name)); absent == nil {
				return diag.Errorf(diag.Pos{File: filepath.Join(dir, name)}, "this would hide %s", below.Path(name)).
					Notef(diag.Pos{}, "rename it; or, to use it in that one's place, add %q to `replaces` at the top of %s", name, FileName)
			}
		}
	}
	return nil
}

// folders lists where the design's files are, the nearest first.
func (p *Project) folders() []string { return append([]string{p.Dir}, p.Libraries...) }

// Path finds the design's file of this name, for package source to read. One that is nowhere would be in the design's own folder.
func (p *Project) Path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	for _, path := range p.Everywhere(name) {
		if _, err := source.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return path
		}
	}
	return filepath.Join(p.Dir, name)
}

// Files reads the design's files that have one of these extensions. Hidden ones, such as an editor's locks, are none of its own.
func (p *Project) Files(extensions ...string) (map[string][]byte, error) {
	return p.filesWhere(func(name string) bool { return slices.Contains(extensions, filepath.Ext(name)) })
}

func (p *Project) filesWhere(wanted func(name string) bool) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, dir := range p.folders() {
		entries, err := source.ReadDir(dir)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			name := entry.Name()
			if _, hidden := files[name]; hidden || entry.IsDir() || name[0] == '.' || !wanted(name) {
				continue
			} else if files[name], err = source.ReadFile(filepath.Join(dir, name)); err != nil {
				return nil, err
			}
		}
	}
	return files, nil
}

// Source says how to lower a module, which may use the design's, under a configuration or none. lib has more folders of modules.
func (p *Project) Source(module, config string, lib []string) lower.Options {
	o := lower.Options{Module: module, Config: config, Lib: slices.Concat(lib, p.folders()), ModelValues: p.ModelValues, Scope: p.scope, ScopeLib: p.scopeLib}
	o.Levelled = p.Sample.Trial != ""
	if strings.HasPrefix(filepath.Base(p.Module), p.Sample.Scope+lower.ScopeMark) { // the design is the library itself
		o.Scope = p.Sample.Scope
	}
	if slices.Contains(p.Libraries, filepath.Dir(module)) {
		o.Home = p.Dir
	}
	if p.Sample.Trial != "" && module == p.Path(p.Sample.Trial) {
		o.Adapt = guardTrial
	} else if p.Sample.Scope != "" {
		o.Adapt = narrowReads
	}
	return o
}

// Sampled is the design with its library's sample, if that has one, in place of its own machine.
func (p *Project) Sampled() *Project {
	sampled := *p
	sampled.scope = p.Sample.Scope
	sampled.Constants = maps.Clone(p.Constants)
	maps.DeleteFunc(sampled.Constants, func(name, _ string) bool { return p.MachineConstants()[name] != "" })
	return &sampled
}

// SampledLike is Sampled, with the sample of another design's library.
func (p *Project) SampledLike(other *Project) *Project {
	sampled := p.Sampled()
	sampled.scopeLib = other.folders()
	return sampled
}

// MachineConstants are those that the design's own machine has, and its library's sample lacks.
func (p *Project) MachineConstants() map[string]string {
	own := maps.Clone(p.Constants)
	maps.DeleteFunc(own, func(name, _ string) bool { return p.Sample.Hooks == nil || !strings.Contains(name, lower.InstanceMark) })
	return own
}

// Everywhere gives the paths that a file of this name has in the design's folder and in each library's, the nearest first.
func (p *Project) Everywhere(name string) (paths []string) {
	for _, dir := range p.folders() {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
}

// Copy writes the design at from to a folder as one that extends no library: it has all that it inherited.
// It replaces no file.
func Copy(from, to string) error {
	p := &Project{Dir: from}
	if err := p.findLibraries(); err != nil {
		return err
	}
	files, err := p.filesWhere(func(string) bool { return true })
	if err != nil {
		return err
	}
	for name := range files {
		if filepath.Ext(name) != ".toml" || len(p.Libraries) == 0 {
			continue
		} else if files[name], err = p.mergedText(name); err != nil {
			return err
		}
	}
	return create(to, files)
}

// CopyOwn is like Copy, but the copy inherits what the design does.
func CopyOwn(from, to string) error {
	files, err := (&Project{Dir: from}).filesWhere(func(string) bool { return true })
	if err != nil {
		return err
	}
	return create(to, files)
}

func create(dir string, files map[string][]byte) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	for name, content := range files {
		f, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return err
		}
		_, err = f.Write(content)
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return nil
}

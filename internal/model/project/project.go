// Package project finds a design's files and reads its instep.toml.
package project

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"instep/internal/engine/process/tomlfile"
	"instep/internal/front/diag"
	"instep/internal/front/lower"
	"instep/internal/front/source"
	"instep/internal/model/plain"
)

// FileName is the name of the settings file beside a design.
const FileName = "instep.toml"

// Project is a design's root module and its settings.
type Project struct {
	Dir    string // the design's own folder
	Module string // the root module's file
	// Libraries has the folders that it inherits from, the nearest first.
	Libraries []string
	Settings

	scope    string   // of the modules that stand in for its own
	scopeLib []string // where that scope's modules are, if they are another design's
}

// Production says how to lower the design as it is compiled and replayed.
func (p *Project) Production(lib []string) lower.Options {
	o := p.Unguarded(lib)
	compile := o.Adapt
	o.Adapt = func(d *lower.Loaded) error {
		p.guardNodes(d)
		return compile(d)
	}
	return o
}

// Unguarded is Production without the tests that a library has added to its machine. No model has those.
func (p *Project) Unguarded(lib []string) lower.Options {
	o := p.Source(p.Module, "", lib)
	o.Constants, o.Bindings = map[string]string{}, map[string]lower.Binding{}
	o.Contain = true
	adapted := p.Plain()
	o.Never = slices.DeleteFunc(slices.Clone(p.Never), func(name string) bool { return slices.Contains(adapted.Never, name) })
	o.Adapt = func(d *lower.Loaded) error {
		if err := p.containAccesses(d); err != nil {
			return err
		}
		return plain.Compile(d, adapted)
	}
	maps.Copy(o.Constants, p.Constants)
	for name, r := range p.Resources {
		o.Bindings[name] = lower.Binding{Resource: r.Kind != "" && r.Kind != Private, Ticks: r.Kind == Ticker, Read: r.Read, Type: r.Type}
	}
	for name, text := range p.Initial {
		binding := o.Bindings[name]
		binding.Initial = text
		o.Bindings[name] = binding
	}
	return o
}

// Deployed says how to lower the model of a configuration so that it has only the starts and the branches that compiled nodes have.
func (p *Project) Deployed(config string, lib []string) lower.Options {
	o := p.Source(p.Module, config, lib)
	o.Never, o.Bindings = p.Never, map[string]lower.Binding{}
	for name, text := range p.Initial {
		o.Bindings[name] = lower.Binding{Initial: text, Unbounded: true}
	}
	return o
}

// Open finds the design at path, which is a folder or a .tla file.
func Open(path string) (*Project, error) {
	info, err := source.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missing(path)
	} else if err != nil {
		return nil, err
	}
	p := &Project{Dir: path}
	if !info.IsDir() {
		p.Dir = filepath.Dir(path)
		p.Module = path
	}
	if err := p.readSettings(); err != nil {
		return nil, err
	}
	if p.Module == "" {
		err = p.FindRoot()
	}
	return p, err
}

// missing is the error for a design that is not there. The docs name the bundled ones by their paths in instep's own source.
func missing(path string) error {
	err := diag.Errorf(diag.Pos{File: path}, "there is no such folder or file")
	name := filepath.Base(path)
	if info, absent := source.Stat(source.Bundled(name)); absent == nil && info.IsDir() {
		return err.Notef(diag.Pos{}, "to get a copy of the bundled design, run: instep new %s --from %s", path, name)
	}
	return err
}

// Config is the .cfg file that goes with the root module.
func (p *Project) Config() string { return p.ConfigOf(p.Module) }

// ConfigOf is the .cfg file that goes with a module. The design may inherit either without the other.
func (p *Project) ConfigOf(module string) string {
	config := strings.TrimSuffix(module, ".tla") + ".cfg"
	if dir := filepath.Dir(module); len(p.Libraries) > 0 && (dir == filepath.Clean(p.Dir) || slices.Contains(p.Libraries, dir)) {
		return p.Path(filepath.Base(config))
	}
	return config
}

// ReadTOML fills into from a file beside a design. A file that is not there counts as empty.
func ReadTOML[T any](name string, into *T) error {
	text, err := source.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = tomlfile.Decode(name, text, into)
	if bad, ok := errors.AsType[*tomlfile.Error](err); ok {
		return diag.Errorf(diag.Pos{File: name, Line: bad.Line, Col: bad.Col}, "%s", bad.Msg)
	}
	return err
}

func (p *Project) readSettings() error {
	name := filepath.Join(p.Dir, FileName)
	if err := p.findLibraries(); err != nil {
		return err
	} else if err := p.refuseHiding(); err != nil {
		return err
	} else if err := Read(p, FileName, &p.Settings); err != nil {
		return err
	}
	for _, w := range p.Waivers {
		if strings.TrimSpace(w.Reason) == "" {
			return diag.Errorf(diag.Pos{File: name}, "the waiver %s has no reason", Quote(w.Name)).
				Notef(diag.Pos{}, "say why no check needs to cover it")
		}
	}
	for _, resource := range slices.Sorted(maps.Keys(p.Resources)) {
		if problem := p.Resources[resource].protocolProblem(); problem != "" {
			return diag.Errorf(diag.Pos{File: name}, "resource.%s: %s", resource, problem)
		}
	}
	return p.refuseOpenedPorts()
}

// FindRoot takes the module that the settings name, a library's own sample, the only module, or the only one with a .cfg file.
func (p *Project) FindRoot() error {
	if p.Root != "" {
		p.Module = p.Path(p.Root)
		return nil
	}
	if own := p.Sample.Scope + lower.ScopeMark + p.Sample.Scope + ".tla"; p.Sample.Scope != "" && len(p.Libraries) == 0 {
		p.Module = p.Path(own)
		return nil
	}
	for _, ext := range []string{".tla", ".cfg"} {
		if names, _ := fs.Glob(os.DirFS(p.Dir), "*"+ext); len(names) == 1 {
			p.Module = filepath.Join(p.Dir, strings.TrimSuffix(names[0], ext)+".tla")
			return nil
		}
	}
	if names, _ := fs.Glob(os.DirFS(p.Dir), "*.tla"); len(names) == 0 {
		return diag.Errorf(diag.Pos{File: p.Dir}, "this folder has no .tla file")
	}
	return diag.Errorf(diag.Pos{File: p.Dir}, "cannot tell which .tla file is the design").
		Notef(diag.Pos{}, "name the file, or set root in %s", FileName)
}

// Quote is text as a TOML string.
func Quote(text string) string {
	line, _ := toml.Marshal(map[string]string{"x": text})
	return strings.TrimSpace(strings.TrimPrefix(string(line), "x = "))
}

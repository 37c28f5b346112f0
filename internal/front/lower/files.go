package lower

import (
	"cmp"
	"embed"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/source"
	"instep/internal/front/std"
	"instep/internal/front/syntax"
)

// tlaModules has the modules that come with TLA+. Their built-in operators are in builtins.
//
//go:embed modules/*.tla
var tlaModules embed.FS

// StandardDir is the folder in the positions and source names of standard modules.
const StandardDir = "<standard>"

// file is a parsed module.
type file struct {
	*syntax.Module
	standard bool
}

// read returns the text of a file that the user named, or gives up.
func (l *lowerer) read(path string) []byte {
	text, err := source.ReadFile(path)
	if err != nil {
		l.unreadable(path, err)
	}
	return text
}

func (l *lowerer) unreadable(path string, err error) {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathErr.Err
	}
	l.errorf(diag.Pos{File: path}, "cannot read this file: %v", err)
	panic(giveUp{})
}

// parsed gives up if a parser returned an error.
func (l *lowerer) parsed(err error) {
	if list, ok := errors.AsType[diag.List](err); ok {
		l.errs = append(l.errs, list...)
		panic(giveUp{})
	}
}

func (l *lowerer) addSource(path string, text []byte) {
	l.design.Sources = append(l.design.Sources, ir.Source{Name: path, Text: string(text)})
}

func (l *lowerer) parseModule(path string, text []byte, standard bool) *file {
	l.addSource(path, text)
	return l.parse(path, text, standard)
}

func (l *lowerer) parse(path string, text []byte, standard bool) *file {
	m, err := syntax.ParseModule(path, text)
	l.parsed(err)
	if l.opts.Vet {
		l.vetMarks(m.Marks)
	}
	l.typeAliases = append(l.typeAliases, m.TypeAliases...)
	return &file{m, standard}
}

func (l *lowerer) readRoot() *file {
	l.rootText = l.read(l.opts.Module)
	f := l.parseModule(l.opts.Module, l.rootText, false)
	l.files[f.Name.Text] = f
	return f
}

// ScopeMark lets one flat folder hold several modules of one name: the root module in A+Root.tla takes A+Name.tla before Name.tla.
const ScopeMark = "+"

// placesOf lists the paths at which a module's file is looked for.
func (l *lowerer) placesOf(base string) (paths []string) {
	dir := cmp.Or(l.opts.Home, filepath.Dir(l.opts.Module))
	names := []string{base}
	if scope, _, isScoped := strings.Cut(filepath.Base(l.opts.Module), ScopeMark); isScoped || l.opts.Scope != "" {
		names = []string{cmp.Or(l.opts.Scope, scope) + ScopeMark + base, base}
		for _, dir := range l.opts.ScopeLib {
			paths = append(paths, filepath.Join(dir, names[0]))
		}
	}
	for _, name := range names {
		for _, dir := range append([]string{dir}, l.opts.Lib...) {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

// findFile finds a module beside the root module, in a library folder, later in the root
// module's file, or among the standard ones. No file can replace a module of TLA+ that has built-in operators.
func (l *lowerer) findFile(name syntax.Name) *file {
	if f := l.files[name.Text]; f != nil {
		return f
	}
	base := name.Text + ".tla"
	if _, err := fs.Stat(tlaModules, "modules/"+base); err != nil || builtins[name.Text] == nil {
		for _, path := range l.placesOf(base) {
			if _, err := source.Stat(path); err == nil {
				l.files[name.Text] = l.parseModule(path, l.read(path), false)
				return l.files[name.Text]
			}
		}
		if sibling := syntax.ModuleIn(l.rootText, name.Text); sibling != nil {
			l.files[name.Text] = l.parse(l.opts.Module, sibling, false)
			return l.files[name.Text]
		}
	}
	f := l.standardFile(name.Text)
	if f == nil {
		l.errorf(name.Pos, "cannot find module `%s`", name.Text).
			Notef(diag.Pos{}, "put %s beside the root module, or name its folder with --lib", base)
		panic(giveUp{})
	}
	return f
}

// standardFile returns a module of TLA+ or of instep, or nil if there is none of that name.
func (l *lowerer) standardFile(name string) *file {
	base := name + ".tla"
	path := StandardDir + "/" + base
	if f := l.files[path]; f != nil {
		return f
	}
	text, err := tlaModules.ReadFile("modules/" + base)
	if err != nil {
		text, err = std.Modules.ReadFile(base)
	}
	if err != nil {
		return nil
	}
	l.files[path] = l.parseModule(path, text, true)
	return l.files[path]
}

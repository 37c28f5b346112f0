package conform_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/compile/build"
	"instep/internal/model/project"
	"instep/internal/selftest/conform"
)

// The Go compiler is most of the cost of a design, and half of that is the cost of a package.
// So a batch's designs become one package, which is compiled without optimisation. The
// compiler and the linker are called directly, which leaves nothing in Go's build cache.

// toolchain is the compiler, the linker, and the list of the compiled packages that a batch can import.
type toolchain struct {
	compile, link, imports string
}

func newToolchain(ctx context.Context, dir string) (toolchain, error) {
	tools, err := command(ctx, "../../..", "go", "env", "GOTOOLDIR")
	if err != nil {
		return toolchain{}, err
	}
	packages, err := command(ctx, "../../..", "go", "list", "-export", "-deps", "-f", "{{if .Export}}packagefile {{.ImportPath}}={{.Export}}{{end}}",
		"./internal/selftest/conform", "./runtime/...")
	if err != nil {
		return toolchain{}, err
	}
	folder := strings.TrimSpace(string(tools))
	t := toolchain{compile: filepath.Join(folder, "compile"), link: filepath.Join(folder, "link"), imports: filepath.Join(dir, "imports")}
	return t, writeFile(t.imports, packages)
}

// batch is designs that are linked into one program.
type batch struct {
	toolchain
	dir string
	// plant, if set, changes the text of each design that is compiled, and not that of its model.
	plant func(string) string

	sources  []string // Go files
	embedded struct {
		Patterns map[string][]string
		Files    map[string]string
	}
	designs  bytes.Buffer // the items of main's map
	outcomes []conform.Outcome
}

// judge compiles and runs the designs of some seeds, and then deletes the batch's folder.
func (b *batch) judge(ctx context.Context, seeds []uint64) ([]conform.Outcome, error) {
	b.embedded.Patterns = map[string][]string{}
	b.embedded.Files = map[string]string{}
	for _, seed := range seeds {
		if err := b.add(ctx, conform.Draw(seed)); err != nil {
			return nil, err
		}
	}
	if err := b.build(ctx); err != nil {
		return nil, err
	}
	printed, err := command(ctx, b.dir, "./conform", ".")
	for lines := json.NewDecoder(bytes.NewReader(printed)); err == nil && lines.More(); {
		var o conform.Outcome
		err = lines.Decode(&o)
		b.outcomes = append(b.outcomes, o)
	}
	return b.outcomes, errors.Join(err, os.RemoveAll(b.dir))
}

// add generates a design's code, unless the tool refuses the design.
func (b *batch) add(ctx context.Context, d *conform.Design) error {
	dir := conform.Folder(b.dir, d.Seed)
	if err := writeDesign(dir, d, nil); err != nil {
		return err
	}
	if b.plant != nil {
		dir += "-planted"
		if err := writeDesign(dir, d, b.plant); err != nil {
			return err
		}
	}
	p, err := project.Open(dir)
	if err != nil {
		return err
	}
	built, err := build.Source(ctx, build.Options{Project: p, Unchecked: true, NoSplit: d.NoSplit})
	if err != nil {
		b.outcomes = append(b.outcomes, conform.Outcome{Seed: d.Seed, Refusal: err.Error()})
		return nil
	}
	prefix := fmt.Sprint("d", d.Seed, "_")
	fmt.Fprintf(&b.designs, "%d: %sDesign,\n", d.Seed, prefix)
	return b.merge(prefix, built.Generated())
}

func writeDesign(dir string, d *conform.Design, plant func(string) string) error {
	for name, text := range d.Files {
		if plant != nil {
			text = plant(text)
		}
		if err := writeFile(filepath.Join(dir, name), []byte(text)); err != nil {
			return err
		}
	}
	return nil
}

// merge moves a generated package into the batch's, with a prefix on its files and on the names that it declares.
func (b *batch) merge(prefix string, files map[string][]byte) error {
	trees := map[string]*ast.File{}
	declared := map[string]bool{}
	for name, text := range files {
		if filepath.Ext(name) != ".go" {
			continue
		}
		tree, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		trees[name] = tree
		noteDeclared(tree, declared)
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		text := files[name]
		if tree := trees[name]; tree != nil {
			text = rename(text, tree, declared, prefix)
			b.sources = append(b.sources, prefix+name)
		} else {
			b.embedded.Patterns[prefix+name] = []string{prefix + name}
			b.embedded.Files[prefix+name] = prefix + name
		}
		if err := writeFile(filepath.Join(b.dir, prefix+name), text); err != nil {
			return err
		}
	}
	return nil
}

func noteDeclared(file *ast.File, declared map[string]bool) {
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.FuncDecl:
			declared[n.Name.Name] = declared[n.Name.Name] || n.Recv == nil
		case *ast.TypeSpec:
			declared[n.Name.Name] = true
		case *ast.ValueSpec:
			for _, name := range n.Names {
				declared[name.Name] = name.Name != "_"
			}
		default:
			return true
		}
		return false
	})
}

// rename puts a prefix on every name that is spelt like a declared one, but for those of imported packages.
func rename(text []byte, file *ast.File, declared map[string]bool, prefix string) []byte {
	imported := map[string]bool{}
	for _, i := range file.Imports {
		imported[filepath.Base(strings.Trim(i.Path.Value, `"`))] = true
	}
	var offsets []int
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.SelectorExpr:
			qualifier, ok := n.X.(*ast.Ident)
			return !ok || !imported[qualifier.Name]
		case *ast.Ident:
			if n != file.Name && declared[n.Name] {
				offsets = append(offsets, int(n.Pos()-file.FileStart))
			}
		}
		return true
	})
	slices.Sort(offsets)
	out := []byte("package main")
	from := int(file.Name.End() - file.FileStart)
	for _, offset := range offsets {
		out = append(append(out, text[from:offset]...), prefix...)
		from = offset
	}
	return bytes.ReplaceAll(append(out, text[from:]...), []byte("//go:embed "), []byte("//go:embed "+prefix))
}

const mainText = `package main

import (
	"instep/internal/selftest/conform"
	"instep/runtime/node"
)

func main() {
	conform.Main(map[uint64]*node.Design{
%s})
}
`

func (b *batch) build(ctx context.Context) error {
	embedded, err := json.Marshal(b.embedded)
	err = errors.Join(err, writeFile(filepath.Join(b.dir, "embedded"), embedded), writeFile(filepath.Join(b.dir, "main.go"), fmt.Appendf(nil, mainText, &b.designs)))
	if err != nil {
		return err
	}
	flags := []string{"-N", "-l", "-dwarf=false", "-p=main", "-importcfg", b.imports, "-embedcfg=embedded", "-o=main.a", "main.go"}
	if _, err := command(ctx, b.dir, b.compile, append(flags, b.sources...)...); err != nil {
		return err
	}
	_, err = command(ctx, b.dir, b.link, "-s", "-w", "-importcfg", b.imports, "-o=conform", "main.a")
	return err
}

// command runs a program, on one core unless it is the go command.
func command(ctx context.Context, dir, name string, args ...string) ([]byte, error) {
	var said bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir = dir
	cmd.Stderr = &said
	if name != "go" {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	}
	printed, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s in %s: %w\n%.2000s\n%s", name, dir, err, &said, printed[max(0, len(printed)-1000):])
	}
	return printed, nil
}

func writeFile(name string, text []byte) error {
	return errors.Join(os.MkdirAll(filepath.Dir(name), 0o777), os.WriteFile(name, text, 0o666))
}

// Package versions keeps a cluster folder's side of an upgrade. The tool uses it on its own folder,
// and a host on that of its machine. Every change can be made again, wherever it was cut short.
//
//	bin/node, bin/design-hash, design/   the installed version
//	bin/versions/HASH/                   node, design/ and, while hosts may run beside it, schema.json
//	bin/upgrade/between                  the two versions of the upgrade that is under way
//	bin/upgrade/host-N                   the version that this host is to run, if not the installed one
//	bin/upgrade/host-N.refusal           why it went back to the version of its data
//	bin/previous                         the version that the last change of design replaced
package versions

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/runtime/schema"
)

// Program is an executable, as it travels to a machine.
type Program struct {
	Arch   string `json:"arch"`
	Binary []byte `json:"binary"` // compressed
	// Sum stands for the Binary if that has come ahead, in Pieces.
	Sum string `json:"sum,omitempty"`

	arrived io.Reader // those pieces
}

// pack compresses an executable for this machine's architecture.
func pack(binary []byte) (*Program, error) {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	_, err := w.Write(binary)
	err = errors.Join(err, w.Close())
	return &Program{Arch: runtime.GOARCH, Binary: packed.Bytes()}, err
}

// unpack gives the executable, if this machine can run it.
func (p Program) unpack() (io.Reader, error) {
	if p.Arch != runtime.GOARCH {
		return nil, fmt.Errorf("the binary is for %s, and this machine is %s", p.Arch, runtime.GOARCH)
	} else if p.arrived != nil {
		return gzip.NewReader(p.arrived)
	}
	return gzip.NewReader(bytes.NewReader(p.Binary))
}

// Bundle is one version of a design, as it travels to a machine.
type Bundle struct {
	Schema *schema.Schema `json:"schema"`
	Program
	Design map[string][]byte `json:"design"` // by file name
}

// NewBundle packs a version that was built on this machine.
func NewBundle(s *schema.Schema, binary []byte, design map[string][]byte) (*Bundle, error) {
	program, err := pack(binary)
	return &Bundle{Schema: s, Program: *program, Design: design}, err
}

// Folder is the versions in a cluster folder.
type Folder struct{ *deploy.Cluster }

func (f Folder) bin(name ...string) string {
	return filepath.Join(append([]string{f.Dir, "bin"}, name...)...)
}

func (f Folder) choiceFile(host int) string { return f.bin("upgrade", fmt.Sprint("host-", host)) }

// read gives a file's text, or "" if there is none.
func read(name string) string {
	text, _ := os.ReadFile(name)
	return string(text)
}

// write makes a file and its folders, durably.
func (f Folder) write(name string, content []byte, mode os.FileMode) error {
	return f.writeFrom(name, bytes.NewReader(content), mode)
}

func (f Folder) writeFrom(name string, content io.Reader, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	err := deploy.WriteFrom(name, content, mode)
	for dir := filepath.Dir(name); err == nil && len(dir) > len(filepath.Clean(f.Dir)); dir = filepath.Dir(dir) {
		err = deploy.SyncDir(filepath.Dir(dir))
	}
	return err
}

// Installed is the hash of the folder's design.
func (f Folder) Installed() string { return read(f.bin("design-hash")) }

// Origin is the version that the last upgrade set out from, whether it has finished or not. It is empty once that is undone.
func (f Folder) Origin() string {
	from, _ := f.UnderWay()
	return cmp.Or(from, read(f.PreviousFile()))
}

// PreviousFile has the hash of the version that the last change of design replaced.
func (f Folder) PreviousFile() string { return f.bin("previous") }

// Has reports whether the folder has all of a version.
func (f Folder) Has(hash string) bool {
	_, err := os.Stat(f.VersionBinary(hash))
	return err == nil
}

// Sources is the folder with a version's sources, or "". Release 0.2.0 kept those that it replaced in earlier/.
func (f Folder) Sources(hash string) string {
	for _, dir := range []string{f.VersionDesign(hash), filepath.Join(f.Dir, "earlier", filepath.Base(hash))} {
		if info, err := os.Stat(dir); hash != "" && err == nil && info.IsDir() {
			return dir
		}
	}
	return ""
}

// WithSources lists the versions whose sources the folder has kept.
func (f Folder) WithSources() (hashes []string) {
	designs, _ := fs.Glob(os.DirFS(f.bin("versions")), "*/design") // the pattern is valid
	for _, design := range designs {
		hashes = append(hashes, filepath.Dir(design))
	}
	return hashes
}

// KeepDesign stores a version's sources.
func (f Folder) KeepDesign(hash string, design map[string][]byte) error {
	return f.writeFiles(f.VersionDesign(hash), design)
}

// writeFiles writes many at once, so that they share flushes. A design may have over a hundred.
func (f Folder) writeFiles(dir string, files map[string][]byte) error {
	var writers errgroup.Group
	writers.SetLimit(16)
	for name, content := range files {
		writers.Go(func() error { return f.write(filepath.Join(dir, filepath.Base(name)), content, 0o600) })
	}
	return writers.Wait()
}

// ReadFiles gives the files of a design's folder, by name.
func ReadFiles(dir string) (map[string][]byte, error) {
	entries, err := os.ReadDir(dir)
	files := map[string][]byte{}
	for _, entry := range entries {
		if err == nil && entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), ".") {
			files[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
		}
	}
	return files, err
}

// Store adds a version to the folder. No host runs it yet.
func (f Folder) Store(b *Bundle) error {
	binary, err := b.unpack()
	if err != nil {
		return err
	}
	return f.Keep(b.Schema.Hash, binary, b.Design)
}

// Keep is Store for a version that is not packed.
func (f Folder) Keep(hash string, binary io.Reader, design map[string][]byte) error {
	if err := f.KeepDesign(hash, design); err != nil {
		return err
	}
	return f.writeFrom(f.VersionBinary(hash), binary, 0o700)
}

// Upgrade is a change from one stored version to another.
type Upgrade struct {
	From *schema.Schema `json:"from"`
	To   *schema.Schema `json:"to"`
	// Rolling lets hosts of the two versions run side by side. Otherwise each waits for all to have changed.
	Rolling bool `json:"rolling"`
}

// Begin notes that an upgrade is under way. Another build of the design that it set out from may take that one's place.
func (f Folder) Begin(u Upgrade) error {
	from, to := f.UnderWay()
	if same := to == u.To.Hash && f.isBuildOf(from, u.From.Hash) || from == u.To.Hash && to == u.From.Hash; from != "" && !same {
		return errors.New("an upgrade between other versions is under way")
	}
	for _, s := range []*schema.Schema{u.From, u.To} {
		if !f.Has(s.Hash) {
			return fmt.Errorf("the folder lacks version %s", s.Hash)
		}
		err := os.RemoveAll(f.VersionSchema(s.Hash))
		if u.Rolling {
			text, _ := json.Marshal(s) // its types cannot fail
			err = f.write(f.VersionSchema(s.Hash), text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return f.write(f.bin("upgrade", "between"), []byte(u.From.Hash+" "+u.To.Hash), 0o600)
}

// UnderWay gives the versions of the upgrade that has begun and not ended. They are empty if there is none.
func (f Folder) UnderWay() (from, to string) {
	from, to, _ = strings.Cut(read(f.bin("upgrade", "between")), " ")
	return from, to
}

// FormatCommand is the command of a node binary that prints the latest format of logs that it reads. Release 0.3.0 lacks it.
const FormatCommand = "format"

// FormatOf asks a node binary for that. It gives 0 if the binary cannot tell.
func FormatOf(ctx context.Context, binary string) int {
	text, _ := deploy.Program(ctx, binary, FormatCommand).Output()
	format, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return format
}

// Format is the format of logs in which a host writes if it starts now, as the version own.
// The installed version must read it, and so must both versions of an upgrade that is under way.
func (f Folder) Format(ctx context.Context, own string) int {
	from, to := f.UnderWay()
	for hash, binary := range map[string]string{from: f.VersionBinary(from), to: f.VersionBinary(to), f.Installed(): f.bin("node")} {
		if hash != "" && hash != own && FormatOf(ctx, binary) < record.Version {
			return record.LastVersion
		}
	}
	return record.Version
}

// RequireMigrations refuses a design that lacks migrations which the data has been through, unless it is the other
// version of the upgrade under way. Migrations are undone only by a reversal, and never because they have been deleted.
func (f Folder) RequireMigrations(data, design *schema.Schema) error {
	from, to := f.UnderWay()
	if !data.IsAfter(design) || data.Hash == to && f.isBuildOf(from, design.Hash) || data.Hash == from && design.Hash == to {
		return nil
	}
	if _, err := schema.RouteBetween(data, design); err != nil {
		return err
	}
	return fmt.Errorf("the data has been through migration %s, which this design lacks; keep earlier migrations in instep.toml, "+
		"or go back to the design before with instep upgrade --reverse", data.Migrations[len(design.Migrations)].Name)
}

// isBuildOf reports whether two versions have the same modules, as when a later release has compiled a design again.
func (f Folder) isBuildOf(a, b string) bool {
	first, _ := ReadFiles(f.VersionDesign(a)) // what cannot be read differs
	second, _ := ReadFiles(f.VersionDesign(b))
	return a == b || SameModules(first, second)
}

// SameModules reports whether the files of two designs have some modules, and the same ones.
func SameModules(a, b map[string][]byte) bool {
	modules := func(files map[string][]byte) map[string][]byte {
		files = maps.Clone(files)
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return filepath.Ext(name) != ".tla" })
		return files
	}
	return len(modules(a)) > 0 && maps.EqualFunc(modules(a), modules(b), bytes.Equal)
}

// MayRunBeside reports whether an upgrade has allowed hosts to run beside a version.
func (f Folder) MayRunBeside(hash string) bool {
	_, err := os.Stat(f.VersionSchema(hash))
	return err == nil
}

// Choice is the version that a host is to run from its next start.
type Choice struct {
	Host int    `json:"host"`
	Hash string `json:"hash"`
	// Refusal is why the host has made this choice itself, against the tool's.
	Refusal string `json:"refusal,omitempty"`
}

// Choose records a choice.
func (f Folder) Choose(c Choice) error {
	if !f.Has(c.Hash) {
		return fmt.Errorf("the folder lacks version %s", c.Hash)
	}
	if err := f.write(f.choiceFile(c.Host)+".refusal", []byte(c.Refusal), 0o600); err != nil {
		return err
	}
	return f.write(f.choiceFile(c.Host), []byte(c.Hash), 0o600)
}

// Chosen gives a host's choice. Its Hash is empty if the host is to run the installed version.
func (f Folder) Chosen(host int) Choice {
	return Choice{Host: host, Hash: read(f.choiceFile(host)), Refusal: read(f.choiceFile(host) + ".refusal")}
}

// Finish installs a version, which every host must be running, and ends the upgrade.
// The earlier binaries stay, since only the version that wrote an old disk can replay the end of its log.
func (f Folder) Finish(hash string) error {
	from, _ := f.UnderWay()
	if from == "" && f.Installed() == hash {
		return nil
	}
	design, err := ReadFiles(f.VersionDesign(hash))
	if err != nil {
		return err
	}
	binary, err := os.Open(f.VersionBinary(hash))
	if err != nil {
		return err
	}
	defer func() { _ = binary.Close() }()
	replaced := from
	if replaced == hash {
		replaced = ""
	}
	if err := errors.Join(f.write(f.PreviousFile(), []byte(replaced), 0o600), f.replaceDesign(design)); err != nil {
		return err
	}
	if err := f.writeFrom(f.bin("node"), binary, 0o700); err != nil {
		return err
	}
	if err := f.write(f.bin("design-hash"), []byte(hash), 0o600); err != nil {
		return err
	}
	return f.Abandon()
}

// replaceDesign works file by file, so that design/ is never missing.
func (f Folder) replaceDesign(design map[string][]byte) error {
	dir := filepath.Join(f.Dir, "design")
	if err := f.writeFiles(dir, design); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if _, wanted := design[entry.Name()]; !wanted {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

// Abandon forgets an upgrade, so that every host next starts as the installed version, and runs beside no other.
func (f Folder) Abandon() error {
	schemas, err := fs.Glob(os.DirFS(f.bin("versions")), "*/schema.json")
	for _, name := range schemas {
		err = errors.Join(err, os.Remove(f.bin("versions", name)))
	}
	return errors.Join(err, os.RemoveAll(f.bin("upgrade")), deploy.SyncDir(f.bin()))
}

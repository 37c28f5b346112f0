package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"instep/internal/build"
	"instep/internal/lower"
	"instep/internal/project"
	"instep/runtime/deploy"
)

// DesignDir holds the sources and settings of the design that the cluster runs.
func (f *Folder) DesignDir() string { return filepath.Join(f.Dir, "design") }

// hashFile holds the schema hash of bin/node. It is written last.
func (f *Folder) hashFile() string { return filepath.Join(f.Dir, "bin", "design-hash") }

// install makes a build the folder's binary and design. If it is another design
// than the data's, the cluster must be down: the old binary turns the logs into
// checkpoints, and the new one must be able to open those.
func (f *Folder) install(ctx context.Context, o Options, built *build.Result) error {
	binary, err := os.ReadFile(built.Binary)
	if err != nil {
		return err
	}
	old, _ := os.ReadFile(f.Binary())
	oldHash, _ := os.ReadFile(f.hashFile())
	same := string(oldHash) == built.Schema.Hash
	if same && bytes.Equal(old, binary) {
		return nil
	}
	if len(oldHash) > 0 && !same {
		if slices.ContainsFunc(f.allHosts(), func(host int) bool { return f.Pid(host) != 0 }) {
			return fmt.Errorf("the cluster runs another version of the design; stop it first with: instep down --dir %s", f.Dir)
		}
		o.progress("converting the data to the changed design")
		if err := f.convert(ctx, built.Binary, filepath.Join(f.Dir, "earlier", string(oldHash))); err != nil {
			return err
		}
	}
	err = os.MkdirAll(filepath.Dir(f.Binary()), 0o700)
	if err == nil {
		err = f.copyDesign(o.Build.Project, built)
	}
	if err == nil {
		err = deploy.WriteFile(f.Binary(), binary, 0o700)
	}
	if err != nil {
		return err
	}
	return deploy.WriteFile(f.hashFile(), []byte(built.Schema.Hash), 0o600)
}

// convert settles the data with the old binary and then the new. It keeps the old design, for its recordings.
func (f *Folder) convert(ctx context.Context, binary, keep string) error {
	// Data that was left by a clean stop is settled already, and needs no old binary.
	if _, missing := os.Stat(f.Binary()); missing == nil {
		if err := f.settle(ctx, f.Binary()); err != nil {
			return fmt.Errorf("the earlier design cannot read its own data: %w", err)
		}
	}
	if err := f.settle(ctx, binary); err != nil {
		return fmt.Errorf("the changed design cannot take over the data, so the cluster keeps its design: %w", err)
	}
	if _, err := os.Stat(keep); err == nil {
		return nil
	}
	return errors.Join(os.MkdirAll(filepath.Dir(keep), 0o700), os.Rename(f.DesignDir(), keep))
}

func (f *Folder) settle(ctx context.Context, binary string) error {
	var all errgroup.Group
	all.SetLimit(runtime.NumCPU())
	for host := range f.Hosts {
		if data, _ := os.ReadDir(f.DataDir(host)); len(data) == 0 {
			continue
		}
		all.Go(func() error {
			said, err := exec.CommandContext(ctx, binary, "settle", "--dir", f.Dir, "--id", strconv.Itoa(host)).CombinedOutput()
			if err != nil {
				return fmt.Errorf("host %d: %w\n%s", host, err, bytes.TrimSpace(said))
			}
			return nil
		})
	}
	return all.Wait()
}

// copyDesign writes a design folder that needs no library, with the constants that were used.
func (f *Folder) copyDesign(p *project.Project, built *build.Result) error {
	settings := p.Settings
	settings.Root, settings.Constants = filepath.Base(p.Module), maps.Clone(built.Constants)
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	files := map[string][]byte{project.FileName: text}
	for _, source := range built.Sources {
		if filepath.Dir(source.Name) != lower.StandardDir {
			files[filepath.Base(source.Name)] = []byte(source.Text)
		}
	}
	configs, _ := fs.Glob(os.DirFS(p.Dir), "*.cfg")
	for _, name := range configs {
		if files[name], err = os.ReadFile(filepath.Join(p.Dir, name)); err != nil {
			return err
		}
	}
	err = os.MkdirAll(f.DesignDir(), 0o700)
	for name, content := range files {
		err = errors.Join(err, deploy.WriteFile(filepath.Join(f.DesignDir(), name), content, 0o600))
	}
	return err
}

package cluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/versions"
	"instep/internal/model/project"
)

// Under sudo, the design and the build cache are root's, and the cluster's folder is another user's. Each side gets
// copies of what it needs from the other, so that neither opens a name that the other controls.

// buildAsOperator builds a design as whoever started the tool.
func buildAsOperator(ctx context.Context, o build.Options) (*build.Result, error) {
	if !deploy.ActsForUser() {
		return build.Binary(ctx, o)
	}
	var installed map[string][]byte
	if o.Installed != "" {
		installed, _ = versions.ReadFiles(o.Installed) // without it, the design counts as changed
	}
	return deploy.AsOperator(o.Project.Dir, func() (_ *build.Result, err error) {
		if o.Installed, err = os.MkdirTemp("", "instep-installed-"); err != nil {
			return nil, err
		}
		defer func() { _ = os.RemoveAll(o.Installed) }()
		if err := writeFiles(o.Installed, installed); err != nil {
			return nil, err
		}
		return build.Binary(ctx, o)
	})
}

// operatorsDesign is designFiles for a design that the operator has named.
func operatorsDesign(o build.Options, built *build.Result) (map[string][]byte, error) {
	return deploy.AsOperator(o.Project.Dir, func() (map[string][]byte, error) { return designFiles(o.Project, o.Lib, built) })
}

// keepForUser moves a version's sources to a copy in the cluster's folder, where its user can check the change.
func (v *version) keepForUser(dir string) (err error) {
	dir = filepath.Join(dir, "incoming", v.hash())
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700), writeFiles(dir, v.design)); err != nil {
		return err
	}
	v.Lib = nil
	v.Project, err = project.Open(dir)
	return err
}

func writeFiles(dir string, files map[string][]byte) (err error) {
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, filepath.Base(name)), content, 0o600))
	}
	return err
}

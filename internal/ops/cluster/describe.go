package cluster

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"instep/internal/checker/mixed"
	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/ops/backup"
	"instep/runtime/schema"
)

// DescribeData tells a restore what the data of the version in a host's report means. After an error, it has told nothing.
func (f *Folder) DescribeData(ctx context.Context, report *admin.Report, o *backup.Options) error {
	return f.withVersion(ctx, report, func(v *version) error { return f.describe(ctx, v, o) })
}

// withVersion reads the version in a host's report. Its sources may be gone afterwards.
func (f *Folder) withVersion(ctx context.Context, report *admin.Report, use func(*version) error) error {
	v, err := f.storedVersion(ctx, report.Design)
	if errors.Is(err, fs.ErrNotExist) { // the folder has missed an upgrade
		var dir string
		if dir, err = os.MkdirTemp("", "instep-design-"); err == nil {
			defer func() { _ = os.RemoveAll(dir) }()
			v, err = f.borrowVersion(ctx, report, dir)
		}
	}
	if err != nil {
		return err
	}
	return use(v)
}

// Tables gives the shape of each table that the cluster has or had, and the names of those that it has.
// During an upgrade, any host's version may have written rows, so all count. If no one version has all their tables, the error is Unfinished.
func (f *Folder) Tables(ctx context.Context, patience time.Duration) (shapes map[string]string, names []string, err error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	byDesign, err := f.reportsByDesign(asking)
	if err != nil {
		return nil, nil, err
	}
	shapes, names = map[string]string{}, []string{}
	most := 0
	for _, hash := range slices.Sorted(maps.Keys(byDesign)) {
		err := f.withVersion(ctx, byDesign[hash], func(v *version) error {
			under, shapesErr := f.shapesUnder(v)
			own, namesErr := addNames(v.Project, v.Lib, nil)
			maps.Copy(shapes, under)
			names, most = append(names, own...), max(most, len(own))
			return errors.Join(shapesErr, namesErr)
		})
		if err != nil {
			return nil, nil, err
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > most {
		return nil, nil, &Unfinished{"an upgrade both adds and removes tables, and must first be finished or reversed"}
	}
	return shapes, names, nil
}

func (f *Folder) describe(ctx context.Context, v *version, o *backup.Options) error {
	abilities, abilitiesErr := v.abilities()
	tables, tablesErr := f.shapesUnder(v)
	declared, declaredErr := addNames(v.Project, v.Lib, []string{})
	sessions, sessionsErr := v.levelOf(sessionEdition)
	fixes, fixesErr := v.levelOf(fixEdition)
	if err := errors.Join(abilitiesErr, tablesErr, declaredErr, sessionsErr, fixesErr); err != nil {
		return err
	}
	o.Abilities, o.Tables, o.Declared = &abilities[v.Schema.Level], tables, declared
	first := f.Status(ctx)
	o.UndatedMessages, o.InUpgrade = v.IsOnLibrary() && fixes == never, first.isInUpgrade(v, sessions)
	o.HasChanged = func(ctx context.Context) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, o.Patience)
		defer cancel()
		return deploy.AsUser(func() (bool, error) {
			s, err := f.await(ctx, func(s *Status) (bool, error) { return s.hasChangedSince(first, v) || s.isUp(), nil })
			return s.hasChangedSince(first, v), err
		})
	}
	o.HasUpgradeBegun = func(ctx context.Context) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, o.Patience)
		defer cancel()
		return deploy.AsUser(func() (bool, error) { return f.hasUpgradeBegun(ctx) })
	}
	o.KeepTables = func(shapes map[string]string) error {
		_, err := deploy.AsUser(func() (any, error) { return nil, f.noteRestoredShapes(shapes) })
		return err
	}
	return nil
}

// borrowVersion copies the sources of a host's version to a folder. Of its schema, the result has only the hash and the level.
func (f *Folder) borrowVersion(ctx context.Context, report *admin.Report, dir string) (*version, error) {
	design, err := designAt(mirror.FilesAt(ctx, f.admin, []int{report.Host}), report.Design)
	for name, text := range design {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, filepath.Base(name)), text, 0o600))
	}
	if err != nil {
		return nil, err
	}
	p, err := project.Open(dir)
	return &version{Version: mixed.Version{Project: p, Schema: &schema.Schema{Hash: report.Design, Level: report.Level}}}, err
}

// designAt reads the sources of a version in a machine's files.
func designAt(files fs.FS, hash string) (map[string][]byte, error) {
	dir := new(deploy.Cluster).VersionDesign(hash) // that path is relative
	entries, err := fs.ReadDir(files, dir)
	design := map[string][]byte{}
	for _, e := range entries {
		if err == nil && !e.IsDir() {
			design[e.Name()], err = fs.ReadFile(files, filepath.Join(dir, e.Name()))
		}
	}
	return design, err
}

// isInUpgrade reports whether some node runs another version than v, or does not use all that v knows.
// A node below the level sessions does not count: its group takes no restore until its level has risen.
func (s *Status) isInUpgrade(v *version, sessions int64) bool {
	return slices.ContainsFunc(s.Nodes, func(n Node) bool { return isAbove(n, sessions-1) && (n.Design != v.hash() || s.awaitsLevel(n)) })
}

// hasChangedSince reports whether some node runs neither v nor a version of an earlier status, or its group has lowered its level since.
// Only a node that serves shows that, since another may be catching up.
func (s *Status) hasChangedSince(earlier *Status, v *version) bool {
	return slices.ContainsFunc(s.Nodes, func(n Node) bool {
		isKnown := n.Design == "" || n.Design == v.hash() || slices.ContainsFunc(earlier.Nodes, func(e Node) bool { return e.Design == n.Design })
		level, counts := levelOf(n)
		return !isKnown || n.Serving && counts && slices.ContainsFunc(earlier.Group(n.Group), func(e Node) bool { return isAbove(e, level) })
	})
}

// ClaimsTime reports whether every host that answers takes a time with a restore's claim.
func (f *Folder) ClaimsTime(ctx context.Context) bool {
	return !slices.ContainsFunc(f.Status(ctx).reports, func(r *admin.Report) bool { return r != nil && r.Backup != nil && !r.Backup.ClaimsTime })
}

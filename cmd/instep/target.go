package main

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/ops/cluster"
	"instep/internal/ops/live"
	"instep/internal/ops/load"
)

// targetFlag says which description the clients of load, chaos and judge follow.
type targetFlag struct {
	Design string `path:"" placeholder:"DESIGN" help:"Draw requests from this design's commands or types, and take its specification. The default is the cluster's own design."`
}

// target describes the cluster in a folder.
func (t targetFlag) target(ctx context.Context, dir string) (*live.Target, error) {
	f, err := cluster.Open(dir)
	if err != nil {
		return nil, err
	}
	return deploy.AsOperator(cmp.Or(t.Design, f.Dir), func() (*live.Target, error) { return live.Open(ctx, f, t.Design) })
}

// takesLoad reports whether a cluster is to get GET and SET. That is assumed of one whose folder has no design.
func (t targetFlag) takesLoad(dir string) (bool, error) {
	f, err := cluster.Open(dir)
	if err != nil || t.Design != "" {
		return false, err
	} else if _, err := os.Stat(f.DesignDir()); err != nil {
		return true, nil
	}
	var settings project.Settings
	if err := project.ReadTOML(filepath.Join(f.DesignDir(), project.FileName), &settings); err != nil {
		return false, err
	}
	for _, r := range settings.Resources {
		// A port that declares no commands has the usual ones.
		if r.TakesCommands() && (len(r.Commands) == 0 || load.Fits(r.Commands)) {
			return true, nil
		}
	}
	return false, nil
}

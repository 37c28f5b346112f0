package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/model/project"
	"instep/internal/ops/cluster"
	"instep/internal/ops/live"
	"instep/runtime/declare"
)

// targetFlag says which description the clients of load, chaos and judge follow.
type targetFlag struct {
	Design string `placeholder:"DESIGN" help:"Draw requests from this design's commands or types, and take its specification. The default is the cluster's own design; the store has clients of its own."`
}

// target describes a cluster's design. It gives nil if the store's own clients are to be used: if the
// design has the store's commands of these syntaxes, or all of them if none is given.
func (t targetFlag) target(ctx context.Context, f *cluster.Folder, syntaxes ...string) (*live.Target, error) {
	if t.Design == "" {
		if _, err := os.Stat(f.DesignDir()); err != nil {
			return nil, nil // the store's clients need only the cluster file
		}
		var settings project.Settings
		if err := project.ReadTOML(filepath.Join(f.DesignDir(), project.FileName), &settings); err != nil {
			return nil, err
		}
		for _, r := range settings.Resources {
			if r.TakesCommands() && hasUsual(r, syntaxes) {
				return nil, nil
			}
		}
	}
	return live.Open(ctx, f, t.Design)
}

func hasUsual(r project.Resource, syntaxes []string) bool {
	for _, usual := range r.Usual().Commands {
		needed := syntaxes == nil || slices.Contains(syntaxes, usual.Syntax)
		if needed && len(r.Commands) > 0 && !slices.ContainsFunc(r.Commands, func(c declare.Command) bool { return c.Syntax == usual.Syntax }) {
			return false
		}
	}
	return true
}

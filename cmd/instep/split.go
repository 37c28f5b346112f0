package main

import (
	"context"

	"instep/internal/checker/split"
	"instep/internal/model/project"
)

type splitCmd struct {
	Design  string   `path:"" arg:"" help:"A design's folder or .tla file."`
	Config  []string `path:"" placeholder:"FILE" sep:"none" help:"Use the bounds of this .cfg file, not the design's own. May be repeated."`
	Lib     []string `path:"" placeholder:"DIR" sep:"none" help:"Also look for modules here."`
	Workers uint     `placeholder:"N" help:"Threads to explore with (default: one for each core)."`
	limitFlags
	Compare bool `help:"Compare the two models even if the design declares no split."`
}

// Run judges each split, and saves a pass for build.
func (c *splitCmd) Run(ctx context.Context, out *Output) error {
	p, err := project.Open(c.Design)
	if err != nil {
		return err
	}
	result, err := split.CheckAndStamp(ctx, p, split.Options{
		Lib: c.Lib, Configs: c.Config, Compare: c.Compare, Workers: int(c.Workers),
		Limits:   c.limits(),
		Progress: out.say,
	})
	if err != nil {
		return err
	}
	if err := out.Result(result); err != nil {
		return err
	}
	switch result.Verdict {
	case split.Refuse:
		return Violation
	case split.Incomplete:
		return Incomplete
	}
	return nil
}

package main

import (
	"fmt"
	"path/filepath"

	"instep/internal/checker/check"
	"instep/internal/checker/export"
)

type exportCmd struct {
	modelFlags
	Out string `path:"" short:"o" required:"" help:"The folder to write to." placeholder:"DIR"`
}

// exported is the result of export. Files has the module first.
type exported struct {
	Result string   `json:"result"`
	Config string   `json:"config"`
	Files  []string `json:"files"`
}

func (e exported) String() string {
	return fmt.Sprintf("wrote the model of %s to %s\nin that folder, run: java -cp tla2tools.jar tlc2.TLC %s", e.Config, e.Files[0], filepath.Base(e.Files[0]))
}

func (c *exportCmd) Run(out *Output) error {
	p, checks, err := c.plan()
	if err != nil {
		return err
	}
	d, err := check.LoadForExport(p, checks[0], c.Lib)
	if err != nil {
		return err
	}
	files, err := export.Write(d, c.Out)
	if err != nil {
		return err
	}
	return out.Result(exported{"ok", checks[0].Config, files})
}

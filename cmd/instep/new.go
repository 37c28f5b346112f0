package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"

	"instep"
)

// starter is the bundled design that a new one begins as.
const starter = "designs/tickets"

type newCommand struct {
	Dir string `arg:"" help:"The folder to make. It may exist if it is empty."`
}

func (c *newCommand) Run(_ context.Context, out *Output) error {
	if held, _ := os.ReadDir(c.Dir); len(held) > 0 {
		return fmt.Errorf("%s is not empty; a new design needs a folder of its own", c.Dir)
	}
	files, err := fs.Sub(instep.Files, starter)
	if err == nil {
		err = os.CopyFS(c.Dir, files)
	}
	if err != nil {
		return err
	}
	return out.Result(notice{"ok", fmt.Sprintf("%s has a design that hands out tickets. Check it with:\n  instep check %[1]s", c.Dir)})
}

package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"

	"instep"
)

// starter is the bundled design that a new one begins as, unless another is named.
const starter = "tickets"

type newCmd struct {
	Dir  string `path:"" arg:"" help:"The folder to make. It may exist if it is empty."`
	From string `default:"tickets" enum:"tickets,kv,lock,ledger,register,replicated,ring,echo,termination,commit,paxos" placeholder:"NAME" help:"The bundled design to copy: tickets (the default), kv, lock, ledger, register or replicated; or, in plain PlusCal, ring, echo, termination, commit or paxos."`
}

func (c *newCmd) Run(_ context.Context, out *Output) error {
	if held, _ := os.ReadDir(c.Dir); len(held) > 0 {
		return fmt.Errorf("%s is not empty; a new design needs a folder of its own", c.Dir)
	}
	if err := unpack(c.From, c.Dir); err != nil {
		return err
	}
	what := "a design that hands out tickets"
	if c.From != starter {
		what = "a copy of the design " + c.From
	}
	return out.Result(notice{"ok", fmt.Sprintf("%s has %s. Check it with:\n  instep check %[1]s", c.Dir, what)})
}

// unpack writes a bundled design to dir.
func unpack(design, dir string) error {
	files, err := fs.Sub(instep.Files, "designs/"+design)
	if err != nil {
		return err
	}
	return os.CopyFS(dir, files)
}

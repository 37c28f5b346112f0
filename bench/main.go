// Command bench compares instep's store with hand-written stores and with the I/O floor.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Run    runCmd    `cmd:"" default:"withargs" help:"Run the cases on the systems, in turn."`
		Levers leversCmd `cmd:"" help:"Switch levers at random in one running cluster, and report what each gains."`
		Serve  serveCmd  `cmd:"" help:"Run one host of a hand-written store."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	call := kong.Parse(&cli, kong.Name("bench"), kong.BindTo(ctx, (*context.Context)(nil)))
	call.FatalIfErrorf(call.Run())
}

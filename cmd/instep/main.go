// Command instep checks a design, compiles it, runs it as a cluster and checks the recording.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is the command line. Each command is a type in its own file, with
// a method Run(context.Context, *Output) error.
type commands struct {
	JSON bool `help:"Print one JSON object on standard output, and nothing else."`

	// Designs.
	Check  checkCommand  `cmd:"" help:"Model-check a design."`
	Split  splitCommand  `cmd:"" help:"Judge whether clients can tell that a design's steps are split."`
	Export exportCommand `cmd:"" help:"Write a design as plain TLA+ for TLC."`
	Build  buildCommand  `cmd:"" help:"Compile a design that has passed its checks."`

	// Clusters.

	// Testing a cluster.
	Load  loadCmd  `cmd:"" help:"Offer a load to a cluster, and check every answer."`
	Chaos chaosCmd `cmd:"" help:"Break a running cluster under load, and judge what its clients saw."`

	// Recordings.
	Verify verifyCmd `cmd:"" help:"Check a cluster's recording against its design."`
	Log    logCmd    `cmd:"" help:"Print a node's recorded events as JSON lines."`
}

func main() {
	var cli commands
	parser := kong.Must(&cli, kong.Name("instep"),
		kong.Description("Check a design, compile it, run it as a cluster, and check that each run stayed inside it."))
	call, err := parser.Parse(os.Args[1:])
	out := &Output{JSON: cli.JSON, Stdout: os.Stdout, Stderr: os.Stderr}
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		call.BindTo(ctx, (*context.Context)(nil))
		err = call.Run(out)
		stop()
	}
	os.Exit(int(out.finish(err)))
}

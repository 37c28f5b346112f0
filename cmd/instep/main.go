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

	Demo demoCmd `cmd:"" help:"Check, build, start, load, break, verify and stop the account store."`

	// Designs.
	New    newCommand    `cmd:"" help:"Start a design in a new folder."`
	Check  checkCommand  `cmd:"" help:"Model-check a design."`
	Split  splitCommand  `cmd:"" help:"Judge whether clients can tell that a design's steps are split."`
	Export exportCommand `cmd:"" help:"Write a design as plain TLA+ for TLC."`
	Build  buildCommand  `cmd:"" help:"Compile a design that has passed its checks."`

	// Clusters.
	Up      upCmd       `cmd:"" help:"Start a design as a cluster on this machine, or start whichever of its nodes are down."`
	Status  statusCmd   `cmd:"" help:"Show a cluster's nodes."`
	Down    downCmd     `cmd:"" help:"Stop a cluster's processes on this machine."`
	Call    callCommand `cmd:"" help:"Send one JSON request to a node, and print the reply."`
	Plan    planCmd     `cmd:"" help:"Make the folder of a cluster that spans machines."`
	Restart restartCmd  `cmd:"" help:"Restart a cluster's processes in turn, handing leadership over first."`
	Replace replaceCmd  `cmd:"" help:"Give a machine's share to a new one at another address, and fence the old."`
	Trust   trustCmd    `cmd:"" help:"Let unsure nodes count, in a group that cannot gather all its nodes."`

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

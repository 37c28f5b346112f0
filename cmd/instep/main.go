// Command instep checks a design, compiles it, runs it as a cluster and checks the recording.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"instep/internal/engine/process/deploy"
)

// commands is the command line. Each command is a type with
// a method Run(context.Context, *Output) error, and with a method Help in help.go.
type commands struct {
	JSON    bool             `help:"Print one JSON object on standard output, and nothing else."`
	Version kong.VersionFlag `help:"Print the version."`

	Demo demoCmd `cmd:"" help:"Check, build, start, load, break, verify and stop the account store."`

	New     newCmd     `cmd:"" group:"Designs" help:"Start a design in a new folder."`
	Check   checkCmd   `cmd:"" group:"Designs" help:"Model-check a design."`
	Propose proposeCmd `cmd:"" group:"Designs" help:"Propose the settings that make a plain PlusCal design run."`
	Split   splitCmd   `cmd:"" group:"Designs" help:"Judge whether clients can tell that a design's steps are split."`
	Mutate  mutateCmd  `cmd:"" group:"Designs" help:"Make small mistakes in a design, and list those that its checks miss."`
	Export  exportCmd  `cmd:"" group:"Designs" help:"Write a design as plain TLA+ for TLC."`
	Build   buildCmd   `cmd:"" group:"Designs" help:"Compile a design that has passed its checks."`

	Simulate simulateCmd `cmd:"" group:"Designs" help:"Run a compiled design on a simulator, with random requests and faults."`

	Up      upCmd      `cmd:"" group:"Clusters" help:"Start a design as a cluster on this machine, or start whichever of its nodes are down."`
	Status  statusCmd  `cmd:"" group:"Clusters" help:"Show a cluster's nodes."`
	Profile profileCmd `cmd:"" group:"Clusters" help:"Show where a running cluster spends its time, by line of the design."`
	Down    downCmd    `cmd:"" group:"Clusters" help:"Stop a cluster's processes on this machine."`
	Call    callCmd    `cmd:"" group:"Clusters" help:"Send one JSON request to a node, and print the reply."`
	Plan    planCmd    `cmd:"" group:"Clusters" help:"Make the folder of a cluster that spans machines."`
	Restart restartCmd `cmd:"" group:"Clusters" help:"Restart a cluster's processes in turn, handing leadership over first."`
	Set     setCmd     `cmd:"" group:"Clusters" help:"Change settings on every machine of a cluster."`
	Upgrade upgradeCmd `cmd:"" group:"Clusters" help:"Check a change of design on a model, and then make it host by host."`
	Accept  acceptCmd  `cmd:"" group:"Clusters" help:"List the edits between two versions of a design, and accept them for an upgrade."`
	Token   tokenCmd   `cmd:"" group:"Clusters" help:"Make a token with which machines may join a cluster for a time."`
	Join    joinCmd    `cmd:"" group:"Clusters" help:"Make this machine a spare of a cluster, and run it."`
	Resize  resizeCmd  `cmd:"" group:"Clusters" help:"Give spares a share of the nodes, or empty machines."`
	Replace replaceCmd `cmd:"" group:"Clusters" help:"Give a machine's share to a new one at another address, and fence the old."`
	Rotate  rotateCmd  `cmd:"" group:"Clusters" help:"Change a running cluster's password or certificates."`
	Trust   trustCmd   `cmd:"" group:"Clusters" help:"Let unsure nodes count, in a group that cannot gather all its nodes."`
	Reclaim reclaimCmd `cmd:"" group:"Clusters" help:"Start a host that is being rebuilt on the copy that its removed machine has kept."`
	Retire  retireCmd  `cmd:"" group:"Clusters" help:"Keep a stopped folder from starting again, before it is copied to another disk."`
	Adopt   adoptCmd   `cmd:"" group:"Clusters" help:"Let one copy of a retired folder start."`

	Proxy   proxyCmd   `cmd:"" group:"Data" help:"Serve a cluster as one plain Redis server, so that no client library applies a write twice."`
	Backup  backupCmd  `cmd:"" group:"Data" help:"Copy a running cluster's keys to a file."`
	Restore restoreCmd `cmd:"" group:"Data" help:"Load a backup into an empty cluster, with any number of groups."`

	Load  loadCmd  `cmd:"" group:"Testing a cluster" help:"Offer a load to a cluster, and check every answer."`
	Chaos chaosCmd `cmd:"" group:"Testing a cluster" help:"Break a running cluster under load, and judge what its clients saw."`
	Judge judgeCmd `cmd:"" group:"Testing a cluster" help:"Check exactly that a running cluster is linearizable, while someone else breaks it."`

	Verify      verifyCmd      `cmd:"" group:"Recordings" help:"Check a cluster's recording against its design."`
	Log         logCmd         `cmd:"" group:"Recordings" help:"Print a node's recorded events as JSON lines."`
	Acknowledge acknowledgeCmd `cmd:"" group:"Recordings" help:"Clear the alert for a bad event, and go on checking after it."`
	Watch       watchCmd       `cmd:"" hidden:"" help:"Check this machine's part of a running cluster."`

	CatchUp catchUpCmd `cmd:"" hidden:"" help:"Make the changes that this machine has missed."`
	Repair  repairCmd  `cmd:"" hidden:"" help:"Rebuild the nodes of a silent machine, if that is safe."`
}

func main() {
	var cli commands
	parser := kong.Must(&cli, kong.Name("instep"), kong.Description(description),
		kong.Vars{"version": release}, kong.ConfigureHelp(kong.HelpOptions{Compact: true}))
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	} else if args[0] == "help" {
		args = append(args[1:], "--help")
	}
	call, err := parser.Parse(args)
	// A command line that cannot be parsed sets no flag.
	wantsJSON := cli.JSON || err != nil && slices.Contains(args, "--json")
	out := &Output{JSON: wantsJSON, Stdout: os.Stdout, Stderr: os.Stderr}
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		call.BindTo(ctx, (*context.Context)(nil))
		if err = cmp.Or(requireSystem(runtime.GOOS, call.Selected().Name), requireText(args)); err == nil {
			err = enterFolder(call)
		}
		if err == nil {
			err = deploy.ExplainUser(call.Run(out))
		}
		stop()
	}
	exit := out.finish(err)
	if bad, ok := errors.AsType[*kong.ParseError](err); ok {
		out.Progress("Run \"%s --help\" for the usage.", cmp.Or(bad.Context.Selected(), parser.Model.Node).FullPath())
	}
	os.Exit(int(exit))
}

// requireText refuses arguments that the parser has changed: it puts U+FFFD in the place of bytes that are not UTF-8.
func requireText(args []string) error {
	if i := slices.IndexFunc(args, func(arg string) bool { return !utf8.ValidString(arg) }); i >= 0 {
		return fmt.Errorf("argument %d is not text in UTF-8", i+1)
	}
	return nil
}

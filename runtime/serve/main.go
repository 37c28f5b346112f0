// Package serve is the main function of a compiled design. It joins a host to
// the network, to its clients' protocols and to the operator.
package serve

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"instep/internal/engine/clients/quota"
	"instep/internal/engine/host"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/tune"
	"instep/runtime/node"
)

const usage = `This program is the design %[1]s, compiled by instep.

  %[2]s run --dir D --machine NAME [--found] [--absent NAME]...
        start one machine's share of the cluster in folder D, and keep it running;
        --found is for each machine's first start, when the cluster is created, and waits for its peers';
        neither a change of design nor the first password waits for a machine that is --absent
  %[2]s host --dir D --id N [--generation G] [--absent NAME]... [--route HOST=ADDR]...
        be one process of the cluster, unless it has been replaced since generation G;
        a route dials a peer at another address
  %[2]s examine --dir D --id N
        say whether a stopped process has lost data that this design would count on
  %[2]s settle --dir D --id N
        turn a stopped process's log into checkpoints of this design
  %[2]s rehearse --dir D --id N
        say whether this design could take over a stopped process's data, and write nothing

"instep up" and "instep plan" make cluster folders.
`

// options is the command line.
type options struct {
	dir, machine string
	id           int
	generation   int
	found        bool
	absent       []string
	routes       map[int]string
	host.Options
}

// Main runs the command line, and exits.
func Main(d *node.Design) {
	syscall.Umask(0o077)
	if os.Getenv("GOMAXPROCS") == "" {
		// One thread runs the nodes. A few more flush, checkpoint and collect garbage.
		runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), 3), 4))
	}
	tune.HugePages()
	if os.Getenv("GOGC") == "" {
		tune.Collector()
	}
	if code, served := serveTool(d, os.Args[1:]); served {
		os.Exit(code)
	}
	command, o, err := parse(os.Args[1:])
	if err != nil {
		fmt.Fprintf(os.Stderr, usage, d.Schema.Design, os.Args[0])
		if errors.Is(err, flag.ErrHelp) {
			return
		}
		fmt.Fprintf(os.Stderr, "\n%v\n", err)
		os.Exit(2)
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	if err := run(d, command, o, log); err != nil {
		log.Error("stopped", "reason", err)
		os.Exit(1)
	}
}

func parse(args []string) (command string, o options, err error) {
	if len(args) == 0 || args[0] == "-h" || args[0] == "--help" {
		return "", o, flag.ErrHelp
	}
	flags := flag.NewFlagSet(args[0], flag.ContinueOnError)
	flags.Usage = func() {}
	o.routes = map[int]string{}
	flags.StringVar(&o.dir, "dir", ".", "")
	flags.Func("absent", "", func(name string) error {
		o.absent = append(o.absent, name)
		return nil
	})
	command = args[0]
	switch command {
	case "run":
		flags.StringVar(&o.machine, "machine", "", "")
		flags.BoolVar(&o.found, "found", false, "")
	case "host", "examine", "settle", "rehearse":
		flags.IntVar(&o.id, "id", -1, "")
		flags.IntVar(&o.generation, "generation", 0, "")
		flags.Func("route", "", func(route string) error {
			id, addr, _ := strings.Cut(route, "=")
			peer, err := strconv.Atoi(id)
			o.routes[peer] = addr
			return err
		})
	default:
		return "", o, fmt.Errorf("unknown command %q", command)
	}
	// These are for measurements and tests: a slower disk, and a least pace.
	for name, into := range map[string]*time.Duration{"INSTEP_FLUSH_DELAY": &o.FlushDelay, "INSTEP_PACE": &o.Pace} {
		if text := os.Getenv(name); text != "" {
			if *into, err = time.ParseDuration(text); err != nil {
				return "", o, fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	err = flags.Parse(args[1:])
	if err == nil && flags.NArg() > 0 {
		err = fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	return command, o, err
}

// checkReplicas refuses a cluster that is not one of this design.
func checkReplicas(d *node.Design, m machine.Machine) error {
	if len(d.Schema.Nodes) != m.Replicas {
		return fmt.Errorf("the design has %d nodes, and the cluster's groups have %d", len(d.Schema.Nodes), m.Replicas)
	}
	return nil
}

func run(d *node.Design, command string, o options, log *slog.Logger) error {
	m, err := machine.Enter(o.dir)
	if err == nil {
		err = checkReplicas(d, m)
	}
	if err != nil {
		return err
	}
	for _, name := range o.absent {
		if len(m.HostsOf(name)) == 0 {
			return fmt.Errorf("--absent: the cluster has no machine %q", name)
		}
	}
	if command != "run" && (o.id < 0 || o.id >= len(m.Hosts)) {
		return fmt.Errorf("--id is from 0 to %d", len(m.Hosts)-1)
	}
	switch config := (host.Config{Design: d, Cluster: m.Cluster, Host: o.id, Log: log}); command {
	case "examine":
		return examine(config, m)
	case "rehearse":
		return rehearse(config)
	case "host":
		if err := becomeChosen(config, m); err != nil {
			return err
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), machine.Drain, machine.Halt)
	defer stop()
	if command == "run" {
		var args []string
		for _, name := range o.absent {
			args = append(args, "--absent", name)
		}
		return m.Supervise(ctx, o.machine, o.found, log, args...)
	}
	signals := make(chan os.Signal, 1)
	told := make(chan os.Signal, 1)
	signal.Notify(signals, machine.Drain, machine.Halt)
	signal.Notify(told, machine.Drain, machine.Halt)
	go quota.GrowDescriptors()
	s, err := newServer(d, m, o, log)
	if err != nil {
		return err
	}
	defer s.close()
	queuePrints(s.messages)
	if command == "settle" {
		if err := s.requireHome(); err != nil {
			return err
		}
		if err := s.findCompany(ctx); err != nil {
			return err
		}
		return s.settle()
	}
	s.lock.ObeyStop()
	untie, err := s.tune()
	if err != nil {
		return err
	}
	s.closers = append(s.closers, untie)
	narrow := widen(len(m.NodesOn(o.id)))
	err = s.open(ctx, o.routes)
	narrow()
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	if err == nil {
		err = s.serveUntil(signals)
	} else if errors.Is(err, errRecalled) {
		s.again, err = true, nil
	} else {
		return err
	}
	if err != nil || !s.again {
		return err
	}
	// A signal that came after the loop had ended cancels the restart too, and a later one ends the process.
	stop()
	signal.Stop(signals)
	signal.Stop(told)
	if len(told) > 0 {
		return nil
	}
	s.messages.Flush()
	untie() // or the next program would inherit the one core
	return syscall.Exec(m.Binary(), os.Args, os.Environ())
}

// serveUntil runs the open host, and stops it at a signal.
func (s *server) serveUntil(signals <-chan os.Signal) error {
	if s.pinned {
		tune.GiveWay(syscall.Gettid())
	}
	go func() {
		for signal := range signals {
			s.stop(signal == machine.Halt)
		}
	}()
	return s.serve()
}

// widen lets a recovery use a core for each node and one for the log, if there are so many, until narrow is called.
func widen(nodes int) (narrow func()) {
	usual := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(usual, min(quota.Cores(), nodes+1)))
	}
	return func() { runtime.GOMAXPROCS(usual) }
}

// tune gives the calling goroutine a core of its own if the whole cluster is on a machine with about
// one host for each core. With fewer cores the host paces itself by its wait for one, and with more
// its clients may get a thread of their own.
func (s *server) tune() (undo func(), err error) {
	c := s.config.Cluster
	id := s.config.Host
	here := c.HostsOf(c.Hosts[id].Machine)
	spare := quota.Cores() - len(here)
	// Hosts wake each other only in a cluster on one machine. Elsewhere a pinned loop would wait behind the network's threads.
	together := len(here) == len(c.Hosts)
	// With fewer groups than hosts, some hosts only follow, and leave most of their cores to the others' threads.
	isEven := c.Layout == deploy.HostLayout && c.Groups >= len(here)
	// Under a CPU quota the cores are shared with others, who would pick the same ones.
	s.pinned = together && isEven && spare >= 0 && spare <= 1 && quota.Cores() == runtime.NumCPU()
	s.mayPart = clientThread == "on" || clientThread != "off" && !s.pinned && s.config.Pace == 0 && spare > 0
	if s.pinned {
		return tune.Pin(slices.Index(here, id))
	}
	s.core = tune.NewCoreGauge()
	if spare < 0 {
		s.config.CoreWait = s.core.Wait
	}
	return s.core.Close, nil
}

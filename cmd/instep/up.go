package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/front/diag"
	"instep/internal/model/project"
	"instep/internal/ops/cluster"
)

// self is this program, even if its file has been replaced since it started.
const self = "/proc/self/exe"

// folderFlag names a cluster.
type folderFlag struct {
	Dir string `path:"" required:"" placeholder:"D" help:"The cluster's folder."`
}

// deployFlags is what the commands that put a design into a cluster folder share.
type deployFlags struct {
	folderFlag
	Lib       []string `path:"" placeholder:"DIR" sep:"none" help:"A folder to search for modules."`
	Unchecked bool     `help:"Do not require that the design's checks and splits pass."`
	NoSplit   bool     `help:"Ignore cuts, and make each durable write wait for its own flush."`
}

func (d deployFlags) options(design string, plan deploy.Plan, out *Output) (o cluster.Options, err error) {
	o = cluster.Options{Dir: d.Dir, Plan: plan, Build: build.Options{Lib: d.Lib, Unchecked: d.Unchecked, NoSplit: d.NoSplit, Progress: out.Progress}}
	o.Tool = self
	if design != "" {
		o.Build.Project, err = deploy.AsOperator(design, func() (*project.Project, error) { return project.Open(design) })
	}
	return o, err
}

type upCmd struct {
	Design string `path:"" arg:"" optional:"" help:"A design's folder or .tla file. Without it, the cluster keeps its design."`
	deployFlags
	Groups   *int          `placeholder:"N" help:"Independent copies of the design (default: 1)."`
	Replicas *int          `placeholder:"N" help:"Nodes in each group (default: the design's)."`
	Port     *int          `placeholder:"P" env:"INSTEP_PORT" help:"The first port (default: 7000, or the first free run above it)."`
	Layout   string        `placeholder:"node|host" help:"A process for each node (the default), or processes that hold one node of many groups."`
	Hosts    *int          `placeholder:"N" help:"Processes in the host layout (default: one for each core, at most one for each group, and at least the replicas)."`
	Password string        `env:"INSTEP_PASSWORD" help:"What clients must give."`
	TLS      []string      `name:"tls" placeholder:"clients,peers" help:"The streams to encrypt."`
	Retain   int64         `placeholder:"MIB" help:"How much recording each process keeps (default: 2048)."`
	Memory   int64         `placeholder:"MIB" help:"Each process's memory budget (default: its share of its cgroup's or machine's memory)."`
	Disk     int64         `placeholder:"MIB" help:"Each process's disk budget (default: its share of the free space)."`
	Check    *bool         `negatable:"" help:"Check the recording while the cluster runs (default: yes, or as the cluster has it)."`
	Copy     *bool         `negatable:"" help:"Copy each process's log to another (default: yes, or as the cluster has it)."`
	Strict   *bool         `name:"strict-writes" negatable:"" help:"Refuse writes without ids from all clients, or from none (default: from libraries that resend, or as the cluster has it)."`
	Revive   bool          `help:"Also restart failed nodes that keep nothing on disk, or have lost it."`
	Timeout  time.Duration `default:"1m" help:"How long to wait for the groups to serve."`
}

// started is the result of up.
type started struct {
	Result string `json:"result"`
	*cluster.Status
	processes int
}

func (s started) String() string {
	text := fmt.Sprintf("%d of %d groups serve: %s in %s. The first is at %s.",
		s.Serving, s.Groups, diag.Count(len(s.Nodes), "node"), diag.Count(s.processes, "process"), s.Nodes[0].Addr)
	if s.Restoring > 0 {
		text += "\nnote: " + cluster.RestoreAdvice
	}
	return text
}

func (c *upCmd) Run(ctx context.Context, out *Output) error {
	plan := deploy.Plan{Layout: deploy.Layout(c.Layout), Password: c.Password, TLS: c.TLS,
		Settings: deploy.Settings{RetainMiB: c.Retain, MemoryMiB: c.Memory, DiskMiB: c.Disk}}
	if c.Disk != 0 && c.Disk < deploy.MinDiskMiB {
		return fmt.Errorf("--disk must be at least %d", deploy.MinDiskMiB)
	}
	if c.Memory != 0 && c.Memory < deploy.MinMemoryMiB {
		return fmt.Errorf("--memory must be at least %d", deploy.MinMemoryMiB)
	}
	for _, flag := range []struct {
		name        string
		given, into *int
	}{{"groups", c.Groups, &plan.Groups}, {"replicas", c.Replicas, &plan.Replicas}, {"port", c.Port, &plan.Port}, {"hosts", c.Hosts, &plan.Hosts}} {
		if flag.given == nil {
			continue
		} else if *flag.given < 1 {
			return fmt.Errorf("--%s must be at least 1", flag.name)
		}
		*flag.into = *flag.given
	}
	if plan.Layout == "" && plan.Hosts > 0 {
		plan.Layout = deploy.HostLayout
	}
	if plan.Layout != "" && plan.Layout != deploy.HostLayout && (plan.Layout != deploy.NodeLayout || plan.Hosts > 0) {
		return errors.New("--layout is node or host, and --hosts goes with host")
	}
	plan.StrictLibraries = true // unless the cluster exists, or the flag is given
	o, err := c.options(c.Design, plan, out)
	if err != nil {
		return err
	}
	o.Timeout = c.Timeout
	o.Revive = c.Revive
	o.Check = c.Check
	o.Copy = c.Copy
	o.StrictWrites = c.Strict
	f, err := cluster.Up(ctx, o)
	if err != nil {
		return out.clusterError(err)
	}
	return out.Result(started{Result: "up", Status: f.Status(ctx), processes: len(f.Hosts)})
}

// clusterError gives the errors that are not bad input their own exit codes.
func (o *Output) clusterError(err error) error {
	if refusal, refused := errors.AsType[*build.Refusal](err); refused {
		return refuseBuild(o, refusal)
	} else if refusal, refused := errors.AsType[*cluster.Unapproved](err); refused {
		return refuseUpgrade(o, refusal)
	}
	_, unfinished := errors.AsType[*cluster.Unfinished](err)
	if _, late := errors.AsType[*cluster.NotReady](err); !late && !unfinished && !errors.Is(err, machine.ErrOutOfReach) {
		return err
	}
	return errors.Join(o.Result(notice{"incomplete", err.Error()}), Incomplete)
}

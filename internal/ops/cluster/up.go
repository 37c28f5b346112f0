package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/runtime/schema"
)

// Options says which cluster to make or bring up.
type Options struct {
	Dir string
	// Build is the design. With no Project, the folder's binary is used as it is.
	Build build.Options
	// Plan's zero fields take their defaults, or an existing cluster's values. The others must match those.
	Plan deploy.Plan
	// Tool is the program that is put into the folder to check its recording: instep itself. Without one, the folder keeps what it has.
	Tool string
	// Check and Copy, if set, switch the checker and the copying of logs on or off. A host takes that at its next start.
	Check, Copy *bool
	// Revive restarts failed nodes that have nothing durable, while others run.
	Revive bool
	// Timeout bounds the wait for the groups, after the build. 0 means a minute.
	Timeout time.Duration
}

func (o Options) progress(format string, args ...any) {
	if o.Build.Progress != nil {
		o.Build.Progress(format, args...)
	}
}

// settleGrace is how long Up waits, once every group serves, for the nodes that are not well yet.
const settleGrace = 3 * time.Second

// Up creates the cluster if the folder has none, starts whichever of its hosts
// are not running, and returns when every group serves.
func Up(ctx context.Context, o Options) (*Folder, error) {
	if len(o.Plan.Machines) > 0 {
		return nil, errors.New("a cluster with machines is not started from one place")
	}
	f, unlock, err := prepare(ctx, o)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if !f.Local() {
		return nil, fmt.Errorf("the cluster spans machines; on each, run %s run --dir %s --machine NAME", f.Binary(), f.Dir)
	}
	if err := f.stopFailed(ctx); err != nil {
		return nil, err
	}
	if err := f.refuseRevival(); err != nil && !o.Revive {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(o.Timeout, time.Minute))
	defer cancel()
	if err := f.bringUp(ctx); err != nil {
		return f, err
	}
	return f, f.startChecker(ctx)
}

// Prepare creates or updates a cluster's folder, and starts nothing.
func Prepare(ctx context.Context, o Options) (*Folder, error) {
	f, unlock, err := prepare(ctx, o)
	if err == nil {
		unlock()
	}
	return f, err
}

func (f *Folder) bringUp(ctx context.Context) error {
	started := map[int]*machine.Process{}
	var served time.Time
	_, err := f.await(ctx, func(s *Status) (bool, error) {
		// A host that was just killed may have looked alive a moment ago, so each round starts what is missing.
		waiting := false
		for host := range f.Hosts {
			p := started[host]
			if p == nil && !f.Running(host) && !f.Hosts[host].Embedded {
				var err error
				started[host], err = f.Machine.Start(host)
				if err != nil {
					return false, err
				}
				waiting = true
			} else if p != nil {
				select {
				case <-p.Exited:
					// It may have lost its lock to a process that a killed tool had just started.
					if !f.Running(host) {
						return false, p.Err
					}
					waiting = waiting || s.reports[host] == nil
				default:
					waiting = waiting || s.reports[host] == nil
				}
			}
		}
		if !waiting && s.hopeless(f.Replicas) {
			return false, &NotReady{Last: s}
		}
		if waiting || s.Serving < s.Groups {
			return false, nil
		}
		served = cmp.Or(served, time.Now())
		unready := func(n Node) bool { return !n.Well() && !n.Embedded || s.awaitsLevel(n) }
		return time.Since(served) > settleGrace || !slices.ContainsFunc(s.Nodes, unready), nil
	})
	return err
}

// prepare leaves the folder with a cluster file and the design's binary, and locked against other tools.
func prepare(ctx context.Context, o Options) (f *Folder, unlock func(), err error) {
	o.Dir, err = filepath.Abs(o.Dir)
	if err != nil {
		return nil, nil, err
	}
	if _, missing := os.Stat(filepath.Join(o.Dir, deploy.FileName)); !errors.Is(missing, fs.ErrNotExist) || o.Build.Project == nil {
		f, err = Open(o.Dir)
		if err == nil {
			err = errors.Join(f.matches(o.Plan), f.TLS.CheckCertificate())
		}
		if err != nil {
			return nil, nil, err
		}
		o.Plan.Replicas = f.Replicas
		o.Build.Installed = f.DesignDir()
	}
	built, err := compile(ctx, o)
	if err != nil {
		return nil, nil, err
	}
	var created *deploy.Cluster
	if f == nil {
		created, err = place(o, built)
		if err != nil {
			return nil, nil, err
		}
	}
	lock, err := machine.Lock(o.Dir, "tool")
	if err != nil {
		return nil, nil, err
	}
	unlock = lock.Release
	if f == nil {
		f, err = create(created)
	}
	if err == nil && o.Plan.RetainMiB > 0 && o.Plan.RetainMiB != f.RetainMiB {
		f.RetainMiB = o.Plan.RetainMiB
		err = f.Save()
	}
	if err == nil && o.Plan.DiskMiB > 0 && o.Plan.DiskMiB != f.DiskMiB {
		f.DiskMiB = o.Plan.DiskMiB
		err = f.Save()
	}
	if err == nil && o.Plan.MemoryMiB > 0 && o.Plan.MemoryMiB != f.MemoryMiB {
		f.MemoryMiB = o.Plan.MemoryMiB
		err = f.Save()
	}
	if err == nil {
		err = errors.Join(f.resolveChange(), f.setChecking(o))
	}
	if err == nil && built != nil {
		err = f.install(ctx, o, built)
	}
	if err != nil {
		unlock()
		return nil, nil, err
	}
	return f, unlock, nil
}

// matches refuses a plan that asks for another cluster than this one.
func (f *Folder) matches(p deploy.Plan) error {
	_, port, _ := deploy.SplitAddr(f.Nodes[0].Client)
	hosts := min(p.Hosts, len(f.Nodes))
	for _, setting := range []struct {
		name    string
		differs bool
		has     any
	}{
		{"groups", p.Groups != 0 && p.Groups != f.Groups, f.Groups},
		{"replicas", p.Replicas != 0 && p.Replicas != f.Replicas, f.Replicas},
		{"layout", p.Layout != "" && p.Layout != f.Layout, f.Layout},
		{"hosts", f.Local() && f.Layout == deploy.HostLayout && hosts != 0 && hosts != len(f.Hosts), len(f.Hosts)},
		{"port", f.Local() && p.Port != 0 && p.Port != port, port},
		{"password", p.Password != "" && p.Password != f.Password, "another, or none"},
		{"tls", len(p.TLS) > 0 && (slices.Contains(p.TLS, "clients") != f.TLS.Clients || slices.Contains(p.TLS, "peers") != f.TLS.Peers), "another"},
	} {
		if setting.differs {
			return fmt.Errorf("the cluster in %s was made with %s: %v, and that cannot change", f.Dir, setting.name, setting.has)
		}
	}
	for _, m := range p.Machines {
		if hosts := f.HostsOf(m.Name); m.Name == "" || len(hosts) == 0 {
			return fmt.Errorf("the cluster in %s has no machine %q, and none can be added", f.Dir, m.Name)
		} else if address, _, _ := deploy.SplitAddr(f.Hosts[hosts[0]].Peer); address != m.Address {
			return fmt.Errorf("machine %s is at %s; \"instep replace\" moves it", m.Name, address)
		} else if zone := f.Hosts[hosts[0]].Zone; m.Zone != "" && m.Zone != zone {
			return fmt.Errorf("the nodes of the cluster in %s were placed with machine %s in %s, and cannot move; zones apply to a new cluster",
				f.Dir, m.Name, cmp.Or(zone, "no zone"))
		}
	}
	return nil
}

func compile(ctx context.Context, o Options) (*build.Result, error) {
	p := o.Build.Project
	if p == nil {
		return nil, nil
	} else if o.Plan.Replicas < 0 {
		return nil, fmt.Errorf("a group cannot have %d nodes", o.Plan.Replicas)
	}
	if replicas := strconv.Itoa(o.Plan.Replicas); o.Plan.Replicas > 0 && p.Replicas != "" {
		o.Build.Constants = map[string]string{p.Replicas: replicas}
	}
	built, err := build.Binary(ctx, o.Build)
	if err == nil && o.Plan.Replicas > 0 && len(built.Schema.Nodes) != o.Plan.Replicas {
		err = fmt.Errorf("the design has %d nodes, not %d; its instep.toml says with \"replicas\" which constant sets their number",
			len(built.Schema.Nodes), o.Plan.Replicas)
	}
	return built, err
}

// place lays out a new cluster. Without a port, it takes the first free run of ports from the default on.
func place(o Options, built *build.Result) (*deploy.Cluster, error) {
	for _, pattern := range []string{"design", "bin", "logs", "host-*"} {
		if names, _ := fs.Glob(os.DirFS(o.Dir), pattern); len(names) > 0 {
			return nil, fmt.Errorf("%s has %s but no %s; a new cluster needs a folder of its own", o.Dir, names[0], deploy.FileName)
		}
	}
	p := o.Plan
	p.Groups = cmp.Or(p.Groups, 1)
	p.Replicas = len(built.Schema.Nodes)
	p.Layout = cmp.Or(p.Layout, deploy.NodeLayout)
	p.Hosts = cmp.Or(p.Hosts, max(p.Replicas, min(quota.Cores(), p.Groups)))
	for _, r := range built.Schema.Resources {
		if o.Build.Project.Listens(r.Name, r.Kind == "port") {
			p.Ports++
			p.Routed = p.Routed || o.Build.Project.Resources[r.Name].TakesCommands()
		}
	}
	for p.Port = cmp.Or(p.Port, deploy.DefaultPort); ; p.Port += 100 {
		c, err := deploy.Place(p)
		if err != nil {
			return nil, err
		}
		if err := markHosts(c, built.Schema, o.Build.Project.Embedded); err != nil {
			return nil, err
		}
		c.Dir = o.Dir
		if len(p.Machines) > 0 {
			return c, nil
		}
		err = portsFree(p.Port, c.PortCount())
		if err == nil || o.Plan.Port != 0 || p.Port > lastDefaultPort {
			return c, err
		}
	}
}

// markHosts finds the hosts that are forgetful, and those that run one of the embedded processes.
func markHosts(c *deploy.Cluster, s *schema.Schema, embedded []string) error {
	for _, n := range c.Nodes {
		role := s.Roles[s.Nodes[n.Index].Role]
		h := &c.Hosts[n.Host]
		h.Forgetful = h.Forgetful || !slices.ContainsFunc(role.Vars, func(v schema.Var) bool { return v.Durable })
		h.Embedded = slices.ContainsFunc(role.Steps, func(step schema.Step) bool { return slices.Contains(embedded, step.Process) })
		if h.Embedded && c.Layout != deploy.NodeLayout {
			return errors.New("a design with embedded processes needs the node layout")
		}
	}
	return nil
}

// refuseRevival keeps a node that has forgotten everything from joining nodes that remember it.
func (f *Folder) refuseRevival() error {
	if !slices.ContainsFunc(f.allHosts(), f.Running) {
		return nil
	}
	for _, h := range f.Hosts {
		if data, _ := os.ReadDir(f.DataDir(h.ID)); h.Forgetful && !h.Embedded && len(data) > 0 && !f.Running(h.ID) {
			return fmt.Errorf("host %d is down, and its design keeps nothing on disk, so it would come back in its initial state; "+
				"use --revive if the design allows that, or else \"instep down\" first, to start all nodes afresh", h.ID)
		}
	}
	return nil
}

const lastDefaultPort = 30000

func portsFree(first, count int) error {
	for port := first; port < first+count; port++ {
		l, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d; choose others with --port: %w", first, first+count-1, err)
		}
		_ = l.Close()
	}
	return nil
}

func create(c *deploy.Cluster) (*Folder, error) {
	if _, err := os.Stat(filepath.Join(c.Dir, deploy.FileName)); err == nil {
		return nil, fmt.Errorf("another command has just made a cluster in %s", c.Dir)
	}
	err := machine.Machine{Cluster: c}.Found("")
	if err == nil && c.TLS.Authority != "" {
		err = recertify(c)
	}
	if err == nil && c.Hosts[0].Machine != "" {
		err = addOpsFiles(c.Dir)
	}
	if err == nil {
		err = errors.Join(c.Save(), deploy.SyncDir(filepath.Dir(c.Dir)))
	}
	if err != nil {
		return nil, err
	}
	return Open(c.Dir)
}

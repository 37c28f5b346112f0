package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/trace/verify"
)

// Prepare creates or updates a cluster's folder, and starts nothing.
func Prepare(ctx context.Context, o Options) (*Folder, error) {
	f, unlock, err := prepare(ctx, o)
	if err == nil {
		unlock()
	}
	return f, err
}

// prepare leaves the folder with a cluster file and the design's binary, and locked against other tools.
func prepare(ctx context.Context, o Options) (f *Folder, unlock func(), err error) {
	o.Dir, err = deploy.Absolute(o.Dir)
	if err != nil {
		return nil, nil, err
	}
	if _, missing := os.Stat(filepath.Join(o.Dir, deploy.FileName)); !errors.Is(missing, fs.ErrNotExist) || o.Build.Project == nil {
		f, err = Open(o.Dir)
		if err == nil {
			err = errors.Join(f.matches(o.Plan), f.TLS.CheckCertificate(), f.requireOwnHosts(ctx))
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
	if err == nil {
		err = f.stopStranded(ctx)
	}
	if err == nil {
		err = f.setOptions(o)
	}
	if err == nil {
		err = errors.Join(f.resolveChange(), f.setChecking(ctx, o))
	}
	if err == nil && built != nil && !slices.ContainsFunc(f.HostIDs(), f.Running) {
		if err = f.forgetFruitless(ctx); err == nil {
			_, err = f.approveRestart(ctx, o, built)
		}
		if err == nil && !o.isApproved {
			err = f.requireEveryOp(ctx, o, built)
		}
	}
	if err == nil && built != nil {
		err = f.install(ctx, o, built)
	}
	if err == nil && built != nil && f.versions().Installed() == built.Schema.Hash {
		err = errors.Join(f.NoteDesign(built.Schema, f.HostIDs()...), f.convertEmbedded(ctx))
	}
	if err != nil {
		unlock()
		return nil, nil, err
	}
	return f, unlock, nil
}

// setOptions saves the budgets and the strictness, as far as they are given.
func (f *Folder) setOptions(o Options) error {
	p := o.Plan
	return f.edit(func(c *deploy.Cluster) error {
		if o.StrictWrites != nil {
			c.StrictWrites, c.StrictLibraries = *o.StrictWrites, false
		}
		c.RetainMiB = cmp.Or(max(p.RetainMiB, 0), c.RetainMiB)
		c.DiskMiB = cmp.Or(max(p.DiskMiB, 0), c.DiskMiB)
		c.MemoryMiB = cmp.Or(max(p.MemoryMiB, 0), c.MemoryMiB)
		return nil
	})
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
			return fmt.Errorf("the cluster in %s was made with %s: %v, and that cannot change%s", f.Dir, setting.name, setting.has, environmentHint(setting.name))
		}
	}
	for _, m := range p.Machines {
		if hosts := f.HostsOf(m.Name); m.Name == "" || len(hosts) == 0 {
			return fmt.Errorf("the cluster in %s has no machine %q, and none can be added", f.Dir, m.Name)
		} else if address, _, _ := deploy.SplitAddr(f.Hosts[hosts[0]].Peer); address != m.Address {
			return fmt.Errorf("machine %s is at %s; \"instep replace\" moves it", m.Name, address)
		} else if announced := cmp.Or(f.Hosts[hosts[0]].Announce, address); announced != cmp.Or(m.Announce, address) {
			return fmt.Errorf("machine %s announces %s, and that cannot change", m.Name, announced)
		} else if zone := f.Hosts[hosts[0]].Zone; m.Zone != "" && m.Zone != zone {
			return fmt.Errorf("the nodes of the cluster in %s were placed with machine %s in %s, and cannot move; zones apply to a new cluster",
				f.Dir, m.Name, cmp.Or(zone, "no zone"))
		}
	}
	return nil
}

// environmentHint names the variable from which a setting may have come unnoticed.
func environmentHint(setting string) string {
	variable := map[string]string{"port": "INSTEP_PORT", "password": "INSTEP_PASSWORD"}[setting]
	if os.Getenv(variable) == "" {
		return ""
	}
	return fmt.Sprintf("\n    hint: %s is set, and stands for --%s", variable, setting)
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
	built, err := buildAsOperator(ctx, o.Build)
	if err == nil && o.Plan.Replicas > 0 && len(built.Schema.Nodes) != o.Plan.Replicas {
		err = fmt.Errorf("the design has %d nodes, not %d; its instep.toml says with \"replicas\" which constant sets their number",
			len(built.Schema.Nodes), o.Plan.Replicas)
	}
	if err == nil && !o.isReversal {
		err = requireInvariants(o.Build, built)
	}
	return built, err
}

// requireInvariants refuses a design whose settings have an invariant that would stop its cluster's checker.
func requireInvariants(o build.Options, built *build.Result) error {
	if len(o.Project.Invariants) == 0 {
		return nil
	}
	design, err := deploy.AsOperator(o.Project.Dir, func() (*verify.Design, error) {
		return verify.Open(o.Project.Module, len(built.Schema.Nodes), o.Lib...)
	})
	if err != nil {
		return err
	}
	return design.RequireInvariants(built.Schema)
}

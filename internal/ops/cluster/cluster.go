// Package cluster creates cluster folders, and starts, watches, changes and stops their clusters.
//
// A folder holds cluster.toml, design/ (the sources and settings that were
// compiled), bin/node, bin/instep (the checker), a data folder for each host, copies/ of other
// hosts' logs, verdicts/, logs/ and run/.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/machine"
)

// Folder is a cluster's folder.
type Folder struct {
	machine.Machine
	admin *admin.Client
}

// Open reads the cluster in dir.
func Open(dir string) (*Folder, error) {
	m, err := machine.Open(dir)
	if err != nil {
		return nil, err
	}
	client, err := admin.NewClient(m.Cluster)
	return &Folder{Machine: m, admin: client}, err
}

// OpenCurrent is Open for a command that needs the hosts. It refuses a folder that has missed a change of their credentials.
func OpenCurrent(ctx context.Context, dir string) (*Folder, error) {
	f, err := Open(dir)
	if err != nil {
		return nil, err
	}
	if err := admin.RequireCurrent(ctx, f.Cluster); err != nil {
		return nil, err
	}
	return f, f.TryFollowMoves(ctx)
}

// Start starts one host with extra arguments, and returns once it has a Pid.
func (f *Folder) Start(host int, args ...string) error {
	p, err := f.Machine.Start(host, args...)
	for err == nil && f.Pid(host) != p.Pid {
		select {
		case <-p.Exited:
			err = p.Err
		case <-time.After(2 * time.Millisecond):
		}
	}
	return err
}

// Down stops the cluster's processes on this machine, and gives their number.
func (f *Folder) Down(ctx context.Context) (int, error) {
	var supervisors, hosts []string
	running := 0
	for _, h := range f.Hosts {
		if h.Embedded {
			continue
		}
		supervisors = append(supervisors, machine.SupervisorLock(h.Machine))
		hosts = append(hosts, machine.HostLock(h.ID))
		if f.Running(h.ID) {
			running++
		}
	}
	slices.Sort(supervisors)
	if err := f.Stop(ctx, machine.Halt, slices.Compact(supervisors)...); err != nil {
		return 0, err
	}
	if err := f.Stop(ctx, machine.Halt, hosts...); err != nil {
		return running, err
	}
	// The checkers stop last, so that they get the ends of the logs.
	var checkers []string
	for _, name := range f.Machines() {
		checkers = append(checkers, machine.CheckerLock(name))
	}
	return running, f.Stop(ctx, machine.Halt, checkers...)
}

// Remove stops the cluster and deletes its folder and its witnesses.
func (f *Folder) Remove(ctx context.Context) error {
	if _, err := f.Down(ctx); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(f.WitnessDir()), os.RemoveAll(f.Dir))
}

// Wait returns once every group serves its clients, or a restore.
func (f *Folder) Wait(ctx context.Context) error {
	_, err := f.await(ctx, func(s *Status) (bool, error) { return s.isUp(), nil })
	return err
}

// NotReady is the error of a wait that ran out of time, or that failed steps have made hopeless.
type NotReady struct {
	Last *Status
}

func (e *NotReady) Error() string {
	for _, n := range e.Last.Nodes {
		if n.failed {
			return fmt.Sprintf("the cluster is not ready: %s\n%s", e.Last.summary(), n.Problem)
		}
	}
	return fmt.Sprintf("the cluster was not ready in time: %s", e.Last.summary())
}

// await asks for the status until it is good enough.
func (f *Folder) await(ctx context.Context, done func(*Status) (bool, error)) (*Status, error) {
	for {
		began := time.Now()
		s := f.Status(context.WithoutCancel(ctx))
		if ok, err := done(s); ok || err != nil {
			return s, err
		}
		// Asking takes a share of the machine from the hosts, so it gets half of the time at most.
		if err := machine.Sleep(ctx, min(max(20*time.Millisecond, time.Since(began)), time.Second)); errors.Is(err, context.DeadlineExceeded) {
			return s, &NotReady{Last: s}
		} else if err != nil {
			return s, err
		}
	}
}

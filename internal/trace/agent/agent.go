// Package agent reaches the recording on a cluster's machines, for a check that runs on one of them or elsewhere.
// Running hosts serve their machine's files. On a stopped machine, "verify --serve" does.
package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

// Machines is the files of a cluster's machines.
type Machines struct {
	cluster *deploy.Cluster
	remote  map[string]fs.FS // by name: those that are not in the cluster's folder here
	// oldKeepers lists the machines that have copies of release 0.3.0, which could be on any.
	oldKeepers func() []string
	// served, if set, calls a machine's Serve.
	served func(ctx context.Context, machine, path string, request []byte, answer *bytes.Buffer) error
}

// Running reaches the machines whose data folders are not here through their hosts.
func Running(ctx context.Context, c *deploy.Cluster) (*Machines, error) {
	client, err := admin.NewClient(c)
	if err != nil {
		return nil, err
	}
	client.KeepConnections()
	return reach(ctx, c, func(machine string) mirror.Poster { return mirror.PosterTo(client, c.HostsOf(machine)) }), nil
}

func reach(ctx context.Context, c *deploy.Cluster, posterTo func(machine string) mirror.Poster) *Machines {
	m := &Machines{cluster: c, remote: map[string]fs.FS{}}
	isHere := map[string]bool{"": true}
	for _, h := range c.Hosts {
		_, missing := os.Stat(c.DataDir(h.ID))
		isHere[h.Machine] = isHere[h.Machine] || missing == nil
	}
	for machine, here := range isHere {
		if !here {
			// A follower that is interrupted still reads, to judge the logs' ends.
			m.remote[machine] = mirror.RemoteFiles(context.WithoutCancel(ctx), sparing(posterTo(machine)))
		}
	}
	m.oldKeepers = sync.OnceValue(func() (keepers []string) {
		var mu sync.Mutex
		m.each(func(machine string) {
			if mirror.HasOldCopies(m.remote[machine]) {
				mu.Lock()
				defer mu.Unlock()
				keepers = append(keepers, machine)
			}
		})
		return keepers
	})
	return m
}

// each calls visit for all the remote machines at once.
func (m *Machines) each(visit func(machine string)) {
	var calls sync.WaitGroup
	for machine := range m.remote {
		calls.Go(func() { visit(machine) })
	}
	calls.Wait()
}

// restTime is how long a machine is not called after it has failed to answer, since each such call may take seconds.
const restTime = 10 * time.Second

// sparing tries a call twice, and then lets the machine rest.
func sparing(post mirror.Poster) mirror.Poster {
	var mu sync.Mutex
	var failure error
	var failedAt time.Time
	return func(ctx context.Context, request json.RawMessage, answer *bytes.Buffer) error {
		mu.Lock()
		err := failure
		isResting := time.Since(failedAt) < restTime
		mu.Unlock()
		if isResting {
			return err
		}
		for range 2 {
			answer.Reset()
			if err = post(ctx, request, answer); err == nil {
				return nil
			}
		}
		mu.Lock()
		defer mu.Unlock()
		failure = err
		failedAt = time.Now()
		return err
	}
}

// AreHere reports whether all the machines' files are in the cluster's folder here.
func (m *Machines) AreHere() bool { return len(m.remote) == 0 }

// Recording is a share's, from its hosts' folders and from the copies that any machine has.
func (m *Machines) Recording(share verdict.Share) verify.Recording {
	keepers := []string{""}
	for _, machine := range slices.Concat(share.Checkers, m.oldKeepers()) {
		if m.remote[machine] != nil && !slices.Contains(keepers, machine) {
			keepers = append(keepers, machine)
		}
	}
	return verify.OfMachines(m.cluster, share.ID, keepers, func(machine string) fs.FS {
		if files := m.remote[machine]; files != nil {
			return files
		}
		return mirror.Files(m.cluster)
	})
}

// Served reaches the machines whose data folders are not here through Serve, on a port.
// The error says that one of them refuses. One that does not answer has no files.
func Served(ctx context.Context, c *deploy.Cluster, port int) (*Machines, error) {
	call, err := newCaller(c, port)
	if err != nil {
		return nil, err
	}
	m := reach(ctx, c, func(machine string) mirror.Poster {
		return func(ctx context.Context, request json.RawMessage, answer *bytes.Buffer) error {
			return call(ctx, machine, mirror.FilesPath, request, answer)
		}
	})
	m.served = call
	var mu sync.Mutex
	m.each(func(machine string) {
		if _, failed := fs.Stat(m.remote[machine], "."); errors.Is(failed, errRefused) {
			mu.Lock()
			defer mu.Unlock()
			err = fmt.Errorf("machine %s: %w", machine, errRefused)
		}
	})
	return m, err
}

// Reports gives those on a share that its checkers' machines have, if they are reached through Serve.
func (m *Machines) Reports(ctx context.Context, share verdict.Share) (reports []*verdict.Report) {
	if m.served == nil {
		return nil
	}
	for _, machine := range share.Checkers {
		var answer bytes.Buffer
		var report *verdict.Report
		err := m.served(ctx, machine, fmt.Sprint(reportPath, share.ID), nil, &answer)
		if err == nil && json.Unmarshal(answer.Bytes(), &report) == nil && report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

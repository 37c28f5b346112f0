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
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/feed"
)

// Machines is the files of a cluster's machines.
type Machines struct {
	// Client calls the machines' hosts, or their Serve.
	Client  *admin.Client
	cluster *deploy.Cluster
	local   fs.FS
	remote  map[string]fs.FS // by name: those that are not in the cluster's folder here
	// oldKeepers lists the machines that have copies of release 0.3.0, which could be on any.
	oldKeepers func() []string
}

// Running reaches the machines whose data folders are not here through their hosts.
func Running(ctx context.Context, c *deploy.Cluster) (*Machines, error) {
	client, err := admin.NewClient(c)
	if err != nil {
		return nil, err
	}
	client.KeepConnections()
	m := &Machines{Client: client, cluster: c, local: localFiles(c), remote: map[string]fs.FS{}}
	isHere := map[string]bool{"": true}
	for _, h := range c.Hosts {
		_, missing := os.Stat(c.DataDir(h.ID))
		isHere[h.Machine] = isHere[h.Machine] || missing == nil
	}
	for machine, here := range isHere {
		if !here {
			// A follower that is interrupted still reads, to judge the logs' ends.
			post := sparing(mirror.PosterTo(client, c.HostsOf(machine)))
			m.remote[machine] = mirror.RemoteFiles(context.WithoutCancel(ctx), post)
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
	return m, nil
}

// localFiles gives those of the cluster's folder here. All copies of a folder find the same witnesses in a machine's
// memory, but those say something only of the one in which their hosts have run last.
func localFiles(c *deploy.Cluster) fs.FS {
	return mirror.UnwitnessedFiles(c, slices.DeleteFunc(c.HostIDs(), func(id int) bool {
		host := freshness.Host{Machine: machine.Machine{Cluster: c}, ID: id}
		away := host.RequireHome()
		owns, _ := host.OwnsWitness() // a mark that cannot be read shows no other owner
		return owns && !errors.Is(away, freshness.ErrCopy) && !errors.Is(away, freshness.ErrRetired)
	}))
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
func (m *Machines) Recording(share verdict.Share) feed.Recording {
	keepers := []string{""}
	for _, machine := range slices.Concat(share.Checkers, m.oldKeepers()) {
		if m.remote[machine] != nil && !slices.Contains(keepers, machine) {
			keepers = append(keepers, machine)
		}
	}
	return feed.OfMachines(m.cluster, share.ID, keepers, func(machine string) fs.FS {
		if files := m.remote[machine]; files != nil {
			return files
		}
		return m.local
	})
}

// Served reaches the machines whose data folders are not here through Serve, on a port.
// The error says that one of them refuses. One that does not answer has no files.
func Served(ctx context.Context, c *deploy.Cluster, port int) (m *Machines, err error) {
	served := *c
	served.Hosts = slices.Clone(c.Hosts)
	for id, h := range c.Hosts {
		if served.Hosts[id].Admin, err = addressOf(c, h.Machine, port); err != nil {
			return nil, err
		}
	}
	if m, err = Running(ctx, &served); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	m.each(func(machine string) {
		_, failed := fs.Stat(m.remote[machine], ".")
		if refusal, ok := errors.AsType[*admin.Refusal](failed); ok && refusal.Status != http.StatusConflict {
			mu.Lock()
			defer mu.Unlock()
			err = fmt.Errorf("machine %s: %w", machine, errRefused)
		}
	})
	return m, err
}

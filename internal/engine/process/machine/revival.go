package machine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/runtime/schema"
)

// A Forgetful host starts in its initial state. That is a state of the design only if no running node remembers
// an earlier life of it. Each host knows whom it has been connected to since it started, so no clock is needed.

// revivalEvery is how often the peers of a host that waits are asked.
const revivalEvery = time.Second

func exists(name string) bool {
	_, err := os.Stat(name)
	return err == nil
}

// awaitForgotten returns once a host may start. It reports false if ctx ends first.
func (m Machine) awaitForgotten(ctx context.Context, host int, log *slog.Logger) bool {
	for said := false; ; said = true {
		err := m.RequireForgotten(ctx, host)
		if err == nil {
			break
		} else if !said {
			file, _ := m.ConsentToRevival(host)
			log.Error("not starting a host whose design keeps nothing on disk; stop the other machines too, or create the file if the design allows that",
				"host", host, "reason", err, "file", file)
		}
		if Sleep(ctx, revivalEvery) != nil {
			break
		}
	}
	return ctx.Err() == nil
}

// ConsentToRevival is ConsentToStart for the error of RequireForgotten.
func (m Machine) ConsentToRevival(host int) (file string, isGiven bool) {
	return m.ConsentToStart(host, "revival")
}

// RequireForgotten names a peer that remembers a Forgetful host, or may. A Ticket or a consent makes it pass.
func (m Machine) RequireForgotten(ctx context.Context, host int) error {
	if _, isGiven := m.ConsentToRevival(host); !m.Forgetful(host) || exists(m.Ticket(host)) || isGiven || m.IsLossAccepted(host) {
		return nil
	}
	m, err := Open(m.Dir) // a peer may have moved
	if err != nil {
		return err
	}
	client, err := admin.NewClient(m.Cluster)
	if err != nil {
		return err
	}
	hasRun := m.HasRun(host)
	obstacles := admin.Each(m.Peers(host), func(peer int) error {
		if m.Hosts[peer].Machine == "" && !m.Running(peer) {
			return nil
		}
		report, err := client.Status(ctx, peer)
		switch {
		case err == nil && report.Met[host] == m.Hosts[host].Generation:
			return fmt.Errorf("host %d has run beside it, and still runs", peer)
		case !hasRun || errors.Is(err, syscall.ECONNREFUSED):
			return nil
		case err != nil:
			return fmt.Errorf("host %d may still run: %w", peer, err)
		case report.State == admin.Hung || report.State == admin.Stopping:
			return fmt.Errorf("host %d is %s", peer, report.State)
		}
		return nil
	})
	if len(obstacles) == 0 {
		return nil
	}
	return obstacles[slices.Min(slices.Collect(maps.Keys(obstacles)))]
}

// Company asks which lives the other nodes of a starting host's groups are in. By that a check tells a revival from
// a new run of the design. Nobody is asked if the design keeps anything on disk.
func (m Machine) Company(ctx context.Context, design *schema.Schema, host int) (record.Company, error) {
	for index := range design.Nodes {
		if !Forgets(design, index) {
			return nil, nil
		}
	}
	client, err := admin.NewClient(m.Cluster)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	company := record.Company{}
	admin.Each(m.Peers(host), func(peer int) error {
		lives := m.livesOn(ctx, client, peer)
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(company, lives)
		return nil
	})
	maps.DeleteFunc(company, func(id int, _ uint64) bool {
		return !slices.ContainsFunc(m.Group(m.Nodes[id].Group), func(n deploy.Node) bool { return n.Host == host })
	})
	return company, nil
}

// livesOn is the Company of one host's nodes.
func (m Machine) livesOn(ctx context.Context, client *admin.Client, host int) record.Company {
	lives := record.Company{}
	isDown := m.Hosts[host].Machine == "" && !m.Running(host)
	report := &admin.Report{}
	if !isDown {
		answer, err := client.Status(ctx, host)
		if err == nil {
			report = answer
		}
		isDown = errors.Is(err, syscall.ECONNREFUSED) || report.State == admin.Starting || report.State == admin.Waiting
	}
	for _, n := range m.NodesOn(host) {
		at := slices.IndexFunc(report.Nodes, func(r admin.NodeReport) bool { return r.ID == n.ID && r.Nonce != 0 })
		if at >= 0 {
			lives[n.ID] = report.Nodes[at].Nonce
		} else if isDown {
			lives[n.ID] = 0
		}
	}
	return lives
}

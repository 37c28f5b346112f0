package admin

import (
	"context"
	"errors"
	"sync"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

// The paths for the checkers' reports. Any host answers for its machine.
const (
	ReportPath    = "/v1/report"
	ReportsPath   = "/v1/reports"
	DeletionsPath = "/v1/deletions"
)

// ReportsQuery asks a machine for its reports.
type ReportsQuery struct {
	// Share, unless negative, asks for that share's alone, and with its Marks.
	Share int `json:"share"`
	// Detail asks for each report's Detail.
	Detail bool `json:"detail"`
}

// Answer gives the reports that the query asks for, of those in a machine's folder.
func (q ReportsQuery) Answer(c *deploy.Cluster) (reports []*verdict.Report) {
	for _, r := range verdict.LoadAll(c) {
		if q.Share < 0 {
			r.Marks = nil
		}
		if !q.Detail {
			r.Detail = nil
		}
		if q.Share < 0 || r.Share == q.Share {
			reports = append(reports, r)
		}
	}
	return reports
}

// Publish gives a machine a checker's report, and reports whether it kept that in place of its last.
func (c *Client) Publish(ctx context.Context, machine string, r *verdict.Report) (kept bool, err error) {
	err = c.callMachine(ctx, machine, ReportPath, r, &kept)
	return kept, err
}

// Reports gathers the reports of those of some machines that answer.
func (c *Client) Reports(ctx context.Context, machines []string, query ReportsQuery) []*verdict.Report {
	return gatherLists[*verdict.Report](ctx, c, machines, ReportsPath, query)
}

// gatherLists joins the lists with which some machines answer a query.
func gatherLists[T any](ctx context.Context, c *Client, machines []string, path string, query any) (all []T) {
	var mu sync.Mutex
	indices := make([]int, len(machines))
	for i := range indices {
		indices[i] = i
	}
	Each(indices, func(i int) error {
		var list []T
		err := c.callMachine(ctx, machines[i], path, query, &list)
		mu.Lock()
		defer mu.Unlock()
		all = append(all, list...)
		return err
	})
	return all
}

// callMachine calls a machine's hosts in turn, until one answers or the time is up.
func (c *Client) callMachine(ctx context.Context, machine, path string, in, out any) error {
	ctx, cancel := withAskTimeout(ctx)
	defer cancel()
	err := errors.New("the cluster has no such machine")
	for _, host := range c.cluster.HostsOf(machine) {
		err = c.call(ctx, host, path, in, out)
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

// Verdicts gives the best report on each of the cluster's shares, from this folder and from all machines, with its Holes.
// It has nil for a share without one.
func (c *Client) Verdicts(ctx context.Context) []*verdict.Report {
	var machines []string
	if !c.cluster.Local() {
		machines = c.cluster.Machines()
	}
	reports := make(chan []*verdict.Report)
	go func() { reports <- c.Reports(ctx, machines, ReportsQuery{Share: -1, Detail: true}) }()
	deletions := gatherLists[verdict.Deletion](ctx, c, machines, DeletionsPath, struct{}{})
	for host := range c.cluster.Hosts {
		deletions = append(deletions, verdict.Deletions(c.cluster, host)...)
	}
	shares := verdict.Shares(c.cluster)
	return verdict.WithHoles(shares, verdict.Latest(shares, append(<-reports, verdict.LoadAll(c.cluster)...)), deletions)
}

package cluster

import (
	"context"
	"slices"

	"instep/internal/engine/process/admin"
)

// AnyReport waits until some host runs steps, and gives its report.
func (f *Folder) AnyReport(ctx context.Context) (report *admin.Report, err error) {
	_, err = f.await(ctx, func(s *Status) (bool, error) {
		if i := slices.IndexFunc(s.reports, func(r *admin.Report) bool { return r != nil }); i >= 0 {
			report = s.reports[i]
		}
		return report != nil, nil
	})
	return report, err
}

// reportsByDesign waits until some host runs steps, and gives a report of each version that runs.
func (f *Folder) reportsByDesign(ctx context.Context) (map[string]*admin.Report, error) {
	byDesign := map[string]*admin.Report{}
	_, err := f.await(ctx, func(s *Status) (bool, error) {
		for _, report := range s.reports {
			if report != nil {
				byDesign[report.Design] = report
			}
		}
		return len(byDesign) > 0, nil
	})
	return byDesign, err
}

// Migrations names the migrations that have rewritten the data of the hosts which answer. It gives nil if that is not known.
// If the hosts differ in them, the error is Unfinished.
func (f *Folder) Migrations(ctx context.Context) (names []string, err error) {
	byDesign, err := f.reportsByDesign(ctx)
	for _, report := range byDesign {
		has, err := f.admin.Versions(ctx, report.Host)
		own := has.Migrations
		if own == nil { // the host is of an earlier release, or has just gone
			stored, unknown := f.storedVersion(ctx, report.Design)
			if unknown != nil && err != nil {
				return nil, &Unfinished{err.Error()}
			} else if unknown != nil {
				continue
			}
			own = stored.Schema.Rewritings()
		}
		if names != nil && !slices.Equal(names, own) {
			return nil, &Unfinished{"an upgrade is migrating the cluster's data, and must first be finished or reversed"}
		}
		names = own
	}
	return names, err
}

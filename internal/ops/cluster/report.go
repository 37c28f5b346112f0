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

package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A migration's rules work on a node's variables, and a file has only keys and values. So a file
// names the migrations that its data has been through, and goes only into a design with just those.

// requireMigrations refuses a file whose data is not known to be of a design with these migrations.
// An import need not name any, and a backup of an early release does not. For those, the operator may have stated them.
func (h header) requireMigrations(design, stated []string) error {
	had := h.Migrations
	if had == nil {
		had = stated
	}
	switch {
	case stated != nil && !slices.Equal(had, stated):
		return fmt.Errorf("the file names other migrations than --migrations does: %s, in place of %s", listed(had), listed(stated))
	case had == nil && len(design) > 0:
		return fmt.Errorf("the file does not say which migrations its data has been through, and this design's data has had %s\n"+
			"    hint: if the file's has had just the same, add --migrations=%s; "+
			"if not, restore it into a cluster of the design that it was taken from, and then run instep upgrade", listed(design), strings.Join(design, ","))
	case had != nil && design != nil && !slices.Equal(had, design):
		return fmt.Errorf("the file's data has been through other migrations than this design's data: %s, in place of %s\n"+
			"    hint: restore it into a cluster of the design that it was taken from, and then run instep upgrade", listed(had), listed(design))
	}
	return nil
}

func listed(migrations []string) string {
	if len(migrations) == 0 {
		return "none"
	}
	return strings.Join(migrations, " and ")
}

// requireUnchanged fails if the cluster's data has been migrated since it had some migrations.
func (o *Options) requireUnchanged(ctx context.Context, before []string) error {
	now, err := o.Migrations(ctx)
	if err == nil && before != nil && !slices.Equal(now, before) {
		return upgradeError("an upgrade has migrated the cluster's data meanwhile")
	}
	return err
}

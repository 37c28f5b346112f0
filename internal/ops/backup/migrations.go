package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A migration's rules work on a node's variables, and a file has only keys and values. So a file
// names the migrations that its data has been through, and goes only into a design with just those.

// requireMigrations refuses a file whose data is not of a design with these migrations.
// An import names none, and nor does a backup of an earlier release. Those are taken as they are.
func (h header) requireMigrations(design []string, say func(string, ...any)) error {
	switch {
	case design == nil:
	case h.Migrations == nil && len(design) > 0:
		say("note: the file does not say which migrations its data has had, so it is taken to have had the design's: %s", listed(design))
	case h.Migrations != nil && !slices.Equal(h.Migrations, design):
		return fmt.Errorf("the file's data has been through other migrations than this design's data: %s, in place of %s\n"+
			"    hint: restore it into a cluster of the design that it was taken from, and then run instep upgrade", listed(h.Migrations), listed(design))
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
		return fmt.Errorf("an upgrade has migrated the cluster's data meanwhile: %w", ErrUnavailable)
	}
	return err
}

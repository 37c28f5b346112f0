package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/internal/front/diag"
)

// releasedShapes are those of the store's and the bank's tables in release 0.5.0, whose files give none.
var releasedShapes = map[string]string{
	"q": `(STRING \X Int) -> Seq(STRING)`,
	"a": `STRING -> [balance: Int, credit: Int, held: Int]`,
	"h": `(STRING \X STRING) -> [amount: Int, to: STRING]`,
}

// IsDisposable reports whether a table is that of the store's vouchers, which a store without it does not miss.
func IsDisposable(table, shape string) bool {
	return table == "v" && shape == `(STRING \X STRING) -> [run: Int, sent: Seq(STRING)]`
}

// completeShapes adds those that the file does not give. If the operator has stated none, it is taken for a stock design's.
func (r *reader) completeShapes(stated map[string]string) {
	shapes := maps.Clone(releasedShapes)
	if len(stated) > 0 || r.Tables != nil {
		shapes = map[string]string{}
	}
	maps.Copy(shapes, stated)
	maps.Copy(shapes, r.Tables)
	r.isGuessed, r.Tables = r.Tables == nil && len(stated) == 0, shapes
}

// upgradeError is a kind of ErrUnavailable, with an upgrade for its reason.
type upgradeError string

func (e upgradeError) Error() string { return string(e) }

func (upgradeError) Unwrap() error { return ErrUnavailable }

func (r *reader) fitsAnyDesign() bool { return len(r.contents.Rows)+len(r.contents.Messages) == 0 }

const errOpsInUpgrade = upgradeError("the file has alarms or messages, and an upgrade of the cluster must be finished or reversed first")

func (r *reader) hasOps() bool { return len(r.contents.Alarms)+len(r.contents.Messages) > 0 }

// requireNoUpgrade fails if an upgrade has begun, which may have found the cluster without the file's alarms and messages.
func (r *reader) requireNoUpgrade(ctx context.Context, o *Options) error {
	if !r.hasOps() || o.HasUpgradeBegun == nil {
		return nil
	} else if hasBegun, err := o.HasUpgradeBegun(ctx); !hasBegun {
		return err
	}
	return errOpsInUpgrade
}

// requireSameFit fails if the design is no longer that which requireFit has judged.
func (r *reader) requireSameFit(ctx context.Context, o *Options) error {
	if r.fitsAnyDesign() || o.HasChanged == nil {
		return nil
	} else if changed, err := o.HasChanged(ctx); !changed {
		return err
	}
	return upgradeError("an upgrade has changed the cluster meanwhile, so the file may no longer fit")
}

// requireFit refuses a file that the cluster's design would misread, or could load only in part.
func (r *reader) requireFit(o Options) error {
	if r.fitsAnyDesign() {
		return nil
	} else if o.InUpgrade && r.hasOps() {
		return errOpsInUpgrade
	} else if o.Abilities == nil {
		return errors.New("the design that the cluster runs could not be read, so it is not known whether the file fits that\n" +
			"    hint: try again, or use the folder from which the cluster was upgraded")
	}
	const hint = "\n    hint: restore it into a cluster of the design that it was taken from"
	if what := r.contents.Beyond(*o.Abilities); what != "" {
		return fmt.Errorf("the file has %s, which the cluster's design does not know"+hint, what)
	} else if len(r.contents.Messages) > 0 && o.UndatedMessages {
		return errors.New("the file has messages between groups, and the library of 0.5.0 would run them as if it were 1970\n" +
			"    hint: upgrade the empty cluster to this release's library first")
	}
	for _, table := range slices.Sorted(maps.Keys(r.contents.Rows)) {
		switch was, now := r.Tables[table], o.Tables[table]; {
		case now == "" || was == now:
		case was == "" || r.isGuessed:
			return fmt.Errorf("the file does not give the shape of its table %q, which the cluster would read as %s\n"+
				"    hint: name the design that it was taken from, with --from DESIGN", table, now)
		default:
			return fmt.Errorf("the file's table %q has the shape %s, and the cluster would read it as %s"+hint, table, was, now)
		}
	}
	return r.requireTables(o)
}

// requireTables refuses a file with rows that its own design has read, and that the cluster's would not.
func (r *reader) requireTables(o Options) error {
	declared, hint := r.Declared, "restore it into a cluster of the design that it was taken from"
	if declared == nil {
		declared = o.StatedDeclared
	}
	if declared == nil {
		declared, hint = slices.Sorted(maps.Keys(r.contents.Rows)), hint+"; if that had no such table either, name it with --from DESIGN"
	}
	for _, table := range declared {
		rows := fmt.Sprintf("%s of the table %q", diag.Count(r.contents.Rows[table], "row"), table)
		switch {
		case r.contents.Rows[table] == 0 || strings.HasPrefix(table, "_") || IsDisposable(table, r.Tables[table]):
		case !slices.Contains(o.Declared, table):
			return fmt.Errorf("the file has %s, which the cluster's design does not know\n    hint: %s", rows, hint)
		case o.InUpgrade && o.Tables[table] != releasedShapes[table]: // every version with rows has those
			return upgradeError("the file has " + rows + ", and an upgrade of the cluster must be finished or reversed first")
		}
	}
	return nil
}

// strangeTables gives the shapes of the file's rows that the cluster has no table for.
func (r *reader) strangeTables(known map[string]string) map[string]string {
	strange := maps.Clone(r.Tables)
	maps.DeleteFunc(strange, func(table, _ string) bool { return known[table] != "" || r.contents.Rows[table] == 0 })
	return strange
}

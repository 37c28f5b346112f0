package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/ops/backup"
)

// Rows stay when a design without their table comes. That is harmless if only the commands that go with it use them.
// But an older command would answer without them, and what it wrote meanwhile would be hidden once they are read again.
// That begins as the level falls, and until then a client can write a row. So no look at the data could allow it.

// keepTables refuses to go back to a version whose commands would miss the rows of a table.
// A change that neither reverses one nor lowers the level is meant to give its tables up. Only one that lowers it needs the status.
func keepTables(s *Status, source, target *version, reverses bool) error {
	lowers := target.Schema.Level < source.Schema.Level
	if !lowers && !reverses || lowers && s.staysAtOrBelow(target.Schema.Level, source.hash()) {
		return nil
	}
	table, err := strandedTable(source, target)
	if table == "" {
		return err
	}
	hint := "to give its rows up, name the earlier design in place of --reverse"
	if lowers {
		hint = "keep the table and all of NewCommands, and undo the change behind a further name"
	}
	return fmt.Errorf("nothing was changed: going back would lose data, since the earlier design lacks the table %q, which its commands now use\n    hint: %s", table, hint)
}

// noteNewTables says so if keepTables would refuse the way back.
func (o Options) noteNewTables(source, target *version) {
	if table, _ := strandedTable(target, source); table != "" { // a reversal reports the error
		o.progress("note: --reverse would be refused, since commands that the cluster already has use the new table %q", table)
	}
}

// staysAtOrBelow reports whether every group is seen to use no more than a level, and has a node that may not run the version later.
func (s *Status) staysAtOrBelow(level int64, later string) bool {
	answers, waits := map[int]bool{}, map[int]bool{}
	for _, n := range s.Nodes {
		if isAbove(n, level) {
			return false
		}
		answers[n.Group] = answers[n.Group] || n.Up()
		waits[n.Group] = waits[n.Group] || n.Design != later
	}
	return !slices.ContainsFunc(s.Nodes, func(n Node) bool { return !answers[n.Group] || !waits[n.Group] })
}

// strandedTable names a table that only the later version has, and that it uses for commands of the earlier one, or gives "".
func strandedTable(later, earlier *version) (string, error) {
	if later == earlier || !later.IsOnLibrary() || earlier.Project.Tables == "" { // without tables, it takes no cluster that has rows
		return "", nil
	}
	added, laterErr := build.Layouts(later.buildOptions())
	kept, earlierErr := build.Layouts(earlier.buildOptions())
	for name, layout := range added {
		if _, isKept := kept[name]; isKept || backup.IsDisposable(name, layout.Text) {
			delete(added, name)
		}
	}
	if err := errors.Join(laterErr, earlierErr); err != nil || len(added) == 0 {
		return "", err
	}
	ops, err := addedOps(later, earlier)
	if err != nil {
		return "", err
	}
	used, err := mixed.TablesInUse(later.Version, ops)
	for _, name := range slices.Sorted(maps.Keys(added)) {
		if slices.Contains(used, name) {
			return name, nil
		}
	}
	return "", err
}

// addedOps lists the names in NewCommands, and the ops of alarms and messages, that only the later version has.
func addedOps(later, earlier *version) ([]string, error) {
	before, beforeErr := later.abilities()
	after, afterErr := earlier.abilities()
	all, allErr := enabledAt(later, later.Schema.Level)
	shared, sharedErr := enabledAt(later, min(later.Schema.Level, earlier.Schema.Level))
	if err := errors.Join(beforeErr, afterErr, allErr, sharedErr); err != nil {
		return nil, err
	}
	names := slices.DeleteFunc(all, func(name string) bool { return slices.Contains(shared, name) })
	return append(names, droppedOps(before[later.Schema.Level], after[earlier.Schema.Level])...), nil
}

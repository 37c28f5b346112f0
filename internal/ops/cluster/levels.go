package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"instep/internal/compile/build"
	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
	"instep/runtime/schema"
)

// A design may count its features in levels. Its nodes agree among themselves to use a level once all
// know it. Before a node goes back to a version that knows less, the tool tells its group to use less.

// enabledAt gives the added commands that a version of the store uses at a level. It fails for a design of another kind.
func enabledAt(v *version, level int64) (names []string, err error) {
	design := build.Options{Project: v.Project, Lib: v.Lib, Constants: v.Constants}
	enabled, err := build.Evaluate(design, fmt.Sprintf(`SelectSeq(NewCommands, LAMBDA name : ~IsDisabled([op |-> name], %d))`, level))
	if err != nil {
		return nil, err
	}
	return textsOf(enabled), nil
}

// requireNewNames refuses two versions if one holds back, by a name in its NewCommands, an op that the other always runs.
// Their replicas would differ in an entry that has it, even across a full stop.
func requireNewNames(source, target *version) error {
	earlier, later, hint := source, target, "give the change a name of its own"
	if later.Schema.Level < earlier.Schema.Level {
		earlier, later, hint = later, earlier, "keep that name in NewCommands, and undo the change behind a further one"
	}
	if earlier.Schema.Level == later.Schema.Level || !later.IsOnLibrary() {
		return nil
	}
	names, err := enabledAt(later, later.Schema.Level)
	if err != nil {
		return err
	}
	abilities, err := earlier.abilities()
	if err != nil {
		return err
	}
	shared, _ := enabledAt(earlier, earlier.Schema.Level) // an early store has no such list
	own := abilities[earlier.Schema.Level]
	internal := slices.Concat(own.AlarmOps, own.MessageOps, []string{"join", "refused"})
	for _, name := range names {
		if !slices.Contains(shared, name) && (earlier.requests(name) || slices.Contains(internal, name) || strings.HasPrefix(name, "_")) {
			return fmt.Errorf("nothing was changed: one version lists %q in NewCommands, and the other already runs an op of that name, "+
				"so their replicas would differ\n    hint: %s", name, hint)
		}
	}
	return nil
}

// requests reports whether a declared command has an op, as its own or as one that it wraps.
func (v *version) requests(op string) bool {
	quoted := regexp.QuoteMeta(strconv.Quote(op))
	if !slices.Contains(v.Schema.Symbols, schema.Literal{Text: op}) { // then an argument that spells it is only text
		quoted = `\bop\s*\|->\s*` + quoted
	}
	has := regexp.MustCompile(quoted)
	for _, port := range v.Project.Resources {
		backup, _ := port.Backup.Commands() // the version has been built, so they are valid
		if slices.ContainsFunc(slices.Concat(port.Commands, backup), func(c declare.Command) bool { return has.MatchString(c.Request) }) {
			return true
		}
	}
	return false
}

// commandConflict says how two versions differ in what they mean by the highest level that both know, if they do.
// Levels are only numbers, and two versions of the store may count different things with one.
func commandConflict(source, target *version) (string, error) {
	shared := min(source.Schema.Level, target.Schema.Level)
	if shared == 0 {
		return "", nil
	}
	before, sourceErr := enabledAt(source, shared)
	after, targetErr := enabledAt(target, shared)
	if sourceErr != nil && targetErr != nil && !source.IsOnLibrary() && !target.IsOnLibrary() {
		return "", nil // a design of another kind does not say what its levels stand for
	}
	if err := cmp.Or(sourceErr, targetErr); err != nil || slices.Equal(before, after) {
		return "", err
	}
	return fmt.Sprintf("level %d stands for the added commands %q in the cluster's design, and for %q in this one\n"+
		"    hint: keep each command in its place in NewCommands, and drop only the last ones, in an upgrade of their own", shared, before, after), nil
}

// keepCommands refuses to run two versions side by side that are known to have such a conflict.
func keepCommands(source, target *version) error {
	if conflict, _ := commandConflict(source, target); conflict != "" { // approveCommands reports the error
		return fmt.Errorf("nothing was changed: %s; or give --stop --unchecked", conflict)
	}
	return nil
}

// approveCommands requires that two versions are known to have none. The library's models assume that, also of a full stop.
func approveCommands(source, target *version) error {
	conflict, err := commandConflict(source, target)
	if err != nil {
		conflict = "one version does not say which commands its level stands for: " + err.Error()
	}
	if conflict != "" {
		return &Unapproved{Reason: "the change was not judged: " + conflict}
	}
	return nil
}

// requireRoomForLevels refuses two versions if one would lose each message that tells it the other's level.
// The compiler fits a message's fields to what its own version sends.
func requireRoomForLevels(source, target *schema.Schema) error {
	highest := max(source.Level, target.Level)
	for _, link := range slices.Concat(source.Resources, target.Resources) {
		if link.Expects == nil {
			continue
		}
		for _, field := range slices.Concat(link.Expects.Shapes...) {
			if limits := field.Type.Limits; field.Name == schema.LevelVar && field.Type.Kind == schema.Int && !limits.Allow(highest) {
				return &NeedsStop{Reason: fmt.Sprintf("one version has the level %d, and the other reads none above %d on %s", highest, limits.Max, link.Name)}
			}
		}
	}
	return nil
}

// levelOf is the level that a node's data uses, if its design counts levels.
func levelOf(n Node) (level int64, counts bool) {
	number, counts := n.Vars[schema.LevelVar].(json.Number)
	level, _ = number.Int64() // a level is an integer
	return level, counts
}

func isAbove(n Node, level int64) bool {
	own, _ := levelOf(n)
	return own > level
}

// awaitsLevel reports whether a node's design knows features that the node does not use yet.
func (s *Status) awaitsLevel(n Node) bool {
	level, counts := levelOf(n)
	return counts && s.reports[n.Host] != nil && level < s.reports[n.Host].Level
}

func (r *roller) lowersLevel() bool { return r.target.Schema.Level < r.source.Schema.Level }

// usesHigherLevel reports whether any group of a host still uses what the target does not know.
func (r *roller) usesHigherLevel(s *Status, host int) bool {
	groups := r.GroupsOn(host)
	return r.lowersLevel() && slices.ContainsFunc(s.Nodes, func(n Node) bool {
		return isAbove(n, r.target.Schema.Level) && slices.Contains(groups, n.Group)
	})
}

// limitLevels tells each process, once, to offer no more than a level, and gives the hosts that had not been told.
// That also lifts the limit of a reversal that was given up.
func (r *roller) limitLevels(ctx context.Context, s *Status, level int64) (hosts []int) {
	known := func(host int) int64 {
		if r.hasTarget(s, host) {
			return r.target.Schema.Level
		}
		return r.source.Schema.Level
	}
	hosts = slices.DeleteFunc(r.HostIDs(), func(host int) bool {
		report := s.reports[host]
		return report == nil || known(host) == 0 || report.Started.Equal(r.limited[host])
	})
	failed := admin.Each(hosts, func(host int) error {
		for _, n := range r.NodesOn(host) {
			if _, err := r.admin.Order(ctx, admin.Order{Node: n.ID, Op: declare.Limit, N: min(level, known(host))}); err != nil && s.Nodes[n.ID].Up() {
				return err
			}
		}
		return nil
	})
	for _, host := range hosts {
		if failed[host] == nil {
			r.limited[host] = s.reports[host].Started
		}
	}
	return hosts
}

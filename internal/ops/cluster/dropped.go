package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/front/diag"
	"instep/internal/ops/backup"
)

// A look at the data shows that no alarm or message has an op only if the cluster can make no more of them.
// So an op is dropped only from a cluster that serves, and whose code, at the level that it goes down to, does not make it.

// requireNoMaker refuses a target that drops an op which the source can still make. before and after are their abilities by level.
func requireNoMaker(source, target *version, before, after []backup.Abilities) error {
	lowest := min(source.Schema.Level, target.Schema.Level)
	ops := droppedOps(before[source.Schema.Level], after[target.Schema.Level])
	if len(ops) == 0 || !target.IsOnLibrary() {
		return nil
	}
	lacking, err := build.Evaluate(source.buildOptions(), fmt.Sprintf("Lacking(%d)", lowest))
	if err != nil {
		return err
	}
	heldBack := textsOf(lacking)
	const refusal = "nothing was changed: the design to go to has no alarms or messages with the op %q, and the cluster could make one until its last host changes"
	const hint = "first change to a design that makes none, but still lists the op and runs it; then drop the op in an upgrade of its own"
	if i := slices.IndexFunc(ops, func(op string) bool { return source.requests(op) && !slices.Contains(heldBack, op) }); i >= 0 {
		return fmt.Errorf(refusal+", from a request with that op\n    hint: "+hint, ops[i])
	}
	op, pos, err := mixed.Maker(source.Version, ops, heldBack)
	if op == "" {
		return err
	}
	return diag.Errorf(pos, refusal, op).Notef(diag.Pos{}, hint)
}

// droppedOps lists the ops of alarms and of messages that only the first of two designs can take.
func droppedOps(before, after backup.Abilities) []string {
	only := func(ops, others []string) []string {
		return slices.DeleteFunc(slices.Clone(ops), func(op string) bool { return slices.Contains(others, op) })
	}
	return slices.Concat(only(before.AlarmOps, after.AlarmOps), only(before.MessageOps, after.MessageOps))
}

// requireEveryOp refuses a build that drops an op from a cluster whose data is here, but cannot be read since it does not serve.
func (f *Folder) requireEveryOp(ctx context.Context, o Options, built *build.Result) error {
	_, to := f.versions().UnderWay()
	if !slices.ContainsFunc(f.HostIDs(), func(id int) bool { return f.writtenBy(id) != "" }) {
		return nil
	}
	target := &version{Version: mixed.Version{Project: o.Build.Project, Lib: o.Build.Lib, Schema: built.Schema, Constants: built.Constants}}
	for _, hash := range []string{f.versions().Installed(), to} {
		if hash == "" || hash == target.hash() || !target.IsOnLibrary() {
			continue
		}
		source, err := f.storedVersion(ctx, hash)
		if err != nil {
			continue // a design that cannot be read must still be replaceable
		}
		before, sourceErr := source.abilities()
		after, targetErr := target.abilities()
		if err := errors.Join(sourceErr, targetErr); err != nil {
			return err
		}
		if ops := droppedOps(before[source.Schema.Level], after[target.Schema.Level]); len(ops) > 0 {
			return fmt.Errorf("nothing was changed: this design has no alarms or messages with the op %q, and only a cluster that serves can show that none is left\n"+
				"    hint: start it with its own design, by instep up --dir %s, and then run instep upgrade; or keep the op", ops[0], f.Dir)
		}
	}
	return nil
}

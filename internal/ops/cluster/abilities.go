package cluster

import (
	"context"
	"fmt"
	"slices"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/front/value"
	"instep/internal/ops/backup"
)

// abilities says which data a version can take at each level, from 0 up to its own.
func (v *version) abilities() ([]backup.Abilities, error) {
	var declared backup.Abilities
	for _, port := range v.Project.Resources {
		declared.Rows = declared.Rows || port.Backup.Rows != ""
		declared.Messages = declared.Messages || port.Backup.Messages != ""
	}
	all := slices.Repeat([]backup.Abilities{declared}, int(v.Schema.Level)+1)
	if !v.IsOnLibrary() {
		return all, nil
	}
	const query = `[i \in 1..%d |-> LET Usable(ops) == {op \in ops : ~IsDisabled([op |-> op], i - 1)} IN <<Usable(AlarmOps), Usable(MessageOps), SessionLevel>>]`
	levels, err := build.Evaluate(v.buildOptions(), fmt.Sprintf(query, len(all)))
	if err != nil {
		return nil, err
	}
	for level, said := range levels.Items() {
		all[level].AlarmOps, all[level].MessageOps = textsOf(said.Items()[0]), textsOf(said.Items()[1])
		if int64(level) < said.Items()[2].Int() {
			all[level] = backup.Abilities{}
		}
	}
	return all, nil
}

// textsOf lists the strings of a set or a sequence. It never gives nil.
func textsOf(strings value.Value) []string {
	texts := []string{}
	for _, s := range strings.Items() {
		texts = append(texts, s.Text())
	}
	return texts
}

// DescribeData tells a backup or a restore what the data of a version means. After an error, it has told nothing.
func (f *Folder) DescribeData(ctx context.Context, hash string, o *backup.Options) error {
	v, err := f.storedVersion(ctx, hash)
	if err != nil {
		return err
	}
	abilities, err := v.abilities()
	if err != nil {
		return err
	}
	tables, err := f.shapesUnder(v)
	if err != nil {
		return err
	}
	o.Abilities, o.Tables = &abilities[v.Schema.Level], tables
	o.KeepTables = func(shapes map[string]string) error {
		_, err := deploy.AsUser(func() (any, error) { return nil, f.noteShapes(shapes) })
		return err
	}
	return nil
}

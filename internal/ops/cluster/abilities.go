package cluster

import (
	"fmt"
	"slices"

	"instep/internal/compile/build"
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

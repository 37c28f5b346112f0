package mirror

import (
	"reflect"
	"testing"

	"instep/internal/engine/disk/record"
)

func TestPlans(t *testing.T) {
	const mib = 1 << 20
	// at gives checkpoints of 100 MiB.
	at := func(positions ...int64) (files []file) {
		for _, position := range positions {
			files = append(files, file{Name: record.CheckpointFile{Position: position * mib}.Name(), Size: 100 * mib})
		}
		return files
	}
	own := logState{start: 500 * mib, end: 1100 * mib, passed: 1001 * mib, checkpoints: at(600, 900, 1050), nodes: 1, retain: 8 * mib}
	for name, c := range map[string]struct {
		held copyState
		want plan
	}{
		"a new copy gets the last checked checkpoint": {copyState{Start: 1000 * mib, Limit: 9000 * mib}, plan{from: 900 * mib, extend: true, send: at(900)}},
		"a base is kept until the next is checked":    {copyState{Start: 300 * mib, Checkpoints: at(400), Limit: 9000 * mib}, plan{from: 400 * mib, send: at(1050)}},
		"an older base goes":                          {copyState{Start: 300 * mib, Checkpoints: at(400, 900), Limit: 9000 * mib}, plan{from: 900 * mib, drop: []string{at(400)[0].Name}}},
		"little room brings checkpoints closer":       {copyState{Start: 890 * mib, Checkpoints: at(900), Limit: 500 * mib}, plan{from: 900 * mib, send: at(1050)}},
		"no room for the past leaves a later base":    {copyState{Start: 990 * mib, Limit: 420 * mib}, plan{from: 1000 * mib, send: at(1050)}},
		"the unchecked log comes before any base":     {copyState{Start: 300 * mib, Limit: 180 * mib}, plan{from: 1000 * mib}},
		"a hasty copy keeps the unchecked log":        {copyState{Start: 300 * mib, Hasty: true, Limit: 9000 * mib}, plan{from: 1000 * mib}},
	} {
		if got := planCopy(own, c.held); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

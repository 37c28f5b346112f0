package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"instep/internal/front/diag"
)

// Rows, alarms and messages mean something only to a design that knows them. This file counts those of a
// cluster or a backup, and compares them with what a design knows.

// Abilities says which data a design can take.
type Abilities struct {
	// Rows says that it stores more than strings, and Messages that its groups send each other commands.
	Rows, Messages bool
	// AlarmOps and MessageOps list the ops that it runs. They are nil if the design does not say.
	AlarmOps, MessageOps []string
}

// Covers reports whether a design can take all that another can, as far as that one says.
func (a Abilities) Covers(other Abilities) bool {
	hasAll := func(own, ops []string) bool {
		return !slices.ContainsFunc(ops, func(op string) bool { return !slices.Contains(own, op) })
	}
	return (a.Rows || !other.Rows) && (a.Messages || !other.Messages) && hasAll(a.AlarmOps, other.AlarmOps) && hasAll(a.MessageOps, other.MessageOps)
}

// Contents counts the data that not every design can take.
type Contents struct {
	// Rows counts by table, and the others by op.
	Rows, Alarms, Messages map[string]int
}

// The library's tables, as Deadlines.tla names them.
const expiryTable, alarmTable = "_e", "_a"

func newContents() Contents { return Contents{map[string]int{}, map[string]int{}, map[string]int{}} }

// addRecord counts one of a data frame. It must not be malformed.
func (c Contents) addRecord(r record) {
	if r.isExpiry() {
		c.Rows[expiryTable]++
	} else if r.isRow() {
		place := unpack(unpack(r.value())[0])
		c.Rows[string(place[0])]++
		if string(place[0]) == alarmTable {
			c.Alarms[string(place[2])]++
		}
	}
}

// addMessage counts one of a frame of messages. It must not be malformed.
func (c Contents) addMessage(r record) { c.Messages[string(unpack(r.value())[0])]++ }

// Beyond describes some of the contents that a design cannot take, or gives "" if it takes all.
func (c Contents) Beyond(a Abilities) string {
	if !a.Rows && len(c.Rows) > 0 {
		return "expiries, ids or other rows"
	} else if !a.Messages && len(c.Messages) > 0 {
		return "messages between groups"
	} else if alarms := withOtherOp(c.Alarms, a.AlarmOps, "alarm"); alarms != "" {
		return alarms
	}
	return withOtherOp(c.Messages, a.MessageOps, "message")
}

func withOtherOp(counts map[string]int, known []string, noun string) string {
	for _, op := range slices.Sorted(maps.Keys(counts)) {
		if known != nil && !slices.Contains(known, op) {
			return fmt.Sprintf("%s with the op %q", diag.Count(counts[op], noun), op)
		}
	}
	return ""
}

// Survey reads all of a cluster, each group at a moment of its own. A message counts until its sender has dropped it,
// since one that has run is still sent again if its receipt is lost.
func Survey(ctx context.Context, o Options) (Contents, error) {
	var c Contents
	var mu sync.Mutex
	err := o.untilWhole(ctx, "Reading the data", func() error {
		groups := o.groups()
		defer closeAll(groups)
		c = newContents()
		err := eachSpread(ctx, groups, func(ctx context.Context, g *group) error {
			return g.eachPage(ctx, func(payload []byte, _ int64) error {
				mu.Lock()
				defer mu.Unlock()
				return eachRecord(payload, func(r record) {
					if !r.isMalformed() {
						c.addRecord(r)
					}
				})
			})
		})
		for _, p := range groups[0].transit.parcels {
			err = errors.Join(err, eachRecord(p.records, c.addMessage))
		}
		return err
	})
	return c, err
}

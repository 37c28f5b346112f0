package mixed

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"instep/internal/front/diag"
)

// edit is one use of a place at which the versions may differ: in the old one's text, and in the new one's.
// One may be missing. The edit for some strings has those in place of both files.
type edit pair[use]

// use is a place, and the calls of macros and operators that lead to it.
type use struct {
	diag.Pos
	calls string
}

// within is the way to what is called at a place.
func (u use) within(call diag.Pos) use {
	if call.Line > 0 {
		u.calls = fmt.Sprintf("%s:%d:%d %s", filepath.Base(call.File), call.Line, call.Col, u.calls)
	}
	return u
}

func (u use) at(pos diag.Pos) use {
	pos.File = filepath.Base(pos.File)
	return use{pos, u.calls}
}

func (u use) String() string {
	text := fmt.Sprintf("%s:%d", u.File, u.Line)
	for call := range strings.FieldsSeq(u.calls) {
		text += " from " + call[:strings.LastIndex(call, ":")]
	}
	return text
}

func (e edit) reversed() edit { return edit{e[1], e[0]} }

func (e edit) isForStrings() bool { return e[0].Line == 0 && e[1].Line == 0 }

func (e edit) String() string {
	if e.isForStrings() {
		return "the tests for " + strings.Trim(e[0].File, "[]")
	} else if e[1].Line == 0 {
		return e[0].String() + ", in the old version"
	}
	return e[1].String()
}

// target is a stored variable, a link or a port, or a part of it, by the keys that lead there; or a station;
// or both, if the station is a statement that changes the variable.
// The zero target stands for any variable, link or port.
type target struct {
	variable, field string
	station         station
}

func (t target) String() string {
	name := t.variable[strings.LastIndex(t.variable, ".")+1:]
	place := fmt.Sprintf("%s:%d:%d", t.station.pos.File, t.station.pos.Line, t.station.pos.Col)
	switch {
	case t.station.demand.isOfGauge():
		return "the value at " + place + ", which never varies in the model"
	case t.station.demand == differsThere:
		return fmt.Sprintf("the part %s of what the statement at %s puts in %s, which is the same for both in the model", cmp.Or(t.field, "[all]"), place, name)
	case t.station.demand == isDecided && t.variable == "":
		return "the statement at " + place
	case t.station.demand == isDecided:
		return target{variable: t.variable, field: t.field}.String() + " by the statement at " + place
	case t.station != station{}:
		return "the value at " + place
	case strings.Contains(t.field, atPosition):
		return fmt.Sprintf("the item %s in %s", strings.ReplaceAll(t.field, atPosition, ""), name)
	case t.field != "":
		return fmt.Sprintf("the field %s in %s", t.field, name)
	}
	return name
}

// claim says that an edit can change a target. A search must see it do so.
type claim struct {
	edit
	target target
}

// verdicts has the claims of the deployed design that no search has seen.
type verdicts struct {
	mu     sync.Mutex
	unseen map[edit][]target
	// settled has the leaves that have been seen to differ. Those become claims only when a search meets them.
	settled map[claim]bool
	// owed has the other leaves that have been met. They are many, so in unseen someLeaf stands for all those of an edit.
	owed map[edit]map[target]bool

	ids      map[edit]string // by which waivers name the edits
	numbers  map[edit]int
	leads    map[route]bool // to any station
	sources  map[writer]provenance
	isMoving map[string]bool // by a variable's name
}

var someLeaf = target{station: station{demand: differsThere}}

func (v *verdicts) lacks(e edit) []target {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.unseen[e]
}

func (v *verdicts) copied() *verdicts {
	v.mu.Lock()
	defer v.mu.Unlock()
	owed := map[edit]map[target]bool{}
	for e, leaves := range v.owed {
		owed[e] = maps.Clone(leaves)
	}
	return &verdicts{unseen: maps.Clone(v.unseen), settled: maps.Clone(v.settled), owed: owed}
}

func (v *verdicts) isSettled(leaf claim) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.settled[leaf]
}

// owe makes a claim of a leaf, unless it has been seen to differ.
func (v *verdicts) owe(leaf claim) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.settled[leaf] {
		return
	}
	if len(v.owed[leaf.edit]) == 0 {
		v.owed[leaf.edit] = map[target]bool{}
		v.unseen[leaf.edit] = append(slices.Clip(v.unseen[leaf.edit]), someLeaf)
	}
	v.owed[leaf.edit][leaf.target] = true
}

func (v *verdicts) isDone() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.unseen) == 0
}

func (v *verdicts) note(seen ...claim) {
	v.mu.Lock()
	defer v.mu.Unlock()
	byEdit := map[edit]map[target]bool{}
	for _, c := range seen {
		if c.target.station.demand == differsThere {
			wasOwed := v.owed[c.edit][c.target]
			v.settled[c] = true
			if delete(v.owed[c.edit], c.target); !wasOwed || len(v.owed[c.edit]) > 0 {
				continue
			}
			c.target = someLeaf
		}
		if byEdit[c.edit] == nil {
			byEdit[c.edit] = map[target]bool{}
		}
		byEdit[c.edit][c.target] = true
	}
	for e, isSeen := range byEdit {
		v.unseen[e] = slices.DeleteFunc(slices.Clone(v.unseen[e]), func(t target) bool { return isSeen[t] })
		if len(v.unseen[e]) == 0 {
			delete(v.unseen, e)
		}
	}
}

// targetsOf lists all in which an edit is unseen, with each leaf. No search may be running.
func (v *verdicts) targetsOf(e edit) []target {
	targets := slices.DeleteFunc(slices.Clone(v.unseen[e]), func(t target) bool { return t == someLeaf })
	return slices.AppendSeq(targets, maps.Keys(v.owed[e]))
}

// places says where the unseen edits are. It gives one use of each.
func (v *verdicts) places() (places []string) {
	uses := map[string][]string{}
	for e := range v.unseen {
		text := e.String()
		targets := v.targetsOf(e)
		if !slices.Contains(targets, target{}) {
			text += ", as far as it reaches " + slices.MinFunc(targets, func(a, b target) int { return cmp.Compare(a.String(), b.String()) }).String()
		}
		uses[v.ids[e]] = append(uses[v.ids[e]], text)
	}
	for id := range maps.Keys(uses) {
		places = append(places, fmt.Sprintf("%s (id %s)", slices.Min(uses[id]), id))
	}
	return slices.Sorted(slices.Values(places))
}

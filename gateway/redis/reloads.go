package redis

import (
	"maps"
	"slices"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/network/hints"
)

// After a fault, all clients reload their slot maps at once. So a map is encoded once for as long as it
// holds, and each turn of the host writes only a few, in the order of asking. See journal/storms.md.
const (
	mapBytesPerTurn = 512 << 10
	maxMapForms     = 16
)

// mapCommands write the answers to the subcommands of CLUSTER that give a map.
var mapCommands = map[string]func(*conn, *respio.Encoder){"slots": (*conn).slots, "nodes": (*conn).nodes, "shards": (*conn).shards}

// mapCommand gives the key of mapCommands that a subcommand of CLUSTER is, or "".
func mapCommand(sub []byte) string {
	for name := range mapCommands {
		if respio.Is(sub, name) {
			return name
		}
	}
	return ""
}

// mapForm is all that a map takes from the connection.
type mapForm struct {
	command                                                 string
	self                                                    *member // only for CLUSTER NODES
	resp3, byHost, atHost, isLibrary, isAsyncPy, scansByTag bool
}

// groupNews is all that a map takes from the hints of a group.
type groupNews struct {
	master, hinted int
	term           int64
	justElected    bool
}

// mapCache has the maps that were encoded since anything in them changed.
type mapCache struct {
	encoded    map[mapForm][]byte
	groups     []groupNews
	conditions hints.Conditions
	running    *Gateway // which has the stand-in
}

// writeMap answers one of mapCommands.
func (c *conn) writeMap(e *respio.Encoder, command string) {
	r := c.router
	form := mapForm{command, nil, c.RESP3, c.byHost, c.atHost, c.isLibrary, c.isAsyncPy, c.scansByTag()}
	if command == "nodes" {
		form.self = c.self()
	}
	if r.noteMapNews() || len(r.maps.encoded) > maxMapForms {
		clear(r.maps.encoded)
	}
	if text, isKnown := r.maps.encoded[form]; isKnown {
		e.Raw(view(text))
	} else {
		mapCommands[command](c, e)
		r.maps.encoded[form] = slices.Clone(e.Buf)
	}
	r.mapLine.size = len(e.Buf)
}

// noteMapNews reports whether a map may differ from those before the last call.
func (r *Router) noteMapNews() (isNew bool) {
	m := &r.maps
	conditions, running := r.hints.Conditions(), r.running()
	isNew = running != m.running || !maps.Equal(conditions, m.conditions)
	m.conditions, m.running = conditions, running
	for group, before := range m.groups {
		hinted, term := r.hints.Leader(group)
		m.groups[group] = groupNews{r.master(group), hinted, term, len(conditions) > 0 && r.hints.JustElected(group)}
		isNew = isNew || m.groups[group] != before
	}
	return isNew
}

// mapLine orders the requests for maps. A place in it is the number of bytes that are expected before it.
type mapLine struct {
	end, due int64 // the next place, and the first that must wait
	size     int   // of the last map
	movedAt  time.Duration
}

// isDue reports whether a place's map may be written in this turn of the host.
func (l *mapLine) isDue(place int64, now time.Duration) bool {
	if now != l.movedAt || l.due == 0 {
		l.movedAt = now
		l.due = min(l.due, l.end) + int64(max(mapBytesPerTurn, l.size))
	}
	return place < l.due
}

// waitsForMap reports whether a command asks for a map that is not due, and if so pauses the connection.
func (c *conn) waitsForMap(cmd *command, args [][]byte) bool {
	if cmd.name != "cluster" || mapCommand(args[1]) == "" {
		return false
	}
	if l := &c.router.mapLine; c.mapPlace == 0 {
		c.mapPlace = l.end + 1
		l.end += int64(l.size)
	}
	if c.isInMapLine() {
		c.pause()
		return true
	}
	c.mapPlace = 0
	return false
}

func (c *conn) isInMapLine() bool {
	return c.mapPlace != 0 && !c.router.mapLine.isDue(c.mapPlace, c.router.net.Now())
}

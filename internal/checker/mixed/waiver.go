package mixed

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// idOf is the name by which a waiver goes for an edit, at all its uses and in both directions.
// It follows from what both versions say there, so it stays when lines move, and lapses when the code changes again.
func (m *merger) idOf(e edit, codes pair[*nodeCode]) string {
	var sum uint64
	for side, u := range e {
		sum += hashOf(codes[side].line(u), m.texts[e][side])
	}
	for piece := range m.within[e] {
		sum += piece
	}
	return shortID(hashOf("", sum))
}

// line is the words of the line on which a use is.
func (n *nodeCode) line(u use) string {
	for _, s := range n.Sources {
		if u.Line > 0 && strings.HasSuffix("/"+s.Name, "/"+u.File) {
			return strings.Join(strings.Fields(strings.Split(s.Text, "\n")[u.Line-1]), " ")
		}
	}
	return u.File
}

// textsOf is a digest of some statements as they are written.
func (m *merger) textsOf(side int, body []ir.Stmt) (digest uint64) {
	ir.WalkStmts(body, func(s ir.Stmt) { digest = hashOf("", digest, m.lineOf(side, s)) })
	return digest + m.loneTexts(usedBy(body)...)
}

// wordsOf is a digest of an expression as it is written.
func (m *merger) wordsOf(e *ir.Expr) uint64 { return textOf(e) + m.loneTexts(e) }

// loneTexts is a digest of the operators that some code calls, and that only its own version has.
// Those have no edits of their own, so they are part of what the code says.
func (m *merger) loneTexts(roots ...*ir.Expr) (sum uint64) {
	met := map[*ir.Def]bool{}
	ir.Reach(func(e *ir.Expr) {
		if d := e.Def; d != nil && d.Body != nil && !met[d] && !m.isPaired[d] {
			met[d] = true
			sum += hashOf(d.Name, textOf(d.Body))
		}
	}, roots...)
	return sum
}

// name gives each need an id. That follows from its place and from all the edits, so it lapses if anything else changes too.
func (l *limits) name(edits map[edit]string, codes pair[*nodeCode]) {
	change := hashOf(fmt.Sprint(slices.Compact(slices.Sorted(maps.Values(edits)))))
	for _, n := range l.needs {
		n.id = shortID(hashOf(codes[n.side].line(use{}.at(n.site.pos)), change, uint64(n.farthest().number)))
	}
}

func shortID(digest uint64) string { return fmt.Sprintf("%08x", uint32(digest)) }

// Waivable gives a place for the id of each edit and limit that an upgrade has. It searches no model.
func Waivable(old, next Version) (map[string]string, error) {
	s := &survey{versions: pair[Version]{old, next}}
	deployed, err := s.deployedBoth()
	if err != nil {
		return nil, err
	}
	cs, _ := listChanges(s.versions, deployed)
	places := map[string]string{}
	for e, id := range cs.verdicts.ids {
		places[id] = max(places[id], e.String())
	}
	for _, d := range cs.doubts {
		for id, at := range d.places {
			places[id] = at.String()
		}
	}
	for _, n := range cs.limits.needs {
		places[n.id] = max(places[n.id], "the limit at "+use{}.at(n.site.pos).String())
	}
	return places, nil
}

// Waived lists the ids of the edits and the limits that a design waives.
func Waived(p *project.Project) (ids []string) {
	for _, w := range p.Waivers {
		if named, ok := strings.CutPrefix(w.Name, project.EditsWaiver); ok {
			ids = append(ids, strings.Fields(named)...)
		}
	}
	return ids
}

// waive gives up the edits and the limits that a design names.
func (cs *changes) waive(p *project.Project) {
	ids := Waived(p)
	maps.DeleteFunc(cs.verdicts.unseen, func(e edit, _ []target) bool { return slices.Contains(ids, cs.verdicts.ids[e]) })
	for _, d := range cs.doubts {
		maps.DeleteFunc(d.places, func(id string, _ use) bool { return slices.Contains(ids, id) })
	}
	for _, n := range cs.limits.needs {
		n.isWaived = n.isWaived || slices.Contains(ids, n.id)
	}
}

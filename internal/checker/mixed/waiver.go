package mixed

import (
	"fmt"
	"maps"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// idOf is the name by which a waiver goes for an edit, at all its uses and in both directions.
// It follows from what both versions say there, so it stays when lines move, and lapses when the code changes again.
func idOf(e edit, texts pair[uint64], codes pair[*nodeCode]) string {
	var sum uint64
	for side, u := range e {
		sum += hashOf(codes[side].line(u), texts[side])
	}
	return fmt.Sprintf("%08x", uint32(hashOf("", sum)))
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
	return digest
}

// waive gives up the edits that a design names.
func (v *verdicts) waive(p *project.Project) {
	for _, w := range p.Waivers {
		ids, isForEdits := strings.CutPrefix(w.Name, project.EditsWaiver)
		for id := range strings.FieldsSeq(ids) {
			maps.DeleteFunc(v.unseen, func(e edit, _ []target) bool { return isForEdits && v.ids[e] == id })
		}
	}
}

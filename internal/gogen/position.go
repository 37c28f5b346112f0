package gogen

import (
	"slices"
	"strconv"
	"strings"

	"instep/internal/diag"
	"instep/internal/ir"
	"instep/internal/types"
)

// A fault is given the position that is marked for its line of Go. That is the statement's or the clause's. But
// operators are inlined, so an operation that can fail may come from another line of the design, and is then marked itself.

// risk is the code of an operation that can fail.
type risk struct {
	code string
	pos  diag.Pos
}

// mark says where in the design the next lines come from.
func (w *writer) mark(pos diag.Pos) {
	w.pos = pos
	w.writeMark(pos)
}

func (w *writer) writeMark(pos diag.Pos) {
	if w.located {
		w.out.WriteString(markPrefix + strconv.Quote(cite(pos)) + "\n")
	}
}

// noteRisk remembers where code comes from, if e can fail by itself, and gives code.
func (w *writer) noteRisk(e *types.Expr, code string) string {
	switch e.Op {
	case ir.OpAdd, ir.OpSub, ir.OpMul, ir.OpDiv, ir.OpMod, ir.OpPow, ir.OpToInt, ir.OpApply, ir.OpSubSeq, ir.OpTail, ir.OpLogAt, ir.OpLogSlice:
		if w.located && e.Pos.Line > 0 && strings.ContainsAny(code, "([") {
			w.risks = slices.DeleteFunc(w.risks, func(r risk) bool { return r.code == code })
			w.risks = append(w.risks, risk{code, e.Pos})
		}
	}
	return code
}

// writeMarked writes lines of Go. The first gets the position of the outermost operation in it that can fail.
func (w *writer) writeMarked(text string) {
	first, rest, _ := strings.Cut(text, "\n")
	var outermost risk
	for _, r := range w.risks {
		if len(r.code) > len(outermost.code) && strings.Contains(first, r.code) {
			outermost = r
		}
	}
	if outermost.code == "" || outermost.pos.File == w.pos.File && outermost.pos.Line == w.pos.Line {
		w.out.WriteString(text)
		return
	}
	w.writeMark(outermost.pos)
	w.out.WriteString(first + "\n")
	w.writeMark(w.pos)
	w.out.WriteString(rest)
}

package ir

var edits = map[Op]Edit{
	OpRemove: EditRemove, OpRemoveAll: EditRemoveAll, OpAppend: EditAppend,
	OpConcat: EditConcat, OpTail: EditTail, OpSubSeq: EditSubSeq,
	OpUnion: EditUnion, OpMinus: EditMinus, OpLogAppend: EditLogAppend,
	OpLogConcat: EditLogConcat, OpLogTruncate: EditLogTruncate, OpLogDrop: EditLogDrop,
}

// EditOf gives the edit of an operator that changes its first operand by the others.
func EditOf(op Op) (Edit, bool) {
	edit, ok := edits[op]
	return edit, ok
}

// Operator is the inverse of EditOf.
func (e Edit) Operator() (Op, bool) {
	for op, edit := range edits {
		if edit == e {
			return op, true
		}
	}
	return 0, false
}

package fault

import (
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// Arming the witness is a held output, so a restart can keep a step and miss its arming.
// Disarming takes effect at once, so a crash can lose a step and keep its disarming.
// Either way the node boots "unknown", and never "intact" by mistake.

// writesBoot reports whether a node with a disk arms or disarms its witness.
// The flush split shows through that, so such a design is checked with its buffered disks.
func (m *model) writesBoot() (writes bool) {
	m.eachNodeStep(func(step *ir.Step, n *node) {
		ir.WalkStmts(step.Body, func(s ir.Stmt) {
			w, ok := s.(*ir.Write)
			writes = writes || ok && m.layout.ViewOf(w.View) == layout.Boot && HasDisk(m.layout, n.role)
		})
	})
	return writes
}

// bufferedBootWrite is the model of a write to Boot by a node with a buffered disk. held is how it waits for a flush.
func (m *model) bufferedBootWrite(w *ir.Write, n *node, held stmts) stmts {
	via := num(m.layout.ResourceOf(w.View.Var).Index)
	disk := slot{m.disk, n.key()}
	disarm := append(w.Model, disk.set(m.call("DiskCancel", disk.get(), via)), set(m.outbox, m.call("HeldExcept", via, whole(m.outbox))))
	return stmts{&ir.If{Cond: named(w.Arg), Then: held, Else: disarm}}
}

// flushToArm makes a step that arms the witness wait for a flush, even if it wrote no durable variable.
func (m *model) flushToArm(boot *layout.Resource, n *node) ir.Stmt {
	disk := slot{m.disk, n.key()}
	arms := m.call("BootArms", whole(boot.Var), m.call("HeldFor", num(boot.Index), whole(m.outbox)))
	kept := op(ir.OpIf, m.canTakeBack(), image(m.slots(n, survives)), tuple())
	return when(op(ir.OpAnd, m.remains(kill, crash), arms, op(ir.OpNot, m.call("DiskIsDirty", disk.get()))),
		disk.set(m.call("DiskWrite", disk.get(), kept, image(m.slots(n, m.isSeen)), truth(true))))
}

// reportRestart sets what n reads from Boot after a fault of kind k.
func (m *model) reportRestart(k *kind, n *node, boot slot) stmts {
	var body stmts
	armed := truth(false)
	state := str("unknown")
	if k != wipe && m.allows(wipe) && HasDisk(m.layout, n.role) {
		// A disk stays blank until the node stores something. An old copy may be from that time.
		wasBlank := op(ir.OpEq, field(boot.get(), "state"), str("blank"))
		if k == rollback {
			wasBlank = truth(true)
		}
		mayBeBlank := op(ir.OpAnd, wasBlank, m.hasStoredNothing(n))
		state = choose(&body, "told", op(ir.OpIf, mayBeBlank, op(ir.OpSet, state, str("blank")), op(ir.OpSet, state)))
	}
	switch k {
	case kill, crash:
		armed = field(boot.get(), "armed")
		if m.mode == UnsplitLosingWitness && HasDisk(m.layout, n.role) {
			// The step and its effect on the witness are never one write, even without splits.
			armed = choose(&body, "armed", op(ir.OpSet, armed, truth(false)))
		}
		state = op(ir.OpIf, armed, str("intact"), state)
	case wipe:
		state = str("blank")
	}
	return append(body, boot.set(record(fields{"state": state, "armed": armed})))
}

// hasStoredNothing tells whether n's stored variables have initial values. It compares texts, since the values may be of different kinds.
func (m *model) hasStoredNothing(n *node) *ir.Expr {
	all := op(ir.OpAnd, truth(true))
	for _, s := range m.slots(n, survives) {
		isAsIn := func(init *ir.Expr) *ir.Expr {
			return op(ir.OpEq, op(ir.OpToString, s.get()), op(ir.OpToString, s.partOf(init)))
		}
		if init := asAtFirst(s.v.Init, m.firsts); s.v.InitIn {
			all.Args = append(all.Args, over(ir.OpExists, init, isAsIn))
		} else {
			all.Args = append(all.Args, isAsIn(init))
		}
	}
	return all
}

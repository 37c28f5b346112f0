package node

import "instep/internal/engine/clients/port"

// Status is what the node says of itself, in the tools' terms.
func (n *Node) Status() port.Status {
	declared := &n.design.Declared
	if declared.StatusByName {
		return declared.Status.Interpret(declared.Status.Pick(n.Machine().Report()))
	}
	return declared.Status.Interpret(n.Machine().Status())
}

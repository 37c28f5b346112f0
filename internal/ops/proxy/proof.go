package proxy

import (
	"errors"
	"slices"
)

// A node that is cut off from its peers, or has been removed, goes on answering by its old passwords and addresses.
// So its word counts only with a proof that its group is behind it: a read, which a leader answers once a majority has confirmed it.

var errUnproven = errors.New("it has not shown that a majority follows it")

// withProof ends a script for a node's address with that read. In a design without TICKET, the node's claim to lead stands in.
func (p *proxy) withProof(s script, addr string) script {
	i := slices.IndexFunc(p.groups, func(g *group) bool { return slices.Contains(g.addrs, addr) })
	if ticket := p.commands["ticket"]; i < 0 || ticket.arity != 2 || ticket.key != 1 || ticket.effect != reads {
		return s.add("HELLO")
	}
	return s.add("TICKET", p.groups[i].key)
}

// isProven reads the replies to such a script.
func isProven(replies [][]byte) bool {
	proof := replies[len(replies)-1]
	return proof[0] == ':' || claimsToLead(proof)
}

func claimsToLead(hello []byte) bool { return content(field(parse(hello), "role")) == "master" }

package schema

import (
	"slices"
	"strconv"
)

// Each node of plain processes has a courier, whose id is the node's last. Those ids follow the design's
// largest, so they can differ between two of its versions, and with them the keys of what couriers store.

// Couriers tells how the couriers of one version of a design are numbered in another.
type Couriers struct {
	from, to *Schema
}

// CouriersBetween matches the couriers of two versions by their nodes.
func CouriersBetween(from, to *Schema) Couriers { return Couriers{from, to} }

// Has reports whether a node has a courier in both versions. Earlier releases mark neither
// couriers nor their variables, so one version's word is enough if both have such variables.
func (c Couriers) Has(node int) bool {
	if node >= min(len(c.from.Nodes), len(c.to.Nodes)) {
		return false
	}
	says := func(s *Schema) bool {
		return s.Nodes[node].Role < len(s.Roles) && s.Roles[s.Nodes[node].Role].HasCourier
	}
	isKeyed := func(v Var) bool { return c.Keys(v.Name) }
	return (says(c.from) || says(c.to)) && c.from.hasVar(isKeyed) && c.to.hasVar(isKeyed)
}

// Keys reports whether couriers' ids are the keys of a variable.
func (c Couriers) Keys(name string) bool {
	says := func(v Var) bool { return v.ByCourier && v.Name == name }
	return c.from.hasVar(says) || c.to.hasVar(says)
}

func (s *Schema) hasVar(is func(Var) bool) bool {
	return slices.ContainsFunc(s.Roles, func(r Role) bool { return slices.ContainsFunc(r.Vars, is) })
}

// Moves gives each courier's new id by its old one. It is nil if all keep theirs.
func (c Couriers) Moves() map[int64]int64 {
	moves := map[int64]int64{}
	anyMoves := false
	for node := range c.from.Nodes {
		if !c.Has(node) {
			continue
		}
		was, now := c.from.Nodes[node].courier(), c.to.Nodes[node].courier()
		moves[was] = now
		anyMoves = anyMoves || was != now
	}
	if !anyMoves {
		return nil
	}
	return moves
}

func (n Node) courier() int64 {
	id, _ := strconv.ParseInt(n.IDs[len(n.IDs)-1], 10, 64) // the compiler wrote it from an integer
	return id
}

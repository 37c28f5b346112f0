package cluster

import (
	"fmt"
	"slices"

	"instep/internal/compile/build"
	"instep/internal/model/migrate"
	"instep/runtime/schema"
)

// requireOwnParts refuses a change unless the text of its migrations shows that each node's data comes from that node's.
// It stands in for the check of a change, which tries them on the model's data.
func (o Options) requireOwnParts(source, target *version) error {
	route, err := schema.RouteBetween(source.Schema, target.Schema)
	if err != nil || o.isApproved || len(route.Stages) == 0 {
		return nil // requireStorage tells of an error
	}
	before, err := source.holdings()
	if err != nil {
		return nil // a design that cannot be read must still be replaceable
	}
	after, err := target.holdings()
	if err != nil {
		return err
	}
	owner := target
	if route.Back {
		owner = source
	}
	history, err := build.Migrations(owner.buildOptions())
	if err != nil {
		return err
	}
	for index := range min(len(source.Schema.Nodes), len(target.Schema.Nodes)) {
		for _, made := range storedParts(target.Schema, after, index) {
			if !route.Makes(made.Var) {
				continue
			}
			for _, read := range history.Sources(route, made) {
				i := slices.IndexFunc(before, func(h build.Holding) bool { return h.Node != index && h.Overlaps(read) })
				if i >= 0 {
					return fmt.Errorf("on node %d, the migration of %s may read another node's part of %s, which only node %d has\n"+
						"    hint: make each part from its own, as in [s \\in DOMAIN old.%[3]s |-> F(old.%[3]s[s])]; "+
						"if it does so already, let the upgrade's check show that, without --unchecked", index, made.Var, read.Var, before[i].Node)
				}
			}
		}
	}
	return nil
}

// storedParts lists the data of a node: its parts of the globals that are shared out, and its other stored variables.
func storedParts(s *schema.Schema, holdings []build.Holding, index int) (parts []migrate.Part) {
	for _, h := range holdings {
		if h.Node == index {
			parts = append(parts, h.Part)
		}
	}
	for _, v := range s.Roles[s.Nodes[index].Role].Vars {
		if v.Durable && !slices.ContainsFunc(holdings, func(h build.Holding) bool { return h.Var == v.Name }) {
			parts = append(parts, migrate.Part{Var: v.Name})
		}
	}
	return parts
}

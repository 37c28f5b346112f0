package gogen

import (
	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/runtime/schema"
)

// design declares the node.Design, and lists the nodes in the schema.
func (g *generator) design(machines []*machine) []tree.Decl {
	var settings, roles []goExpr
	for _, r := range g.Resources {
		for range g.resources[r].count {
			settings = append(settings, g.resources[r].settings.Noted(r.Var.Short))
		}
	}
	vars := tree.SliceOf(inNode("Vars"))
	for _, m := range machines {
		role := []goExpr{
			tree.Keyed("Processes", tree.Int(len(m.role.Processes))),
			tree.Keyed("Reads", tree.Tall(vars, m.stepReads...)),
			tree.Keyed("Branches", tree.Tall(tree.SliceOf(vars), m.branchReads...)),
		}
		if m.role.ReadsBoot {
			role = append(role, tree.Keyed("ReadsBoot", tree.Bool(true)))
		}
		if m.role.WritesBoot {
			role = append(role, tree.Keyed("WritesBoot", tree.Bool(true)))
		}
		roles = append(roles, tree.Tall(nil, role...).Noted(m.name))
	}
	fields := []goExpr{
		tree.Keyed("Schema", tree.Name("description")),
		tree.Keyed("New", tree.Name("newNode")),
		tree.Keyed("Explain", positions.Dot("Explain")),
		tree.Keyed("Positions", positions),
		tree.Keyed("Coarse", tree.Bool(g.options.Coarse)),
		tree.Keyed("Settings", tree.Tall(tree.SliceOf(inNode("Settings")), settings...)),
		tree.Keyed("Roles", tree.Tall(tree.SliceOf(inNode("Role")), roles...)),
	}
	if decoders := g.decoders(); decoders != nil {
		fields = append(fields, decoders)
	}
	if len(g.Rules) > 0 {
		var rules []goExpr
		for _, f := range g.Rules {
			rules = append(rules, tree.Name(g.topLevel(f)))
		}
		boxed := tree.Param{Type: g.goType(types.BoxedType)}
		rule := tree.TypeOf(&tree.Func{Params: []tree.Param{boxed}, Results: []tree.Param{boxed}})
		fields = append(fields, tree.Keyed("Rules", tree.Tall(tree.SliceOf(rule), rules...)))
	}
	design := tree.Tall(inNode("Design"), fields...)
	return []tree.Decl{
		&tree.Values{Doc: []string{"Design is the compiled design."}, Keyword: "var", Specs: []tree.Spec{{Name: "Design", Value: design.Addr()}}},
		g.constructor(machines),
		embedded,
	}
}

// constructor writes newNode.
func (g *generator) constructor(machines []*machine) tree.Decl {
	w := g.newWriter()
	index := w.param("i", intType)
	w.gives(inNode("Machine"))
	var cases tree.Block
	for role, m := range machines {
		for _, ids := range m.role.Nodes {
			described := schema.Node{Name: ids[0].Text(), Role: role}
			fields := []goExpr{tree.Keyed("index", index)}
			for i, p := range m.role.Processes {
				described.IDs = append(described.IDs, ids[i].Text())
				fields = append(fields, tree.Keyed(m.selves[p], w.literal(ids[i], p.ID)))
			}
			cases = append(cases, tree.Case(tree.Int(len(g.schema.Nodes)), w.capture(func() {
				n := w.define("n", tree.Composite(tree.Name(m.name), fields...).Addr(), nil)
				w.do(n.Method(m.begin))
				w.returns(n)
			})...))
			g.schema.Nodes = append(g.schema.Nodes, described)
		}
	}
	w.emit(tree.Switch(index, cases...), tree.Return(tree.Nil))
	return w.finish("newNode", "newNode makes node i of a group.")
}

// embedded reads the file that assemble writes beside the Go.
var embedded = &tree.Fixed{Imports: []string{"embed", "encoding/json", dataPath, "instep/runtime/schema"}, Text: `//go:embed schema.json
var schemaJSON []byte

// description describes what the nodes record, and positions says where in the design each line of steps.go comes from.
var description, positions = func() (*schema.Schema, data.Positions) {
	var file struct {
		Schema    *schema.Schema
		Positions data.Positions
	}
	if err := json.Unmarshal(schemaJSON, &file); err != nil {
		panic(err)
	}
	return file.Schema, file.Positions
}()
`}

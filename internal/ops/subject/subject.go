// Package subject describes a design for the tools that test it: what its clients may
// send, what they must get, and which faults it claims to survive.
package subject

import (
	"context"
	"slices"
	"sync"

	"instep/internal/compile/build"
	"instep/internal/engine/clients/channel"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/layout"
	"instep/internal/model/project"
	"instep/internal/ops/sequential"
	"instep/internal/ops/workload"
	"instep/runtime/node"
	"instep/runtime/schema"
)

// Subject is a design under test.
type Subject struct {
	Project     *project.Project
	Lib         []string
	Built       *build.Result
	Description *workload.Description
	// Specification is nil if the design has none.
	Specification *sequential.Specification

	production lower.Options
	models     func() ([]*ir.Design, error)
}

// Open compiles a design to Go, whether or not it has passed its checks, and describes it.
// constants has values, as TLA+ text, that replace the settings'.
func Open(ctx context.Context, p *project.Project, lib []string, constants map[string]string) (*Subject, error) {
	built, err := build.Source(ctx, build.Options{Project: p, Lib: lib, Constants: constants, Unchecked: true})
	if err != nil {
		return nil, err
	}
	s := &Subject{Project: p, Lib: lib, Built: built}
	s.models = sync.OnceValues(s.loadModels)
	s.Description = &workload.Description{Ports: s.ports(), Symbols: built.Schema.Symbols}
	s.Description.Numbers, s.Description.Bounds = s.numbers()
	eachExpression(s.compiledProcesses(), func(e *ir.Expr) {
		s.Description.Measures = s.Description.Measures || e.Op == ir.OpSize || e.Op == ir.OpLen
	})
	s.production = p.Production(lib)
	s.production.Constants = built.Constants
	if err := s.addExamples(); err != nil {
		return nil, err
	}
	s.Specification, err = sequential.Load(p, s.production, built.Schema, s.Description.Ports)
	if err != nil {
		return nil, err
	}
	s.Description.Words = s.words()
	if s.Specification != nil {
		s.Specification.Survey(s.Description)
	}
	return s, nil
}

// Has reports whether the design has a resource of this kind.
func (s *Subject) Has(kind string) bool {
	return slices.ContainsFunc(s.Built.Schema.Resources, func(r schema.Resource) bool { return r.Kind == kind })
}

// HasKeys reports whether a history may have any length, and leave out requests about other names.
func (s *Subject) HasKeys() bool { return s.Specification == nil || s.Specification.HasKeys() }

// ports lists the ports and channels that listen for clients.
func (s *Subject) ports() (ports []workload.Port) {
	all := s.Built.Schema.Resources
	declared := s.Built.Declared()
	for res, r := range all {
		if !s.Project.Listens(r.Name, r.Kind == node.KindPort) {
			continue
		}
		p := workload.Port{Resource: r, Index: res, Declared: declared.Ports[r.Name], Nodes: s.nodesThatUse(r.Name)}
		if settings := s.Project.Resources[r.Name]; r.Kind != node.KindPort {
			channels := node.Design{Schema: s.Built.Schema, Settings: make([]node.Settings, len(all))}
			channels.Settings[res] = node.Settings{Protocol: settings.Kind, Replies: settings.Replies}
			p.Resource = channel.New(&channels, res).Port
		}
		ports = append(ports, p)
	}
	return ports
}

// nodesThatUse gives the indices of the nodes whose steps read or write a resource.
func (s *Subject) nodesThatUse(resource string) (nodes []int) {
	roles := s.Built.Compiled().Layout.Roles
	for index, n := range s.Built.Schema.Nodes {
		role := slices.IndexFunc(roles, func(r *layout.Role) bool { return r.Name == s.Built.Schema.Roles[n.Role].Name })
		uses := false
		eachStatement(roles[role].Processes, func(stmt ir.Stmt) {
			view, _ := ir.Access(stmt)
			uses = uses || view != nil && view.Var.Name == resource
		})
		if uses {
			nodes = append(nodes, index)
		}
	}
	return nodes
}

func eachStatement(processes []*ir.Process, visit func(ir.Stmt)) {
	for _, p := range processes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, visit)
		}
	}
}

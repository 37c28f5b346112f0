package cluster

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/runtime/schema"
)

// The cluster file knows a node, and so its data, by its position in the design, and a port's address too.
// It is laid out for the first design. So a later one must fit that layout, and keep what it shares with the last in place.

// requirePlaces refuses a change that would give a node's data or a port's address to another, or that the cluster has no room for.
func (f *Folder) requirePlaces(source, target *version) error {
	if err := keepProcesses(source.Schema, target.Schema); err != nil {
		return err
	} else if err := keepInstances(source.Schema, target.Schema); err != nil {
		return err
	} else if err := keepHoldings(source, target); err != nil {
		return err
	}
	for _, n := range f.Group(0) {
		if was := f.Hosts[n.Host].Embedded; was != isEmbedded(target.Schema, n.Index, target.Project.Embedded) {
			return fmt.Errorf("the design changes whether node %s is embedded, which is fixed when a cluster is made", target.Schema.Nodes[n.Index].Name)
		}
	}
	ports := f.addressed(target)
	if room := max(f.Ports, 1); len(ports) > room {
		return fmt.Errorf("port %s would have no address: the cluster was made with %d for each node\n"+
			"    hint: take the new requests at a port that the design has", ports[len(ports)-1], room)
	}
	return keepPorts(f.addressed(source), ports)
}

// keepProcesses requires that a process of both versions is on one node in both. A courier is known by its node, and not by its id.
func keepProcesses(source, target *schema.Schema) error {
	couriers := schema.CouriersBetween(source, target)
	declared := func(s *schema.Schema) (ids [][]string) {
		for i, n := range s.Nodes {
			if couriers.Has(i) {
				n.IDs = n.IDs[:len(n.IDs)-1]
			}
			ids = append(ids, n.IDs)
		}
		return ids
	}
	after := declared(target)
	for was, ids := range declared(source) {
		for _, id := range ids {
			if now := slices.IndexFunc(after, func(ids []string) bool { return slices.Contains(ids, id) }); now >= 0 && now != was {
				return fmt.Errorf("process %s would get another node's data and address: it was on node %d of its group, and is now on node %d\n"+
					"    hint: declare the processes in the order that they had, and keep those of a [[node]] together", id, was, now)
			}
		}
	}
	return nil
}

// keepInstances requires that the variables of each process of a node stay with its id. They are stored under the process's
// name, and the instances of a node that is single get their names by the order of their ids.
func keepInstances(source, target *schema.Schema) error {
	for index := range min(len(source.Nodes), len(target.Nodes)) {
		before, after := storingInstances(source, index), storingInstances(target, index)
		for _, process := range slices.Sorted(maps.Keys(after)) {
			was, now := before[process], after[process]
			if was != "" && was != now && (slices.Contains(target.Nodes[index].IDs, was) || slices.Contains(source.Nodes[index].IDs, now)) {
				return fmt.Errorf("process %s would get the data of %s, since the instances of one node are stored in the order of their ids\n"+
					"    hint: keep the ids that it has, and give a new one an id that comes after them all", now, was)
			}
		}
	}
	return nil
}

// storingInstances gives the id of each process of a node that stores data, but for its courier's.
func storingInstances(s *schema.Schema, index int) map[string]string {
	n, ids := s.Nodes[index], map[string]string{}
	role := s.Roles[n.Role]
	if role.HasCourier {
		n.IDs = n.IDs[:len(n.IDs)-1]
	}
	if !slices.ContainsFunc(role.Vars, func(v schema.Var) bool { return v.Durable }) {
		return ids
	}
	for _, step := range role.Steps {
		if ids[step.Process] == "" && len(ids) < len(n.IDs) {
			ids[step.Process] = n.IDs[len(ids)]
		}
	}
	return ids
}

// keepHoldings requires that each part of a stored global stays its node's own, unless no other node has
// the variable, or a migration makes it anew.
func keepHoldings(source, target *version) error {
	route, err := schema.RouteBetween(source.Schema, target.Schema)
	if err != nil {
		return nil // requireStorage says so
	}
	before, err := source.holdings()
	if err != nil {
		return nil // the check of the change says that the cluster's design cannot be read
	}
	after, err := target.holdings()
	if err != nil {
		return err
	}
	for _, was := range before {
		if route.Makes(was.Var) || was.IsKeptIn(after) {
			continue
		}
		for index, n := range target.Schema.Nodes {
			stores := func(v schema.Var) bool { return v.Durable && v.Name == was.Var }
			if index != was.Node && slices.ContainsFunc(target.Schema.Roles[n.Role].Vars, stores) {
				return fmt.Errorf("a part of %s would no longer be node %d's own, though only that node has its data\n"+
					"    hint: leave each part with its node, and send its value in a message", was.Var, was.Node)
			}
		}
	}
	return nil
}

func (v *version) holdings() ([]build.Holding, error) {
	return build.Holdings(v.buildOptions(), v.Schema)
}

func (v *version) buildOptions() build.Options {
	return build.Options{Project: v.Project, Lib: v.Lib, Constants: v.Constants}
}

// keepPorts requires that a port of both lists has one position in both. An empty name stands for none.
func keepPorts(before, after []string) error {
	for was, name := range before {
		if now := slices.Index(after, name); name != "" && now >= 0 && now != was {
			return fmt.Errorf("port %s would get another port's address: it was number %d in the design, and is now number %d\n"+
				"    hint: declare the ports in the order that they had", name, was, now)
		}
	}
	return nil
}

// addressed names a version's ports, by the number of their address, up to the last one that any host listens on.
// A program reaches the JSON ports of its own node by name, so those are empty if every host is embedded.
func (f *Folder) addressed(v *version) (names []string) {
	someListen := slices.ContainsFunc(f.Hosts, func(h deploy.Host) bool { return !h.Embedded })
	for position, name := range listening(v.Schema, v.Project) {
		if someListen || v.Project.Resources[name].TakesCommands() {
			names = append(append(names, make([]string, position-len(names))...), name)
		}
	}
	return names
}

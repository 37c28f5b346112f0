package cluster

import (
	"fmt"
	"slices"

	"instep/internal/engine/process/deploy"
	"instep/runtime/schema"
)

// The cluster file knows a node, and so its data, by its position in the design, and a port's address too.
// It is laid out for the first design. So a later one must fit that layout, and keep what it shares with the last in place.

// requirePlaces refuses a change that would give a node's data or a port's address to another, or that the cluster has no room for.
func (f *Folder) requirePlaces(source, target *version) error {
	if err := keepPlaces("node", "data", nodeNames(source.Schema), nodeNames(target.Schema)); err != nil {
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
	return keepPlaces("port", "address", f.addressed(source), ports)
}

// keepPlaces requires that a name which is in both lists has one position in both. An empty name stands for nothing.
func keepPlaces(kind, what string, before, after []string) error {
	for was, name := range before {
		if now := slices.Index(after, name); name != "" && now >= 0 && now != was {
			return fmt.Errorf("%s %s would get another %[1]s's %[3]s: it was number %d in the design, and is now number %d\n"+
				"    hint: declare the %[1]ss in the order that they had", kind, name, what, was, now)
		}
	}
	return nil
}

func nodeNames(s *schema.Schema) (names []string) {
	for _, n := range s.Nodes {
		names = append(names, n.Name)
	}
	return names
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

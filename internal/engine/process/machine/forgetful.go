package machine

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"instep/internal/engine/process/deploy"
	"instep/runtime/schema"
)

// The cluster file says which hosts are forgetful under the first design. All its copies must agree,
// and a change of design reaches them one by one, so each folder notes what has changed since.

// Forgets reports whether a design's node of some index has nothing durable.
func Forgets(s *schema.Schema, index int) bool {
	return !slices.ContainsFunc(s.Roles[s.Nodes[index].Role].Vars, func(v schema.Var) bool { return v.Durable })
}

func (m Machine) forgetfulFile(host int) string {
	return filepath.Join(m.Dir, "bin", HostLock(host)+".forgetful")
}

// Forgetful reports whether a host has a node with nothing durable, under the last design that the folder knows it to have.
func (m Machine) Forgetful(host int) bool {
	text, err := os.ReadFile(m.forgetfulFile(host))
	if err != nil {
		return m.Hosts[host].Forgetful
	}
	return string(text) != "false"
}

// NoteDesign keeps Forgetful true to the design that some hosts have taken.
func (m Machine) NoteDesign(s *schema.Schema, hosts ...int) error {
	for _, host := range hosts {
		forgets := slices.ContainsFunc(m.NodesOn(host), func(n deploy.Node) bool { return Forgets(s, n.Index) })
		if forgets == m.Forgetful(host) {
			continue
		}
		if err := deploy.WriteFile(m.forgetfulFile(host), strconv.AppendBool(nil, forgets), 0o600); err != nil {
			return err
		}
	}
	return nil
}

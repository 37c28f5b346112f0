package serve

import (
	"regexp"

	"instep/internal/engine/host"
	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
	"instep/runtime/node"
)

// backupPort finds the first port for clients that declares a backup. It gives nil if none does.
func backupPort(d *node.Design) *admin.BackupPort {
	for nth, res := range clientPorts(d) {
		if declared := d.Declared.Ports[d.Schema.Resources[res].Name].Backup; declared != (declare.Backup{}) {
			return &admin.BackupPort{Port: nth, Restores: declared.Restores(), Holds: declared.Holds(), ClaimsTime: true}
		}
	}
	return nil
}

// loadingField finds the field in a record as TLA+ text, in which form a design reports it.
var loadingField = regexp.MustCompile(`(?:^\[|, )loading \|-> (TRUE|FALSE)`)

// shownNodes reports the host's nodes, and says of each whether a restore keeps it from serving.
func (s *server) shownNodes() []host.NodeReport {
	nodes := s.host.Nodes()
	if port := backupPort(s.config.Design); port == nil || !port.Restores {
		return nodes
	}
	for _, n := range nodes {
		record, _ := n.Vars[declare.RestoreVar].(string)
		if field := loadingField.FindStringSubmatch(record); field != nil {
			delete(n.Vars, declare.RestoreVar)
			if field[1] == "TRUE" {
				n.Vars[declare.RestoringVar] = true
				if serving := s.config.Design.Declared.Status.Serving; serving != "" {
					n.Vars[serving] = false
				}
			}
		}
	}
	return nodes
}

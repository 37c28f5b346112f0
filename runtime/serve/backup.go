package serve

import (
	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
	"instep/runtime/node"
)

// backupPort finds the first port for clients that declares a backup. It gives nil if none does.
func backupPort(d *node.Design) *admin.BackupPort {
	for nth, res := range clientPorts(d) {
		if declared := d.Declared.Ports[d.Schema.Resources[res].Name].Backup; declared != (declare.Backup{}) {
			return &admin.BackupPort{Port: nth, Restores: declared.Restores(), Holds: declared.Holds()}
		}
	}
	return nil
}

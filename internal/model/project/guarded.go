package project

import (
	"maps"
	"path/filepath"
	"slices"

	"instep/internal/front/diag"
	"instep/runtime/declare"
)

// refuseOpenedPorts keeps a port whose library has requests for the tools alone. Only declared commands keep those from its clients.
func (p *Project) refuseOpenedPorts() error {
	for _, dir := range p.Libraries {
		var library Settings
		if err := ReadTOML(filepath.Join(dir, FileName), &library); err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(library.Resources)) {
			if library.Resources[name].Backup != (declare.Backup{}) && !p.Resources[name].TakesCommands() {
				return diag.Errorf(diag.Pos{File: filepath.Join(p.Dir, FileName)}, "resource.%s must keep its library's protocol", name).
					Notef(diag.Pos{}, "without declared commands, any client could send the library's own requests, such as those of a restore")
			}
		}
	}
	return nil
}

package verify

import (
	"io/fs"
	"path/filepath"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/deploy"
)

// MarksFile is where checks of a whole cluster keep their progress.
func MarksFile(c *deploy.Cluster) string { return filepath.Join(c.Dir, marksFile) }

// OfLogs is a cluster's recording wherever it survives: in its hosts' folders and in their copies, on any machine.
func OfLogs(c *deploy.Cluster, logs *mirror.Logs) Recording {
	r := OfCluster(c)
	for id := range r.Hosts {
		r.Hosts[id].Logs = func() ([]fs.FS, error) { return logs.Of(id), nil }
		r.Hosts[id].Witness = func() []byte { return logs.Witness(id) }
	}
	return r
}

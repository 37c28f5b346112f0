package verify

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/versions"
)

// Recording is the logs of one cluster.
type Recording struct {
	Cluster          string // its id
	Groups, Replicas int
	Hosts            []Host // by id
	// Marks, if set, is the file in which a check with Follow keeps its progress for later ones.
	Marks string
	// Design, if set, is the folder of the cluster's own design, and Installed gives its schema's hash.
	Design    string
	Installed func() string
	// Sources, if set, gives the folder of the version of the design whose schema has a hash, or "".
	// A check follows nodes through the versions that it has.
	Sources func(hash string) string
}

// Host is one process's data folder, with its log's tail.
type Host struct {
	Dir   fs.FS
	Nodes []record.NodeID // by slot
	// Logs, if set, lists in place of Dir all the logs of the host that can be read, oldest first.
	// A log keeps its fs.FS, which must be comparable. Witness and Mark are about the last.
	Logs func() ([]fs.FS, error)
	// Witness, if set, reads the host's witness file. It gives nil if there is none.
	Witness func() []byte
	// Mark, if set, tells the host that the log with an id has been checked up to a position.
	Mark func(log uint64, position int64) error
}

// OfCluster is the recording in a cluster folder.
func OfCluster(c *deploy.Cluster) Recording {
	r := Recording{Cluster: c.ID, Groups: c.Groups, Replicas: c.Replicas, Marks: filepath.Join(c.Dir, marksFile)}
	r.Design = filepath.Join(c.Dir, "design")
	r.Installed = versions.Folder{Cluster: c}.Installed
	r.Sources = versions.Folder{Cluster: c}.Sources
	for id := range c.Hosts {
		witness := func() []byte {
			file, _ := os.ReadFile(c.Witness(id)) // without one, the log's end is reported as a gap
			return file
		}
		h := Host{
			Dir:     record.DirFS(c.DataDir(id), c.Witness(id)),
			Witness: witness,
			Mark: func(log uint64, position int64) error {
				if w := record.ReadWitness(witness()); w != nil && w.Log != log {
					return nil // the check is still in the log of a disk that the host has lost
				}
				return deploy.WriteFile(filepath.Join(c.DataDir(id), wal.CheckedFile), strconv.AppendInt(nil, position, 10), 0o600)
			},
		}
		for _, n := range c.NodesOn(id) {
			h.Nodes = append(h.Nodes, record.NodeID{Group: n.Group, Index: n.Index})
		}
		r.Hosts = append(r.Hosts, h)
	}
	return r
}

package feed

import (
	"errors"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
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
	// Generation, if set, asks a reader's host for the latest generation of a sender's machine that it may have
	// talked to so far. It gives 0 if that cannot be learnt.
	Generation func(reader, sender int) int

	Table *placement.Table
}

// Host says where one process's recording can be read.
type Host struct {
	Nodes []record.NodeID // by slot
	// Vacant lists the slots whose nodes are on other hosts. A node's whole past is in the log of the host that it is on.
	Vacant []int
	// Ancestors lists the hosts from whose log that of a fork goes on, its parent first.
	Ancestors []int
	// Machine names the host's machine. Only hosts of one machine have the same time of day.
	Machine string
	// Dir is the host's data folder, with its log's tail. It is nil for a keeper's own checker, which
	// reads only copies, and so can rely on what their keeper says will come.
	Dir fs.FS
	// Witness, if set, reads the host's witness file. It gives nil if there is none.
	Witness func() []byte
	// Receipt, if set, reads the host's receipt. It gives nil if there is none.
	Receipt func() *record.Receipt
	// Copies, if set, lists the parts that keepers have of the recording. Without a Dir, the oldest must come first.
	Copies func() ([]Copy, error)

	Table *placement.Table
}

// Held goes through the nodes that are on the host, with their slots.
func (h *Host) Held() iter.Seq2[int, record.NodeID] {
	return func(yield func(int, record.NodeID) bool) {
		for slot, n := range h.Nodes {
			if !slices.Contains(h.Vacant, slot) && !yield(slot, n) {
				return
			}
		}
	}
}

// ErrMoved says that a check would look for a node's events where they no longer are.
var ErrMoved = errors.New("nodes have moved since this folder's " + deploy.FileName + " was read")

// Copy is a part of a host's recording in a keeper's folder.
type Copy struct {
	Name   string // differs from that of the host's other copies, and never changes
	Dir    fs.FS
	Status func() (mirror.Status, error)
}

// MarksFile is where checks of a whole cluster keep their progress. It is in no host's data folder, so it outlives
// their disks and does not go back in time with them.
func MarksFile(c *deploy.Cluster) string { return filepath.Join(c.Dir, "checked.json") }

// OfCluster is the recording in the data folders of a cluster's folder, without copies.
func OfCluster(c *deploy.Cluster) Recording {
	return OfMachines(c, 0, nil, func(string) fs.FS { return mirror.Files(c) })
}

// OfMachines is a share's recording wherever it survives: in its hosts' data folders, and in the copies on some
// machines. filesOf gives a machine's mirror.Files. A machine that does not answer has nothing.
func OfMachines(c *deploy.Cluster, share int, keepers []string, filesOf func(machine string) fs.FS) Recording {
	r := describe(c)
	for id := range r.Hosts {
		h := &r.Hosts[id]
		files := filesOf(c.Hosts[id].Machine)
		h.Dir = mirror.DataOf(files, id)
		h.Witness = func() []byte {
			file, _ := mirror.WitnessOf(files, id) // without one, the log's end counts as lost
			return file
		}
		h.Receipt = func() *record.Receipt { return mirror.ReceiptOf(files, id) }
		if len(keepers) == 0 {
			continue
		}
		h.Copies = func() (copies []Copy, _ error) {
			for _, keeper := range keepers {
				parts, err := mirror.AllParts(filesOf(keeper), share, id)
				if err != nil && !errors.Is(err, mirror.ErrUnavailable) {
					return nil, err
				}
				copies = append(copies, copiesOf(keeper, parts)...)
			}
			return copies, nil
		}
	}
	return r
}

// OfKeeper is a share's recording as this machine's keeper has it.
func OfKeeper(c *deploy.Cluster, share int) Recording {
	r := describe(c)
	for id := range r.Hosts {
		r.Hosts[id].Copies = func() ([]Copy, error) {
			parts, err := mirror.Parts(mirror.Files(c), share, id)
			return copiesOf("", parts), err
		}
	}
	return r
}

func copiesOf(machine string, parts []mirror.Part) (copies []Copy) {
	for _, p := range parts {
		copies = append(copies, Copy{machine + "/" + p.Name, p.Dir, p.Status})
	}
	return copies
}

// describe gives a cluster's recording, without anything to read.
func describe(c *deploy.Cluster) Recording {
	r := Recording{Cluster: c.ID, Groups: c.Groups, Replicas: c.Replicas, Marks: MarksFile(c), Table: &c.Table}
	r.Design = filepath.Join(c.Dir, "design")
	r.Installed = versions.Folder{Cluster: c}.Installed
	r.Sources = versions.Folder{Cluster: c}.Sources
	r.Generation = Generations(c)
	r.Hosts = make([]Host, len(c.Hosts))
	for id := range r.Hosts {
		r.Hosts[id] = Host{Machine: c.Hosts[id].Machine, Table: r.Table, Vacant: c.Vacant(id)}
		if h := c.Hosts[id]; h.IsFork {
			r.Hosts[id].Ancestors = append([]int{h.Parent}, r.Hosts[h.Parent].Ancestors...)
		}
		for _, n := range c.Logged(id) {
			r.Hosts[id].Nodes = append(r.Hosts[id].Nodes, record.NodeID{Group: n.Group, Index: n.Index})
		}
	}
	return r
}

// HasSources reports whether the version of the design whose schema has a hash is at hand.
func (r *Recording) HasSources(hash string) bool { return r.Sources != nil && r.Sources(hash) != "" }

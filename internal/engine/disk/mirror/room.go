package mirror

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
)

// A machine's copies have a budget: half of the disk that they, its hosts and nobody take, or less if the hosts' state
// needs more. With a disk budget for each host, they get a third as much as the hosts together, for each keeper that a log has.
const (
	// The hosts need stateRoom times the size of their state.
	stateRoom = 3
	// The copies always get 1/leastShare, and pause when less than 1/reserveShare is free.
	leastShare, reserveShare = 16, 32
	// measureEvery is the time between two readings of the disk.
	measureEvery = time.Second
	// There is another whenever the streams have brought 1/growthShare of the budget.
	growthShare = 16
)

// Keepers is how many other machines keep each host's log, if there are so many. Its end then outlives the host's machine and one more.
const Keepers = 2

// Room judges how short of disk a machine's copies are.
type Room struct {
	cluster *deploy.Cluster
	hosts   []int
	keepers int64 // of each log

	mu       sync.Mutex
	copiers  []*Copier
	measured time.Time
	pressure Pressure
	budget   int64
	grown    int64 // since the last reading
}

// NewRoom makes a machine's.
func NewRoom(c *deploy.Cluster, machine string) *Room {
	others := len(c.Machines()) - 1
	return &Room{cluster: c, hosts: c.HostsOf(machine), keepers: int64(min(max(others, 1), Keepers))}
}

func (r *Room) add(c *Copier) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.copiers = append(r.copiers, c)
}

// Pressure gives a recent reading.
func (r *Room) Pressure() Pressure { return r.grow(0) }

// grow notes that a stream has brought some bytes, and gives a reading that counts nearly all so far.
func (r *Room) grow(bytes int64) Pressure {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grown += bytes
	if r.grown > r.budget/growthShare || time.Since(r.measured) >= max(measureEvery, time.Duration(len(r.hosts))*measureEvery/100) {
		r.pressure = r.measure()
		r.measured, r.grown = time.Now(), 0
		streams := slices.DeleteFunc(slices.Clone(r.copiers), func(c *Copier) bool { return !c.isReceiving() })
		for _, c := range r.copiers {
			// The other half is for bases, and for segments that have been checked only in part.
			c.Allow(r.budget/2/int64(max(len(streams), 1)), r.pressure)
		}
	}
	return r.pressure
}

func (r *Room) measure() Pressure {
	free, _, err := kernel.SpaceAt(r.cluster.Dir)
	if err != nil {
		return Full
	}
	var copies, state, arriving int64
	for _, c := range r.copiers {
		copies += c.Size()
		arriving += c.mayFetch()
	}
	all := free + copies
	for _, host := range r.hosts {
		folder, last := measureData(r.cluster.DataDir(host))
		all += folder
		state += last
	}
	budget := max(min(all/2-arriving, all-stateRoom*state), all/leastShare)
	if r.cluster.DiskMiB > 0 {
		budget = min(budget, r.cluster.DiskMiB<<20*int64(len(r.hosts))*r.keepers/3)
	}
	r.budget = budget
	switch {
	case free < all/reserveShare:
		return Full
	case copies > budget:
		return Short
	case copies > budget/2:
		return Tight
	}
	return Roomy
}

// measureData gives the size of a data folder, and that of its nodes' last checkpoints.
func measureData(dir string) (folder, state int64) {
	entries, _ := os.ReadDir(dir) // a folder that is gone takes no room
	last := map[int]int64{}
	for _, e := range entries {
		info, err := e.Info()
		if err != nil {
			continue // it has been removed since
		}
		folder += info.Size()
		if c, ok := record.CheckpointOf(e.Name()); ok {
			state += info.Size() - last[c.Slot]
			last[c.Slot] = info.Size()
		}
	}
	return folder, state
}

// KeptBytes is how much this machine's copies take.
func KeptBytes(c *deploy.Cluster) (total int64) {
	_ = filepath.WalkDir(Dir(c), func(_ string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return nil // what cannot be read has been removed since
		}
		if info, err := e.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// RemoveOldCopies deletes the copies that hosts of release 0.3.0 kept.
func RemoveOldCopies(c *deploy.Cluster) {
	folders, _ := fs.Glob(os.DirFS(Dir(c)), oldCopies) // the pattern is well formed
	for _, name := range folders {
		_ = os.RemoveAll(filepath.Join(Dir(c), name)) // the next start tries again
	}
}

package serve

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"instep/internal/engine/process/deploy"
)

// A machine notes in run/ which replacement machines its hosts have met. By that, `replace` tells a repeated run
// from one that names the address of a replacement which has died in its turn.

// successorName is the format of such a note's name, with a host and its generation. The file is empty.
const successorName = "met-%d-%d"

// successors is what a host's process has noted.
type successors struct {
	noted   sync.Map // of names
	writers sync.WaitGroup
}

// noteSuccessors is called on the loop, which does not wait for the disk. A note that fails is made again at the next call.
func (s *server) noteSuccessors() {
	if s.config.Cluster.Revision == 1 {
		return
	}
	for host, generation := range s.host.Met() {
		if generation == 1 {
			continue
		}
		name := fmt.Sprintf(successorName, host, generation)
		if _, isNoted := s.successors.noted.LoadOrStore(name, true); isNoted {
			continue
		}
		s.successors.writers.Go(func() {
			if deploy.WriteFile(filepath.Join(s.machine.Dir, "run", name), nil, 0o600) != nil {
				s.successors.noted.Delete(name)
			}
		})
	}
}

// notedSuccessors reads the notes in a cluster's folder, and gives the latest generation of each host that has one.
func notedSuccessors(dir string) map[int]int {
	latest := map[int]int{}
	entries, _ := os.ReadDir(filepath.Join(dir, "run")) // without the folder, nothing is noted
	for _, entry := range entries {
		var host, generation int
		if _, err := fmt.Sscanf(entry.Name(), successorName, &host, &generation); err == nil {
			latest[host] = max(latest[host], generation)
		}
	}
	return latest
}

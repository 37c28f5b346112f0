package budget

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cgroup is one of the cgroups that the process is in.
type cgroup struct {
	id    string // the number of its folder's inode, which is the same in every namespace
	limit int64
}

// cgroups reads the process's memory cgroups, of version 1 or 2.
type cgroups struct {
	proc   string              // where procfs is mounted
	mounts []*procfs.MountInfo // nil until they have been read
}

// read gives the process's own cgroup and those above it, as far as they can be seen.
func (c *cgroups) read() (groups []cgroup) {
	for _, dir := range c.folders() {
		var stat unix.Stat_t
		if unix.Stat(dir, &stat) == nil {
			groups = append(groups, cgroup{strconv.FormatUint(stat.Ino, 10), limitIn(dir)})
		}
	}
	return groups
}

func (c *cgroups) folders() []string {
	fs, err := procfs.NewFS(c.proc)
	if err != nil {
		return nil
	}
	self, err := fs.Self()
	if err != nil {
		return nil
	}
	if c.mounts == nil {
		c.mounts, _ = self.MountInfo() // without them no cgroup is found
	}
	memberships, _ := self.Cgroups()
	// A controller that is in a hierarchy of version 1 is not in that of version 2, which is number 0.
	i := slices.IndexFunc(memberships, func(m procfs.Cgroup) bool { return slices.Contains(m.Controllers, "memory") })
	if i < 0 {
		i = slices.IndexFunc(memberships, func(m procfs.Cgroup) bool { return m.HierarchyID == 0 })
	}
	if i < 0 {
		return nil
	}
	for _, mount := range slices.Backward(c.mounts) {
		path, err := filepath.Rel(mount.Root, memberships[i].Path)
		if err == nil && filepath.IsLocal(path) && shows(mount, memberships[i]) {
			return ancestry(mount.MountPoint, path)
		}
	}
	return nil
}

// shows reports whether a mount is of a cgroup's hierarchy.
func shows(mount *procfs.MountInfo, membership procfs.Cgroup) bool {
	if membership.HierarchyID == 0 {
		return mount.FSType == "cgroup2"
	}
	_, memory := mount.SuperOptions["memory"]
	return mount.FSType == "cgroup" && memory
}

// ancestry lists the folders from root/path up to root.
func ancestry(root, path string) (folders []string) {
	for ; path != "."; path = filepath.Dir(path) {
		folders = append(folders, filepath.Join(root, path))
	}
	return append(folders, root)
}

// limitIn is the least limit in a cgroup's folder. A file that is missing, or says "max", sets none.
func limitIn(dir string) int64 {
	limit := int64(math.MaxInt64)
	for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		if n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, n)
		}
	}
	return limit
}

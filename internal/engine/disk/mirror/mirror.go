// Package mirror keeps a copy of each host's log on another machine, and reads a log from wherever it survives.
//
// A host streams its log, byte for byte, to its keeper: a host on the far side of the ring of machines.
// A block goes to that socket before any message that it caused goes to another, so the copy has whatever
// another node has seen. The host never waits. If the keeper falls behind, the stream catches up from the
// log's files, and if the keeper is down, the next one stands in.
//
// A copy is a folder of segments and checkpoints, like a data folder:
//
//	copies/host-7/3-00c0ffee00c0ffee    host 7 keeps this log of host 3
//
// The keeper does not flush it until its host has begun another log. The log's own disk has all but the last instant, and a copy is needed only
// when that disk or its machine is lost.
//
// Every call is a POST to a host's admin address, with the cluster's token, and TLS if the links have it.
package mirror

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
)

// maxKeepers is how many hosts may in turn keep one log.
const maxKeepers = 4

// Keepers lists the hosts that keep a host's copy. Each stands in while those before it are down.
func Keepers(c *deploy.Cluster, host int) (keepers []int) {
	rank := slices.Index(c.HostsOf(c.Hosts[host].Machine), host)
	for _, hosts := range c.Across(host, maxKeepers) {
		keepers = append(keepers, hosts[rank%len(hosts)])
	}
	return keepers
}

// Dir is the folder of the copies that a host keeps.
func Dir(c *deploy.Cluster, keeper int) string {
	return filepath.Join(c.Dir, "copies", "host-"+strconv.Itoa(keeper))
}

// LogID names one log of a host, which has a new one for each disk.
type LogID struct {
	Host int    `json:"host"`
	Log  uint64 `json:"log"`
}

// folder is the name of a copy's folder.
func (id LogID) folder() string { return fmt.Sprintf("%d-%016x", id.Host, id.Log) }

func parseFolder(name string) (id LogID, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%x", &id.Host, &id.Log)
	return id, err == nil && id.folder() == name
}

// file is a segment or a checkpoint.
type file struct {
	Name     string `json:"name"`
	Size     int64  `json:"size"`
	Modified int64  `json:"modified"` // in nanoseconds since 1970
}

// listFiles lists a folder's segments, oldest first, and its checkpoints. A folder that is missing has none.
func listFiles(dir fs.FS) (segments, checkpoints []file) {
	entries, _ := fs.ReadDir(dir, ".")
	for _, e := range entries {
		info, err := e.Info()
		if err != nil {
			continue // it has been removed since
		}
		f := file{e.Name(), info.Size(), info.ModTime().UnixNano()}
		if _, ok := record.SegmentNumber(f.Name); ok {
			segments = append(segments, f)
		} else if _, ok := record.CheckpointOf(f.Name); ok {
			checkpoints = append(checkpoints, f)
		}
	}
	return segments, checkpoints
}

func (f file) number() int {
	number, _ := record.SegmentNumber(f.Name)
	return number
}

func (f file) checkpoint() record.CheckpointFile {
	c, _ := record.CheckpointOf(f.Name)
	return c
}

// position is that of a checkpoint, or 0 for any other file.
func (f file) position() int64 { return f.checkpoint().Position }

func totalSize(files []file) (size int64) {
	for _, f := range files {
		size += f.Size
	}
	return size
}

// firstHeader is the header of the first of these segments that has one, or nil.
func firstHeader(dir fs.FS, segments []file) *record.Segment {
	for _, f := range segments {
		if r, err := record.ReadSegment(dir, f.number()); err == nil {
			return r.First()
		}
	}
	return nil
}

// readToEnd follows a log from the start of a segment to its end.
func readToEnd(dir fs.FS, segment int) (record.Cursor, error) {
	r, err := record.ReadSegment(dir, segment)
	if err != nil {
		return record.Cursor{}, err
	}
	defer r.Close()
	for r.Next() {
	}
	if r.Segment == nil {
		return record.Cursor{}, errors.Join(record.ErrDamaged, r.Err())
	}
	return r.Cursor(), r.Err()
}

package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"instep/runtime/record"
)

const (
	asidePrefix = "damaged-"
	// keptIncidents is how many recoveries' worth of damaged files are kept.
	keptIncidents = 3
)

// Nodes is the state that recovery rebuilds.
type Nodes interface {
	// Reset puts every node in its initial state.
	Reset()
	// Restore loads a checkpoint. It is called for several nodes at once.
	Restore(c *record.Checkpoint, state string) error
	// Replay runs recorded events again.
	Replay(slot int, events string) error
}

// Found is what recovery found.
type Found struct {
	// Empty says that there was no log to go on from, and New that there was no trace of one either.
	Empty, New bool
	// Witness is nil unless it vouches for the log.
	Witness *record.Witness
}

// ErrUnsettled says that a log ends with steps of another design.
var ErrUnsettled = errors.New("the log ends with steps of another design; start and stop the program that wrote it, or let it settle the log")

// recovery is the state of one Open.
type recovery struct {
	*Log
	target  Nodes
	folder  *record.Folder
	seen    *record.Witness
	vouched bool
	reader  *record.Reader // at the end of the log; nil if there is none
	end     record.End
	aside   string // the prefix for files that are set aside
}

// Open recovers the nodes from a disk, and begins a new segment. The caller then
// records their boots, and flushes before any of them takes a step.
func Open(cfg Config, nodes Nodes) (*Log, Found, error) {
	cfg.Retain = max(cmp.Or(cfg.Retain, 2<<30), 16<<10)
	r := &recovery{Log: &Log{Config: cfg}, target: nodes}
	memory, err := cfg.Disk.Witness(record.WitnessSize(len(cfg.Identity.Nodes)))
	if err != nil {
		return nil, Found{}, fmt.Errorf("witness: %w", err)
	}
	r.seen = record.ReadWitness(memory)
	for done := false; !done; {
		if done, err = r.attempt(); err != nil {
			return nil, Found{}, err
		}
	}
	found := Found{Empty: r.reader == nil, New: r.reader == nil && r.seen == nil && r.aside == ""}
	if r.vouched {
		found.Witness = r.seen
	}
	if err := r.resume(); err != nil {
		return nil, Found{}, err
	}
	r.memory = memory
	r.witness = record.Witness{Log: r.header.Log, Place: r.place, Armed: make([]byte, (len(r.nodes)+7)/8)}
	if r.vouched {
		copy(r.witness.Armed, r.seen.Armed)
	}
	r.witness.Store(memory, 0)
	r.witness.Store(memory, 1)
	return r.Log, found, nil
}

// attempt tries to recover from each node's last checkpoint. If it sets a file aside, it is not done.
func (r *recovery) attempt() (done bool, err error) {
	if r.folder, err = record.List(r.Disk); err != nil {
		return false, err
	}
	r.target.Reset()
	r.reader, r.vouched, r.nodes = nil, false, make([]saved, len(r.Identity.Nodes))
	if len(r.folder.Segments) == 0 {
		return true, r.abandon()
	}
	for _, s := range r.folder.Segments {
		if s.Cluster != r.Identity.Cluster || s.Host != r.Identity.Host || !slices.Equal(s.Nodes, r.Identity.Nodes) {
			return false, fmt.Errorf("%s belongs to host %d of cluster %s, with %d nodes; this is host %d of cluster %s, with %d",
				record.SegmentName(s.Number), s.Host, s.Cluster, len(s.Nodes), r.Identity.Host, r.Identity.Cluster, len(r.nodes))
		}
	}
	for _, c := range r.folder.Checkpoints {
		if c.Slot < 0 || c.Slot >= len(r.nodes) {
			return false, r.setAside(c.Name())
		}
		r.nodes[c.Slot].positions = append(r.nodes[c.Slot].positions, c.Position)
	}
	from := r.nodes[0].last()
	for i := range r.nodes {
		from = min(from, r.nodes[i].last())
	}
	if from < r.folder.Segments[0].Start.Position {
		r.end = record.Shortened
		r.target.Reset()
		clear(r.nodes)
		return true, r.abandon()
	}
	places, bad, err := r.restore()
	if err == nil && len(bad) == 0 {
		bad, err = r.replay(from, places)
	}
	if err != nil || len(bad) > 0 {
		return false, cmp.Or(err, r.setAside(bad...))
	}
	return true, nil
}

// abandon sets aside files from which the nodes cannot be rebuilt.
func (r *recovery) abandon() error {
	for _, c := range r.folder.Checkpoints {
		if err := r.setAside(c.Name()); err != nil {
			return err
		}
	}
	return r.dropSegments(-1)
}

// restore loads the checkpoints. It gives their places by slot, and the names of damaged ones.
func (r *recovery) restore() (places []record.Place, bad []string, err error) {
	places, bad = make([]record.Place, len(r.nodes)), make([]string, len(r.nodes))
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	for slot := range r.nodes {
		file := record.CheckpointFile{Slot: slot, Position: r.nodes[slot].last()}
		if file.Position == 0 {
			continue
		}
		jobs.Go(func() error {
			c, state, err := record.ReadCheckpoint(r.Disk, file)
			if errors.Is(err, record.ErrDamaged) {
				bad[slot] = file.Name()
				return nil
			} else if err != nil {
				return err
			}
			places[slot], r.nodes[slot].size = c.Place, int64(len(state))
			if err := r.target.Restore(c, state); err != nil {
				return fmt.Errorf("%s: %w", file.Name(), err)
			}
			return nil
		})
	}
	err = jobs.Wait()
	return places, slices.DeleteFunc(bad, func(name string) bool { return name == "" }), err
}

// replay reads the log to its end. It names the checkpoints whose places it did not pass.
func (r *recovery) replay(from int64, places []record.Place) (bad []string, err error) {
	in := r.folder.Read(from)
	defer in.Close()
	passed := map[record.Place]bool{}
	for _, p := range places {
		passed[p] = p.Position == 0
	}
	pass := func(p record.Place) {
		if _, wanted := passed[p]; wanted {
			passed[p] = true
		}
		r.vouched = r.vouched || r.seen != nil && r.seen.Place == p && r.seen.Log == in.Segment.Log
	}
	ours := false
	for in.Next() {
		if in.Kind == record.KindHeader {
			ours = record.SameSchema(in.Segment.Schema, r.Schema)
			pass(in.Segment.Start)
		}
		pass(in.Place)
		for _, c := range in.Chunks {
			if !passed[places[c.Slot]] || in.Start < places[c.Slot].Position {
				continue
			}
			if !ours {
				return nil, ErrUnsettled
			}
			if err := r.target.Replay(c.Slot, c.Events); err != nil {
				return nil, fmt.Errorf("%s, offset %d: %w", record.SegmentName(in.Segment.Number), in.Start-in.Segment.Start.Position, err)
			}
		}
	}
	if in.Err() != nil {
		return nil, in.Err()
	}
	for slot, p := range places {
		if !passed[p] {
			bad = append(bad, record.CheckpointFile{Slot: slot, Position: p.Position}.Name())
		}
	}
	r.reader = in
	r.end, err = in.End()
	r.vouched = r.vouched && (r.end == record.Open || r.end == record.Stopped)
	return bad, err
}

// resume cuts the log at its end, makes what was read durable, and begins the next segment.
func (r *recovery) resume() error {
	r.header = record.Header{
		Version: record.Version, Identity: r.Identity, Schema: r.Schema,
		Boot: &record.Boot{Generation: r.Generation, End: r.end, Vouched: r.vouched},
	}
	block, err := r.header.Block()
	if r.headerSize = int64(len(block)); err != nil {
		return err
	}
	if err := r.Disk.Remove(tempFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if in := r.reader; in != nil {
		r.header.Log, r.header.Number, r.place, r.clock = in.Segment.Log, in.Segment.Number, in.Place, in.Clock
		if err := r.cut(); err != nil {
			return err
		}
	}
	if err := cmp.Or(removeRetired(r.Disk), r.lowerChecked(), r.Disk.SyncDir()); err != nil {
		return err
	}
	f, err := createSegment(r.Disk, r.header.Number+1, r.minSegment(), true)
	if err != nil {
		return err
	}
	r.enter(f, r.header.Number+1, r.minSegment())
	r.stagger()
	return r.err
}

// lowerChecked keeps CheckedFile from reaching past the end of the log, where other events are about to be written.
func (r *recovery) lowerChecked() error {
	if checked(r.Disk) <= r.place.Position {
		return nil
	} else if err := r.Disk.Remove(CheckedFile); err != nil {
		return err
	}
	f, _, err := create(r.Disk, CheckedFile, func(w *pacedWriter) error {
		_, err := fmt.Fprint(w, r.place.Position)
		return err
	})
	if err != nil {
		return err
	}
	return f.Close()
}

// cut drops what follows the last good block, and flushes the segments that may not be on disk.
func (r *recovery) cut() error {
	last := r.reader.Segment
	if r.end != record.Stopped && (r.end != record.Open || last.Reused && !r.vouched) {
		if err := r.copyAside(record.SegmentName(last.Number)); err != nil {
			return err
		}
	}
	if err := r.dropSegments(last.Number); err != nil {
		return err
	}
	var safe int64 // the log is on disk up to any checkpoint
	for i := range r.nodes {
		safe = max(safe, r.nodes[i].last())
	}
	kept := slices.DeleteFunc(r.folder.Segments, func(s record.Segment) bool { return s.Number > last.Number })
	for i, s := range kept {
		end := r.place.Position
		if i+1 < len(kept) {
			end = kept[i+1].Start.Position
		}
		if !record.SameSchema(s.Schema, r.Schema) {
			r.changed = end + 1
		}
		if i > 0 && kept[i-1].Number+1 != s.Number {
			r.starts = nil // those before a hole are left for the operator
		}
		r.starts = append(r.starts, s.Start.Position)
		if end < safe {
			continue
		}
		f, err := r.Disk.Write(record.SegmentName(s.Number))
		if err != nil {
			return err
		}
		// The flush after the boots also truncates it, once the next header is on disk.
		r.full = append(r.full, fullSegment{f, end - s.Start.Position})
		if err := f.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// dropSegments removes the segments after a number that were never begun, and sets the others aside.
func (r *recovery) dropSegments(after int) error {
	for _, number := range slices.Backward(r.folder.Numbers) {
		if number <= after {
			break
		}
		name := record.SegmentName(number)
		data, err := fs.ReadFile(r.Disk, name)
		if err != nil {
			return err
		}
		if written := slices.IndexFunc(data, func(b byte) bool { return b != 0 }); written >= 0 && (r.end != record.Stopped && r.end != record.Open || written < pageSize && !r.vouched) {
			err = r.setAside(name)
		} else {
			err = r.Disk.Remove(name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) setAside(names ...string) error {
	for _, name := range names {
		to, err := r.asideName(name)
		if err = cmp.Or(err, r.Disk.Rename(name, to)); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) copyAside(name string) error {
	data, err := fs.ReadFile(r.Disk, name)
	if err != nil {
		return err
	}
	to, err := r.asideName(name)
	if err != nil {
		return err
	}
	f, _, err := create(r.Disk, to, func(w *pacedWriter) error {
		_, err := w.Write(data)
		return err
	})
	if err != nil {
		return err
	}
	return f.Close()
}

// asideName reports a damaged file and gives the name to keep it under. The first
// call in a recovery numbers the incident, and removes the files of old ones.
func (r *recovery) asideName(name string) (string, error) {
	if r.aside == "" {
		old, err := fs.Glob(r.Disk, asidePrefix+"*")
		if err != nil {
			return "", err
		}
		numbers, incident := make([]int, len(old)), 1
		for i, name := range old {
			if _, err := fmt.Sscanf(strings.TrimPrefix(name, asidePrefix), "%d-", &numbers[i]); err == nil {
				incident = max(incident, numbers[i]+1)
			}
		}
		for i, name := range old {
			if numbers[i] > 0 && numbers[i] <= incident-keptIncidents {
				if err := r.Disk.Remove(name); err != nil {
					return "", err
				}
			}
		}
		r.aside = fmt.Sprintf("%s%d-", asidePrefix, incident)
	}
	r.Logger.Warn("the disk is damaged or was cut short; going on from what is whole", "file", name, "kept_as", r.aside+name)
	return r.aside + name, nil
}

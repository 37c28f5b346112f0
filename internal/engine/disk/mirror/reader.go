package mirror

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
)

// Logs finds a cluster's logs, in their own folders and in copies, on this machine and on others.
type Logs struct {
	calls   *client
	holders []holder       // by host
	keepers []func() []int // by host

	mu    sync.Mutex
	feeds []map[uint64]*feed // by host, and then by Log
}

// NewLogs reads the files of the hosts that are here, and calls the others.
func NewLogs(c *deploy.Cluster, here func(host int) bool) (*Logs, error) {
	calls, err := newClient(c)
	l := &Logs{calls: calls}
	for host := range c.Hosts {
		l.feeds = append(l.feeds, map[uint64]*feed{})
		l.keepers = append(l.keepers, sync.OnceValue(func() []int { return Keepers(c, host) }))
		if here(host) {
			l.holders = append(l.holders, shelf{c, host})
		} else {
			l.holders = append(l.holders, &distant{calls: calls, host: host})
		}
	}
	return l, err
}

// Reconfigure takes the hosts' addresses from a newer cluster file.
func (l *Logs) Reconfigure(c *deploy.Cluster) { l.calls.cluster.Store(c) }

// Witness gives a host's witness file, or nil.
func (l *Logs) Witness(host int) []byte { return l.holders[host].witness() }

// Silent reports whether the last call to a host went unanswered.
func (l *Logs) Silent(host int) bool {
	d, far := l.holders[host].(*distant)
	return far && d.silent.Load()
}

// Await returns once some hosts all answer, or ctx has ended. A check that starts while a host
// is down must start from its copy, which may lack the checkpoints that the host will bring back.
func (l *Logs) Await(ctx context.Context, hosts []int) {
	var waits sync.WaitGroup
	for _, host := range hosts {
		if d, far := l.holders[host].(*distant); far {
			waits.Go(func() {
				for !d.answers(ctx) && ctx.Err() == nil {
					time.Sleep(probeEvery)
				}
			})
		}
	}
	waits.Wait()
}

// found is a holding, and who has it.
type found struct {
	holding
	holder holder
}

// search asks a host and its keepers what they have of its logs. One that does not answer has nothing.
func (l *Logs) search(host int) (all []found) {
	asked := append([]int{host}, l.keepers[host]()...)
	answers := make([][]holding, len(asked))
	var calls sync.WaitGroup
	for i, id := range asked {
		calls.Go(func() { answers[i], _ = l.holders[id].holdings(host) })
	}
	calls.Wait()
	for i, id := range asked {
		for _, h := range answers[i] {
			if h.Host == host && (h.Own || len(h.Segments) > 0) {
				all = append(all, found{h, l.holders[id]})
			}
		}
	}
	return all
}

// Of gives the logs that a host has had, oldest first: those that survive somewhere, and those that it has given before.
// The same log is always the same value. There is at least one, which is empty if nobody who answers has any.
func (l *Logs) Of(host int) (logs []fs.FS) {
	all := l.search(host)
	if len(all) > 0 && all[0].Own {
		l.bind(all[0].LogID)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var current *feed
	for _, f := range all {
		switch {
		case !f.Own:
			known := l.feed(f.LogID)
			known.written = max(known.written, f.Segments[len(f.Segments)-1].Modified)
		case len(f.Segments) > 0 && (f.Log != 0 || f.Damaged):
			current = l.feed(f.LogID)
			current.written = max(current.written, f.Segments[len(f.Segments)-1].Modified)
		}
	}
	if len(l.feeds[host]) == 0 {
		current = l.feed(LogID{Host: host})
	}
	for _, f := range slices.SortedFunc(maps.Values(l.feeds[host]), func(a, b *feed) int { return cmp.Compare(a.written, b.written) }) {
		if f != current {
			logs = append(logs, f)
		}
	}
	if current != nil {
		logs = append(logs, current)
	}
	return logs
}

// feed gives a log's feed. The caller holds the mutex.
func (l *Logs) feed(id LogID) *feed {
	if l.feeds[id.Host][id.Log] == nil {
		l.feeds[id.Host][id.Log] = &feed{logs: l, log: id}
	}
	return l.feeds[id.Host][id.Log]
}

// bind gives a host's new log to the feed that was made for its empty data folder, if there is one.
func (l *Logs) bind(id LogID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if feeds := l.feeds[id.Host]; feeds[0] != nil && feeds[id.Log] == nil {
		feeds[0].log = id
		feeds[id.Log] = feeds[0]
		delete(feeds, 0)
	}
}

// feed is one log, wherever it is.
type feed struct {
	logs    *Logs
	log     LogID // guarded by logs.mu; its Log is 0 while it stands for a data folder without one
	written int64 // also guarded by logs.mu: when its files were last changed

	unanswered atomic.Bool // the last call of After found nothing, and a keeper did not answer it

	mu      sync.Mutex
	files   map[string]heldFile // as of the last listing
	partial bool                // the host did not answer for that
}

// heldFile is a file, and the holder that has the most of it.
type heldFile struct {
	file
	holder holder
}

func (f *feed) id() LogID {
	f.logs.mu.Lock()
	defer f.logs.mu.Unlock()
	return f.log
}

// own is the host's shelf, if that is on this machine.
func (f *feed) own() (shelf, bool) {
	s, here := f.logs.holders[f.id().Host].(shelf)
	return s, here
}

// Local implements record.Feed.
func (f *feed) Local() bool {
	s, here := f.own()
	if !here {
		return false
	}
	id := f.id()
	now := ownLog(s.folder(id))
	if id.Log == 0 {
		f.logs.bind(LogID{Host: id.Host, Log: now})
	}
	return id.Log == 0 || id.Log == now
}

// Partial reports whether the last listing was made without the log's host, which may have more than its copies.
func (f *feed) Partial() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.partial
}

// Obscured reports whether one of the log's keepers may have more of it: it does not answer, or did not when it was last asked for blocks.
func (f *feed) Obscured() bool {
	return f.unanswered.Load() || slices.ContainsFunc(f.logs.keepers[f.id().Host](), f.logs.Silent)
}

// EndsAt implements record.Feed.
func (f *feed) EndsAt(at record.Place) bool {
	s, here := f.own()
	return here && s.witnessed(f.id()) == at.Position
}

// After implements record.Feed.
func (f *feed) After(at record.Cursor) record.Piece {
	from := logPlace{LogID: f.id(), At: at}
	f.unanswered.Store(false)
	if piece, err := f.logs.holders[from.Host].blocks(from); err == nil {
		return piece
	}
	unanswered := false
	for _, keeper := range f.logs.keepers[from.Host]() {
		piece, err := f.logs.holders[keeper].blocks(from)
		if err == nil {
			piece.More = true // a copy's end is not the log's: another keeper may have stood in
			return piece
		} else if !errors.Is(err, errNotHeld) && !errors.Is(err, errRefused) {
			unanswered = true
		}
	}
	f.unanswered.Store(unanswered)
	return record.Piece{}
}

// Open implements fs.FS.
func (f *feed) Open(name string) (fs.File, error) {
	f.mu.Lock()
	listed := f.files[name]
	elsewhere := f.files != nil
	f.mu.Unlock()
	if s, here := f.own(); here && !elsewhere {
		return s.folder(f.id()).Open(name)
	}
	if _, isCheckpoint := record.CheckpointOf(name); isCheckpoint && listed.holder == nil {
		listed = f.list()[name] // it may be new
	}
	if listed.holder == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &openFile{heldFile: listed, log: f.id()}, nil
}

// Stat implements fs.StatFS. It asks the file's holder, which may have deleted that since it was listed.
func (f *feed) Stat(name string) (fs.FileInfo, error) {
	opened, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = opened.Close() }()
	if held, ok := opened.(*openFile); ok {
		if _, err := held.holder.read(fileRange{LogID: held.log, Name: name}); err != nil {
			return nil, err
		}
	}
	return opened.Stat()
}

// ReadDir implements fs.ReadDirFS. It also decides where Open looks from now on.
func (f *feed) ReadDir(string) (entries []fs.DirEntry, _ error) {
	if s, _ := f.own(); f.Local() {
		f.mu.Lock()
		f.files = nil
		f.mu.Unlock()
		return fs.ReadDir(s.folder(f.id()), ".")
	}
	files := f.list()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		entries = append(entries, fs.FileInfoToDirEntry(fileInfo{files[name].file}))
	}
	return entries, nil
}

// list finds the log's files: those in its own folder if that has it, or else the last unbroken run that its copies make together.
func (f *feed) list() map[string]heldFile {
	all := f.logs.search(f.id().Host)
	answered := len(all) > 0 && all[0].Own
	if answered {
		f.logs.bind(all[0].LogID)
	}
	all = slices.DeleteFunc(all, func(h found) bool { return h.LogID != f.id() })
	if len(all) > 0 && all[0].Own {
		all = all[:1]
	}
	files := map[string]heldFile{}
	for _, h := range all {
		for _, held := range slices.Concat(h.Segments, h.Checkpoints) {
			if known, ok := files[held.Name]; !ok || held.Size > known.Size {
				files[held.Name] = heldFile{held, h.holder}
			}
		}
	}
	f.mu.Lock()
	f.files = files
	f.mu.Unlock()
	if len(all) > 0 && !all[0].Own {
		files = f.unbroken(files)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files = files
	f.partial = !answered
	return files
}

// unbroken leaves out the segments before a hole between copies, and the checkpoints that the rest does not cover.
func (f *feed) unbroken(files map[string]heldFile) map[string]heldFile {
	kept := map[string]heldFile{}
	var start, end int64
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		if _, isSegment := record.SegmentNumber(name); !isSegment {
			continue
		}
		s := firstHeader(f, []file{files[name].file})
		if s == nil && len(kept) == 0 {
			continue // its header is still arriving
		} else if s == nil || len(kept) > 0 && s.Start.Position+files[name].Size < start {
			break
		}
		kept[name] = files[name]
		start = s.Start.Position
		end = max(end, start+files[name].Size)
	}
	for name, held := range files {
		if c, ok := record.CheckpointOf(name); ok && start < c.Position && c.Position <= end {
			kept[name] = held
		}
	}
	return kept
}

var _ record.Feed = (*feed)(nil)

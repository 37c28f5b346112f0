package watch

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/trace/page"
	"instep/internal/trace/verify"
)

// The logs in a folder of evidence take at most one part in evidenceShare of the disk's free space.
const evidenceShare = 8

// evidenceDir is the folder for a failure's report. It is also a cluster folder, with the design and with the bad
// group's logs from a checkpoint before the event, so `instep log` works there after the hosts have deleted theirs.
func (w *worker) evidenceDir(bad *verify.Failure) string {
	return filepath.Join(w.cluster.Dir, "evidence", fmt.Sprintf("node-%d-event-%d", bad.Node, bad.Event))
}

// alert reports a failure before it has been explained, and keeps its logs.
func (w *worker) alert(result *verify.Result) {
	dir := w.evidenceDir(result.FirstBad)
	w.unkept = errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700), keepReport(dir, result))
	_ = w.out.Encode(w.describe(result)) // without a reader, the worker is about to be killed
	w.unkept = errors.Join(w.unkept, w.keepLogs(dir, result.FirstBad))
}

// conclude keeps and reports a failure with its explanation.
func (w *worker) conclude(ctx context.Context, design *verify.Design, result *verify.Result) error {
	var html bytes.Buffer
	dir := w.evidenceDir(result.FirstBad)
	err := errors.Join(w.unkept, keepReport(dir, result), w.out.Encode(w.describe(result)), page.Write(ctx, &html, design, w.recording, result, false))
	if err = errors.Join(err, deploy.WriteFile(filepath.Join(dir, "report.html"), html.Bytes(), 0o600)); err == nil {
		return nil
	}
	last := w.describe(result)
	last.Problem = "not all the evidence was kept: " + err.Error()
	return w.out.Encode(last)
}

func keepReport(dir string, result *verify.Result) error {
	text, _ := json.Marshal(result) // its types cannot fail
	return errors.Join(
		deploy.WriteFile(filepath.Join(dir, "report.txt"), []byte(result.String()+"\n"), 0o600),
		deploy.WriteFile(filepath.Join(dir, "report.json"), text, 0o600),
	)
}

// keepLogs makes dir a cluster folder with the logs of a failure's group, the bad node's first.
func (w *worker) keepLogs(dir string, bad *verify.Failure) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return err
	}
	room := int64(disk.Bavail) * disk.Bsize / evidenceShare
	kept := *w.cluster
	kept.Dir = dir
	// The folder has none of the cluster's credentials.
	kept.Secret = "evidence"
	kept.Password = "evidence"
	kept.LastPassword = ""
	kept.TLS = deploy.TLS{}
	err := errors.Join(kept.Save(), os.CopyFS(filepath.Join(dir, "design"), os.DirFS(filepath.Join(w.cluster.Dir, "design"))))
	hosts := []int{bad.Host}
	for _, n := range w.cluster.Group(bad.Group) {
		if n.Host != bad.Host {
			hosts = append(hosts, n.Host)
		}
	}
	for _, host := range hosts {
		slot := slices.IndexFunc(w.cluster.NodesOn(host), func(n deploy.Node) bool { return n.Group == bad.Group })
		log, failed := w.recording.LogAt(host, bad.Clock)
		if failed == nil {
			failed = keepLog(log, slot, bad.Clock, kept.DataDir(host), &room)
		}
		err = errors.Join(err, failed)
	}
	return err
}

// keepLog copies what it takes to replay one node up to a clock, as far as there is room.
func keepLog(log fs.FS, slot int, clock uint64, dir string, room *int64) error {
	folder, err := record.List(log)
	if err != nil || len(folder.Segments) == 0 {
		return err
	} else if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	// before is the start of the segment that has the clock.
	var before, from int64
	for _, s := range folder.Segments {
		if s.Clock < clock {
			before = s.Start.Position
		}
	}
	for _, file := range folder.Checkpoints {
		if file.Slot == slot && file.Position <= before {
			from = file.Position
		}
	}
	out := &evidenceFile{room: room}
	if name := (record.CheckpointFile{Slot: slot, Position: from}).Name(); from > 0 {
		f, err := log.Open(name)
		if err != nil {
			return err
		}
		defer func() { _ = f.Close() }()
		if err = out.begin(filepath.Join(dir, name)); err == nil {
			_, err = io.Copy(out, f)
		}
		if err != nil {
			return errors.Join(err, out.end())
		}
	}
	return errors.Join(copyBlocks(folder.Read(max(from-1, 0)), clock, dir, out), out.end())
}

// copyBlocks writes a reader's blocks to segments, up to the first after a clock.
func copyBlocks(r *record.Reader, clock uint64, dir string, out *evidenceFile) error {
	defer r.Close()
	for r.Clock <= clock && r.Next() {
		block, err := r.Bytes()
		if err == nil && r.Kind == record.KindHeader {
			err = out.begin(filepath.Join(dir, record.SegmentName(r.Segment.Number)))
			out.size = r.Segment.Size
		}
		if err == nil {
			_, err = io.WriteString(out, block)
		}
		if err != nil {
			return err
		}
	}
	return r.Err()
}

// evidenceFile writes one file after another, within the room for all of them.
type evidenceFile struct {
	room    *int64
	file    *os.File
	buffer  *bufio.Writer
	size    int64 // that the file must have at least, or a reader would take it to have been cut short
	written int64
}

func (f *evidenceFile) begin(name string) (err error) {
	if err := f.end(); err != nil {
		return err
	}
	f.file, err = os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	f.buffer = bufio.NewWriterSize(f.file, 1<<20)
	f.size = 0
	f.written = 0
	return err
}

func (f *evidenceFile) Write(p []byte) (int, error) {
	*f.room -= int64(len(p))
	if *f.room < 0 {
		return 0, errors.New("the disk has no room for all the logs")
	}
	f.written += int64(len(p))
	return f.buffer.Write(p)
}

func (f *evidenceFile) end() error {
	if f.file == nil {
		return nil
	}
	file := f.file
	f.file = nil
	return errors.Join(f.buffer.Flush(), file.Truncate(max(f.size, f.written)), file.Sync(), file.Close())
}

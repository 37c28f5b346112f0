package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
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
	free, _, err := kernel.SpaceAt(dir)
	if err != nil {
		return err
	}
	room := free / evidenceShare
	kept := withoutCredentials(w.cluster, dir)
	err = errors.Join(kept.Save(), os.CopyFS(filepath.Join(dir, "design"), os.DirFS(filepath.Join(w.cluster.Dir, "design"))))
	hosts := []int{bad.Host}
	for _, n := range w.cluster.Group(bad.Group) {
		if n.Host != bad.Host {
			hosts = append(hosts, n.Host)
		}
	}
	for _, host := range hosts {
		slot := slices.IndexFunc(w.cluster.Logged(host), func(n deploy.Node) bool { return n.Group == bad.Group })
		log, failed := w.recording.LogAt(host, bad.Clock)
		if failed == nil {
			failed = keepLog(log, slot, bad.Clock, kept.DataDir(host), &room)
		}
		err = errors.Join(err, failed)
	}
	return err
}

// withoutCredentials is what a folder of evidence needs of a cluster's file. It names each field, so that no new one gets there unseen.
func withoutCredentials(c *deploy.Cluster, dir string) *deploy.Cluster {
	return &deploy.Cluster{
		Version: c.Version, ID: c.ID, Revision: c.Revision, Layout: c.Layout, Ports: c.Ports, Settings: c.Settings, Table: c.Table,
		Secret: "evidence", Password: "evidence", Dir: dir,
	}
}

// keepLog copies the files that it takes to replay one node up to a clock, as far as there is room.
func keepLog(log fs.FS, slot int, clock uint64, dir string, room *int64) error {
	folder, err := record.List(log)
	if err != nil || len(folder.Segments) == 0 {
		return err
	}
	var before int64 // the start of the segment that has the clock
	for _, s := range folder.Segments {
		if s.Clock < clock {
			before = s.Start.Position
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	base := record.Base(folder.CheckpointsOf(slot), folder.Segments[0].Start.Position, before+record.Overlap)
	if base > 0 {
		err = keepFile(log, folder.CheckpointAt(slot, base).Name(), 0, dir, room)
	}
	first := folder.Read(base - 1).First().Number
	for _, s := range folder.Segments {
		if err == nil && s.Number >= first && s.Clock <= clock {
			err = keepFile(log, record.SegmentName(s.Number), s.Size, dir, room)
		}
	}
	return err
}

// keepFile pads the file to a size. In a data folder, a shorter one would seem to have been cut short.
func keepFile(log fs.FS, name string, size int64, dir string, room *int64) error {
	info, err := fs.Stat(log, name)
	if err != nil {
		return err
	}
	if *room -= info.Size(); *room < 0 {
		return errors.New("the disk has no room for all the logs")
	}
	if err := mirror.Download(log, name, dir); err != nil || info.Size() >= size {
		return err
	}
	return os.Truncate(filepath.Join(dir, name), size)
}

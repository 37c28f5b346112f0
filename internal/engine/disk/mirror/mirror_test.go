package mirror_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/porttest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came true that %s", what)
		}
	}
}

// rig is five hosts. Host 0 writes a log, and the others only keep copies.
type rig struct {
	*testing.T
	cluster *deploy.Cluster
	keepers []int
	stops   map[int]func()
	room    int64

	disk      *wal.Dir
	log       *wal.Log
	sender    *mirror.Sender
	written   []string
	recovered events
}

// events is a node whose state is the events that it has had.
type events []string

func (e *events) Reset()                                         { *e = nil }
func (e *events) Restore(*record.Checkpoint, *wire.Reader) error { return nil }
func (e *events) Replay(_ int, event string) error {
	*e = append(*e, event)
	return nil
}

func newRig(t *testing.T, streams ...string) *rig {
	t.Parallel()
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 5, Layout: deploy.NodeLayout, Port: porttest.Reserve(t), TLS: streams})
	must(t, err)
	for id := range c.Hosts {
		c.Hosts[id].Machine = fmt.Sprint("m", id)
	}
	c.Dir = t.TempDir()
	must(t, os.Mkdir(c.WitnessDir(), 0o700))
	r := &rig{T: t, cluster: c, keepers: mirror.Keepers(c, 0), stops: map[int]func(){}, room: 1 << 30}
	t.Cleanup(func() {
		r.kill()
		for host := range r.stops {
			r.stopHost(host)
		}
		must(t, os.RemoveAll(c.WitnessDir()))
	})
	return r
}

func (r *rig) startHosts(hosts ...int) {
	for _, host := range hosts {
		keeper := mirror.NewKeeper(r.cluster, host, quiet)
		keeper.SetRoom(r.room)
		listener, err := net.Listen("tcp", r.cluster.Hosts[host].Admin)
		must(r.T, err)
		if r.cluster.TLS.Peers {
			config, err := r.cluster.TLS.Config(r.cluster.Hosts[host].Admin)
			must(r.T, err)
			listener = tls.NewListener(listener, config)
		}
		server := &http.Server{Handler: keeper.Handler(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
		go func() { _ = server.Serve(listener) }()
		r.stops[host] = func() {
			_ = listener.Close()
			_ = server.Close()
			keeper.Stop()
		}
	}
}

func (r *rig) stopHost(host int) {
	r.stops[host]()
	delete(r.stops, host)
}

// boot recovers host 0 as package serve does.
func (r *rig) boot() {
	c := r.cluster
	var err error
	r.disk, err = wal.OpenDir(c.DataDir(0), c.Witness(0))
	must(r.T, err)
	r.sender, err = mirror.NewSender(mirror.NewKeeper(c, 0, quiet), quiet)
	must(r.T, err)
	_, err = r.sender.RestoreTail()
	must(r.T, err)
	r.log, _, err = wal.Open(wal.Config{
		Options: wal.Options{MaxSegment: 1 << 20, Retain: c.RetainMiB << 20}, Disk: r.disk, Copy: r.sender, Generation: 1, Schema: &schema.Schema{Hash: "events"},
		Identity: record.Identity{Cluster: c.ID, Log: rand.Uint64(), Nodes: []record.NodeID{{}}}, Logger: quiet, Wake: func() {}, Random: rand.Uint64,
	}, &r.recovered)
	must(r.T, err)
	must(r.T, r.log.Flush())
	must(r.T, wal.InviteChecks(c.DataDir(0)))
	r.sender.Start()
}

func (r *rig) kill() {
	if r.log != nil {
		r.sender.Close()
		_ = r.log.Close() // its folder may be gone
		must(r.T, r.disk.Close())
		r.log = nil
	}
}

func (r *rig) cutPower() {
	r.kill()
	must(r.T, os.RemoveAll(r.cluster.WitnessDir()))
	must(r.T, os.Mkdir(r.cluster.WitnessDir(), 0o700))
}

func (r *rig) loseMachine() {
	r.cutPower()
	must(r.T, os.RemoveAll(r.cluster.DataDir(0)))
}

// write records events of a size, and flushes none.
func (r *rig) write(count, size int) {
	for range count {
		event := fmt.Sprint(len(r.written), strings.Repeat(".", size))
		r.written = append(r.written, event)
		r.log.Begin(0)
		r.log.Add(0, []byte(event))
		must(r.T, r.log.End())
		r.sender.Send()
	}
}

// fill writes about this many bytes, over several segments, and flushes them.
func (r *rig) fill(size int) {
	for range size / (50 * 1000) {
		r.write(50, 1000)
		r.flush()
	}
}

func (r *rig) flush() {
	must(r.T, r.log.Flush())
	_, err := r.log.Wait()
	must(r.T, err)
}

// logs gives host 0's logs as a checker finds them, if only some hosts' files are on its machine.
func (r *rig) logs(here ...int) []fs.FS {
	logs, err := mirror.NewLogs(r.cluster, func(host int) bool { return slices.Contains(here, host) })
	must(r.T, err)
	return logs.Of(0)
}

func read(reader *record.Reader, got []string) []string {
	for reader.Next() {
		for _, c := range reader.Chunks {
			got = append(got, c.Events)
		}
	}
	return got
}

func readAll(log fs.FS) []string {
	folder, err := record.List(log)
	if err != nil || len(folder.Segments) == 0 {
		return nil
	}
	reader := folder.Read(0)
	defer reader.Close()
	return read(reader, nil)
}

// awaitCopy waits until one keeper has the last event.
func (r *rig) awaitCopy(keeper int) {
	r.Helper()
	eventually(r.T, fmt.Sprint("host ", keeper, " has the last event"), func() bool {
		r.sender.Send()
		names, _ := fs.Glob(os.DirFS(mirror.Dir(r.cluster, keeper)), "*")
		return slices.ContainsFunc(names, func(name string) bool {
			got := readAll(os.DirFS(mirror.Dir(r.cluster, keeper) + "/" + name))
			return len(got) > 0 && got[len(got)-1] == r.written[len(r.written)-1]
		})
	})
}

func (r *rig) expect(what string, got, want []string) {
	r.Helper()
	if !slices.Equal(got, want) {
		r.Fatalf("%s has %d events that are not the %d written", what, len(got), len(want))
	}
}

func TestAFollowerGoesOnInTheCopyOfALostMachine(t *testing.T) {
	for name, streams := range map[string][]string{"plain": nil, "tls": {"peers"}} {
		for place, here := range map[string][]int{"here": {0, 1, 2, 3, 4}, "elsewhere": nil} {
			t.Run(name+"/"+place, func(t *testing.T) {
				r := newRig(t, streams...)
				r.startHosts(0, 1, 2, 3, 4)
				r.boot()
				r.write(10, 10)
				folder, err := record.List(r.logs(here...)[0])
				must(t, err)
				reader := folder.Read(0)
				defer reader.Close()
				got := read(reader, nil)
				r.expect("the follower", got, r.written)

				r.fill(3 << 20)
				r.write(10, 10)
				r.awaitCopy(r.keepers[0])
				r.stopHost(0)
				r.loseMachine()
				eventually(t, "the follower has every event", func() bool {
					got = read(reader, got)
					return len(got) >= len(r.written)
				})
				r.expect("the follower", got, r.written)
				must(t, reader.Err())

				lost := r.written
				r.written = nil
				r.startHosts(0)
				r.boot()
				r.write(3, 5)
				logs := r.logs(here...)
				if len(logs) != 2 {
					t.Fatalf("the host has had %d logs", len(logs))
				}
				r.expect("the lost log", readAll(logs[0]), lost)
				r.expect("the new log", readAll(logs[1]), r.written)
			})
		}
	}
}

// awaitRestoredTail gives a busy machine more tries, since a keeper that is slow to answer costs the tail.
func (r *rig) awaitRestoredTail() {
	eventually(r.T, "the tail is taken back", func() bool {
		sender, err := mirror.NewSender(mirror.NewKeeper(r.cluster, 0, quiet), quiet)
		must(r.T, err)
		size, err := sender.RestoreTail()
		must(r.T, err)
		return size > 0
	})
}

func TestAPowerCutLosesNothingThatTheCopyHas(t *testing.T) {
	r := newRig(t)
	r.startHosts(1, 2, 3, 4)
	r.boot()
	r.fill(2 << 20)
	r.write(20, 10)
	r.awaitCopy(r.keepers[0])
	r.cutPower()
	r.awaitRestoredTail()
	r.boot()
	r.expect("the recovered node", r.recovered, r.written)
	r.write(5, 10)
	r.awaitCopy(r.keepers[0])
	r.loseMachine()
	r.expect("the copy", readAll(r.logs()[0]), r.written)
}

// The blocks that the copy gives back say that those before them were flushed, but that was on another disk.
func TestAnOldDiskGetsAllThatIsTakenBack(t *testing.T) {
	r := newRig(t)
	r.startHosts(1, 2, 3, 4)
	r.boot()
	r.write(5, 10)
	r.flush()
	old, own := t.TempDir(), r.cluster.DataDir(0)
	must(t, os.CopyFS(old, os.DirFS(own)))
	for range 3 {
		r.write(5, 10)
		r.flush()
	}
	r.awaitCopy(r.keepers[0])
	r.cutPower()
	must(t, os.RemoveAll(own))
	must(t, os.CopyFS(own, os.DirFS(old)))
	r.awaitRestoredTail()
	r.boot()
	r.kill()
	r.expect("the disk", readAll(os.DirFS(own)), r.written)
}

func TestACopyStartsAgainIfItsHostHasGoneBack(t *testing.T) {
	r := newRig(t)
	r.startHosts(r.keepers[0])
	r.boot()
	r.write(5, 10)
	r.flush()
	r.write(5, 20)
	r.awaitCopy(r.keepers[0])
	branch := r.written
	r.cutPower()
	r.stopHost(r.keepers[0])
	r.boot()
	r.written = slices.Clone(branch[:5])
	r.expect("the recovered node", r.recovered, r.written)
	r.write(20, 30)
	r.startHosts(r.keepers[0])
	r.awaitCopy(r.keepers[0])
	r.loseMachine()
	r.expect("the copy", readAll(r.logs()[0]), r.written)
}

func TestAnotherKeeperStandsIn(t *testing.T) {
	r := newRig(t)
	r.startHosts(1, 2, 3, 4)
	r.boot()
	r.fill(2 << 20)
	r.awaitCopy(r.keepers[0])
	r.markChecked()
	r.stopHost(r.keepers[0])
	r.stopHost(r.keepers[1])
	r.fill(2 << 20)
	r.awaitCopy(r.keepers[2])
	r.loseMachine()
	r.expect("the copies together", readAll(r.logs(1, 2, 3, 4)[0]), r.written)
}

func TestTheHostDoesNotWaitForAKeeperThatDoesNotRead(t *testing.T) {
	r := newRig(t)
	listener, err := net.Listen("tcp", r.cluster.Hosts[r.keepers[0]].Admin)
	must(t, err)
	r.boot()
	conn, err := listener.Accept()
	must(t, err)
	const held = `{"limit":1000000000}`
	_, err = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(held), held)
	must(t, err)
	go func() {
		for _, err := conn.Write([]byte{0}); err == nil; _, err = conn.Write([]byte{0}) {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	r.fill(24 << 20)
	if r.sender.Live() {
		t.Error("the copy counts as live")
	}
	must(t, conn.Close())
	must(t, listener.Close())
	r.startHosts(r.keepers[0])
	r.awaitCopy(r.keepers[0])
	eventually(t, "the copy is live", r.sender.Live)
	r.loseMachine()
	r.expect("the copy", readAll(r.logs()[0]), r.written)
}

func TestACopyStaysWithinItsRoom(t *testing.T) {
	r := newRig(t)
	r.room = 4 << 20
	r.startHosts(r.keepers[0])
	r.boot()
	r.fill(12 << 20)
	r.awaitCopy(r.keepers[0])
	if size := r.keptBy(r.keepers[0]); size > r.room {
		t.Errorf("the copy takes %d bytes", size)
	}
}

// keptBy is the size of a keeper's copies.
func (r *rig) keptBy(keeper int) (size int64) {
	_ = fs.WalkDir(os.DirFS(mirror.Dir(r.cluster, keeper)), ".", func(_ string, e fs.DirEntry, err error) error {
		if err != nil {
			return nil // it has been deleted since
		} else if info, err := e.Info(); err == nil && !e.IsDir() {
			size += info.Size()
		}
		return nil
	})
	return size
}

func TestACopyGetsACheckpointAndDropsWhatCameBefore(t *testing.T) {
	r := newRig(t)
	r.room = 16 << 20
	r.startHosts(r.keepers[0])
	r.boot()
	r.fill(5 << 20)
	state := bytes.Repeat([]byte("state"), 100_000)
	must(t, r.log.Save(0, record.Progress{}, func(w io.Writer) error {
		_, err := w.Write(state)
		return err
	}))
	var folder *record.Folder
	var copied fs.FS
	for deadline := time.Now().Add(time.Minute); folder == nil || len(folder.Checkpoints) == 0 || folder.Segments[0].Number == 1; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("the copy has %+v", folder)
		}
		r.fill(600 << 10)
		r.markChecked()
		copied = r.logs()[0]
		folder, _ = record.List(copied)
	}
	_, got, err := record.ReadCheckpoint(copied, folder.Checkpoints[0])
	must(t, err)
	if got != string(state) || folder.Segments[0].Start.Position > folder.Checkpoints[0].Position {
		t.Errorf("the copy cannot be replayed from its checkpoint: %+v", folder.Checkpoints)
	}
}

func TestKeepersAreInOtherZones(t *testing.T) {
	plan := deploy.Plan{Groups: 12, Replicas: 3, Layout: deploy.HostLayout, Hosts: 2, Port: 7000, Password: "p"}
	for i := range 6 {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", i), Address: fmt.Sprint("192.0.2.", i+1), Zone: fmt.Sprint("z", i%3)})
	}
	c, err := deploy.Place(plan)
	must(t, err)
	for _, h := range c.Hosts {
		keepers := mirror.Keepers(c, h.ID)
		if first, second := c.Hosts[keepers[0]].Zone, c.Hosts[keepers[1]].Zone; first == h.Zone || second == h.Zone || first == second {
			t.Errorf("host %d in %s has keepers in %s and %s", h.ID, h.Zone, first, second)
		}
	}
}

func TestOnOneMachineTheKeeperNeedNotBeUpToGiveATailBack(t *testing.T) {
	r := newRig(t)
	for id := range r.cluster.Hosts {
		r.cluster.Hosts[id].Machine = ""
	}
	r.startHosts(r.keepers[0])
	r.boot()
	r.write(20, 10)
	r.awaitCopy(r.keepers[0])
	r.cutPower()
	r.stopHost(r.keepers[0])
	r.boot()
	r.expect("the recovered node", r.recovered, r.written)
}

func TestAListingSaysWhetherItsHostAnswered(t *testing.T) {
	r := newRig(t)
	logs, err := mirror.NewLogs(r.cluster, func(int) bool { return false })
	must(t, err)
	log := logs.Of(0)[0]
	isPartial := func() bool {
		_, err := fs.ReadDir(log, ".")
		must(t, err)
		return log.(interface{ Partial() bool }).Partial()
	}
	if !isPartial() {
		t.Error("it counts as whole while the host is down")
	}
	r.startHosts(0)
	eventually(t, "the listing is the host's own", func() bool { return !isPartial() })
}

func TestAwaitEndsWhenAHostIsBack(t *testing.T) {
	r := newRig(t)
	logs, err := mirror.NewLogs(r.cluster, func(int) bool { return false })
	must(t, err)
	back := make(chan struct{})
	go func() {
		defer close(back)
		logs.Await(t.Context(), []int{0})
	}()
	eventually(t, "the host is found to be down", func() bool { return logs.Silent(0) })
	select {
	case <-back:
		t.Fatal("it did not wait")
	default:
	}
	r.startHosts(0)
	if <-back; logs.Silent(0) {
		t.Error("the host is still taken to be down")
	}
}

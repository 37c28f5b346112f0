package host_test

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/host"
	"instep/internal/engine/sim"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// spy is a Tally that notes the place of each message that it reads.
type spy struct {
	node.Machine
	read *[]record.Source
}

func (s spy) Step(tx *node.Tx, step int) bool {
	from := len(tx.Rec)
	ok := s.Machine.Step(tx, step)
	if r := wire.NewReader(string(tx.Rec[from:])); ok && step == 1 && tx.Replay() == nil && tx.Branch() == 1 {
		*s.read = append(*s.read, record.ReadSource(&r))
	}
	return ok
}

func (r *rig) spyOn(index int) *[]record.Source {
	read, plain := new([]record.Source), r.design.New
	r.design.New = func(i int) node.Machine {
		if i != index {
			return plain(i)
		}
		return spy{plain(i), read}
	}
	return read
}

var networkFaults = []sim.Fault{sim.Partition, sim.OneWay, sim.Reset, sim.Pause}

func TestLinksKeepOrderAndReliableOnesLoseNothing(t *testing.T) {
	for _, kind := range []string{node.KindLink, node.KindReliable} {
		jumps := 0
		for seed := range uint64(40) {
			r := newRig(t, seed, 1, 2, kind)
			read := r.spyOn(int(seed % 2))
			r.StartAll()
			n := r.Unleash(200*time.Millisecond, networkFaults)
			r.Run(10 * time.Second)
			n.Calm()
			before := len(*read)
			if r.Run(3 * time.Second); r.Err != nil || len(*read) < before+50 {
				t.Fatalf("%s, seed %d: %d messages after the faults; error %v", kind, seed, len(*read)-before, r.Err)
			}
			var next uint64
			for i, s := range *read {
				if s.Jump && (s.Seq < next || kind == node.KindReliable && s.Seq != next) {
					t.Fatalf("%s, seed %d: read message %d, where %d was next", kind, seed, s.Seq, next)
				} else if s.Jump {
					next, jumps = s.Seq, jumps+min(i, 1)
				}
				next++
			}
		}
		if kind == node.KindLink && jumps == 0 {
			t.Error("no fault lost a message")
		}
	}
}

func TestStrangersAreRefusedWithTheReason(t *testing.T) {
	for want, change := range map[string]func(*host.Config){
		"different clusters": func(cfg *host.Config) { cfg.Cluster.ID = "other" },
		"different secrets":  func(cfg *host.Config) { cfg.Cluster.Secret = "other" },
		"are incompatible":   func(cfg *host.Config) { cfg.Design = nodetest.Design(2, node.KindReliable) },
		"has been replaced":  func(cfg *host.Config) { cfg.Cluster.Hosts[1-cfg.Host].Generation++ },
	} {
		for odd := range 2 {
			r := newRig(t, 1, 1, 2, node.KindLink)
			var logs [2]bytes.Buffer
			r.adjust = func(cfg *host.Config) {
				file := *cfg.Cluster
				file.Hosts = slices.Clone(file.Hosts)
				cfg.Cluster, cfg.Log = &file, slog.New(slog.NewTextHandler(&logs[cfg.Host], nil))
				if cfg.Host == odd {
					change(cfg)
				}
			}
			r.StartAll()
			r.Run(5 * time.Second)
			for i, m := range r.Machines {
				if s := m.Host.Stats().Links; s.Received != 0 || strings.Count(logs[i].String(), want) != 1 {
					t.Errorf("%s on host %d: host %d received %d messages, and logged\n%s", want, odd, i, s.Received, &logs[i])
				}
			}
		}
	}
}

func TestReplacedHostIsFenced(t *testing.T) {
	r := newRig(t, 1, 1, 2, node.KindLink)
	r.StartAll()
	r.Run(time.Second)
	file := *r.file
	file.Hosts = slices.Clone(file.Hosts)
	file.Hosts[0].Generation++
	h := r.Machines[1].Host
	if err := h.Reconfigure(&file); err != nil {
		t.Fatal(err)
	}
	before := h.Stats().Links.Received
	r.Run(3 * time.Second)
	if got := h.Stats().Links.Received; before == 0 || got != before {
		t.Fatalf("%d messages before the replacement, %d after", before, got-before)
	}
}

type hangup struct{ closed bool }

func (*hangup) Received(p []byte) int { return len(p) }
func (h *hangup) Closed(error)        { h.closed = true }

func TestMalformedBytesCloseOnlyTheirConnection(t *testing.T) {
	r := newRig(t, 1, 1, 2, node.KindLink)
	r.StartAll()
	for _, text := range []string{"", "GET / HTTP/1.1\r\n\r\n", "\x01\x00\x00\x00\x00\x00\x00\x00D", strings.Repeat("\x00", 64)} {
		net, h := r.NewNet(sim.Outside, func() {}), new(hangup)
		net.Dial(r.file.Hosts[1].Peer, h).Write([]byte(text))
		net.Flush()
		r.Run(3 * time.Second)
		net.Poll(0)
		if s := r.Machines[1].Host.Stats().Links; !h.closed || s.Connects != 1 || s.Connected != 1 {
			t.Errorf("%q: closed %v, with %+v", text, h.closed, s)
		}
	}
}

func TestRunsRepeat(t *testing.T) {
	run := func() (places []record.Place) {
		r := newRig(t, 7, 4, 3, node.KindLink)
		r.StartAll()
		n := r.Unleash(100*time.Millisecond, sim.Faults)
		r.Run(5 * time.Second)
		n.Calm()
		r.Run(2 * time.Second)
		for _, m := range r.Machines {
			m.Stop()
			_, in, _ := r.scan(m.Disk)
			places = append(places, in.Place)
		}
		return places
	}
	if a, b := run(), run(); !slices.Equal(a, b) {
		t.Fatalf("one seed gave %v and %v", a, b)
	}
}

// watcher is a Tally that also reads a detector and a clock, which are its last two resources.
type watcher struct {
	node.Machine
	suspected *bool
	clock     *int64
}

func (w watcher) Step(tx *node.Tx, step int) bool {
	*w.suspected, *w.clock = tx.Suspects(nodetest.Boot+1, 1), tx.Clock(nodetest.Boot+2)
	return w.Machine.Step(tx, step)
}

func TestDetectorFollowsSilence(t *testing.T) {
	r := newRig(t, 1, 1, 2, node.KindLink)
	d, plain := r.design, r.design.New
	d.Schema.Resources = append(d.Schema.Resources, schema.Resource{Kind: node.KindDetector}, schema.Resource{Kind: node.KindClock})
	d.Settings = append(d.Settings, node.Settings{}, node.Settings{})
	d.Settings[nodetest.Tick].Period = time.Hour
	w := watcher{plain(0), new(bool), new(int64)}
	d.New = func(i int) node.Machine { return []node.Machine{w, plain(1)}[i] }
	r.StartAll()
	for _, paused := range []bool{false, true, false} {
		r.Machines[1].Pause(paused)
		r.Run(3 * time.Second)
		if lag := r.Now().Milliseconds() - *w.clock; *w.suspected != paused || lag < 0 || lag > 20 {
			t.Fatalf("paused %v: suspected %v, and the clock read %d at %v", paused, *w.suspected, *w.clock, r.Now())
		}
	}
}

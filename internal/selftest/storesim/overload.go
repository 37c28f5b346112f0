package storesim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"instep/internal/engine/host"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/internal/ops/resp"
)

const (
	// Each machine can send bandwidth bytes a second to the others, and the heavy writers
	// keep several seconds' worth in flight, over heavyKeys keys.
	bandwidth                  = 16 << 20
	heavyWriters, heavyDepth   = 12, 4
	heavyKeys, heavyValueBytes = 24, 1 << 20
	// lightPatience is how long a small write may take beside them: a stock client's timeout.
	lightPatience = 2 * time.Second
	catchUpTime   = time.Minute
)

// startGroup starts one group on a slow network, and waits until it serves.
func (s Store) startGroup(seed uint64) (*run, error) {
	w := sim.NewWorld(seed)
	w.Bandwidth = bandwidth
	file, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: len(s.Design.Schema.Nodes), Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		return nil, err
	}
	r := &run{file: file}
	r.Cluster = w.NewCluster(file, func(cfg *host.Config) {
		cfg.Design = s.Design
		cfg.Retain = 16 << 20
		cfg.Frontend = r.frontends(s.Design, cfg)
	})
	r.StartAll()
	if !r.Until(recoveryTime, r.whole) {
		return nil, cmp.Or(r.Err, errors.New("a new cluster does not serve"))
	}
	return r, nil
}

// HangFollower overwrites a few keys while one follower's flushes hang. It fails if the leader's state grows with what is written.
func (s Store) HangFollower(seed uint64) error {
	r, err := s.startGroup(seed)
	if err != nil {
		return err
	}
	leader := r.Machines[r.leader()]
	r.Machines[(r.leader()+1)%len(r.Machines)].Hang(true)
	r.newWriter(16<<10, heavyDepth, lightPatience)
	r.Run(4 * time.Second)
	// A checkpoint has the whole state, with the entries that are kept.
	log := leader.Host.Stats().Log
	if log.Checkpoints == 0 || log.CheckpointBytes/log.Checkpoints > 4<<20 {
		return fmt.Errorf("for %d bytes of log, the leader wrote %d checkpoints of %d bytes in all", log.Bytes, log.Checkpoints, log.CheckpointBytes)
	}
	return r.Err
}

// Overload writes to one group faster than its network can carry, and then wipes a follower. It fails
// unless the leader stays, every write succeeds, small ones do not queue, and the follower catches up.
func (s Store) Overload(seed uint64) error {
	r, err := s.startGroup(seed)
	if err != nil {
		return err
	}
	leader := r.Machines[r.leader()]
	term := leader.Host.Nodes()[0].Status.Term
	for range heavyWriters {
		r.newWriter(heavyValueBytes, heavyDepth, catchUpTime)
	}
	r.newWriter(1, 1, lightPatience)
	r.Run(5 * time.Second)

	wiped := r.Machines[(r.leader()+1)%len(r.Machines)]
	wiped.Kill()
	wiped.Disk.Restore(nil)
	wiped.Start()
	isSure := func() bool { return r.Err != nil || wiped.Host.Nodes()[0].Vars["sure"] == true }
	if !r.Until(catchUpTime, isSure) {
		return fmt.Errorf("the wiped node has not caught up after %v: %s", catchUpTime, r.describe())
	}
	if now := leader.Host.Nodes()[0].Status; r.Err == nil && (now.Term != term || !now.Serving) {
		return fmt.Errorf("the leader of term %d has lost its place: %s", term, r.describe())
	}
	return r.Err
}

// writer keeps some writes in flight on one connection to the leader. Each must succeed in time.
type writer struct {
	*client
	stream   netio.Conn
	value    string
	patience time.Duration
	sent     []time.Duration // when, for those in flight
}

func (r *run) newWriter(valueBytes, depth int, patience time.Duration) {
	w := &writer{client: r.newClient(0), value: strings.Repeat("v", valueBytes), patience: patience}
	w.stream = w.net.Dial(r.file.Nodes[r.leader()].Client, w)
	for range depth {
		w.write()
	}
	w.net.Flush()
}

func (w *writer) write() {
	key := strconv.Itoa(len(w.value)) + "." + strconv.Itoa(w.Rand.IntN(heavyKeys))
	w.stream.Write(resp.AppendCommand(nil, []string{"SET", key, w.value}))
	w.sent = append(w.sent, w.Now())
}

// Received implements netio.Handler.
func (w *writer) Received(p []byte) (used int) {
	for {
		reply, _, whole := bytes.Cut(p[used:], []byte("\r\n"))
		if !whole {
			return used
		}
		used += len(reply) + len("\r\n")
		if took := w.Now() - w.sent[0]; string(reply) != "+OK" || took > w.patience {
			w.Err = cmp.Or(w.Err, fmt.Errorf("at %v a write of %d bytes got %q after %v", w.Now(), len(w.value), reply, took))
		}
		w.sent = w.sent[1:]
		// A store that refuses at once would otherwise be sent megabytes every microsecond.
		if w.Err == nil {
			w.write()
		}
	}
}

// Closed implements netio.Handler.
func (w *writer) Closed(err error) {
	w.Err = cmp.Or(w.Err, fmt.Errorf("a writer lost its connection: %w", err))
}

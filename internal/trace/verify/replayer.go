package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"instep/internal/engine/disk/record"
)

// Each round waits for the slowest machine, so pulls should be long. What bounds them is the coordinator's
// memory, which goes with messages. So a pull replays RoundBytes in stretches, and ends early once it has
// its share of roundMessages, or pullMessages, which is well below maxUnread.
const (
	stretches     = 8
	roundMessages = 1 << 22
	pullMessages  = 1 << 15
)

// Request is one call on a Replayer. Only this package looks inside.
type Request struct {
	Design uint64 // its digest
	Follow bool
	Redact bool
	Pulls  []pull
	// Explain, if set, is to be given the events of one node: its sender's or its own.
	Explain *Failure
	Sender  bool
}

// pull asks for the next stretch of one host's log to be replayed.
type pull struct {
	Host int
	// Reading names one pass over the log. A new name starts it from the beginning.
	Reading uint64
	Mark    *mark // the coordinator's for this host, if it has one
	Checked int64 // if above 0, layer 2 has passed the log up to here
	Finish  bool  // replay nothing, and judge the log's end
}

// Response is the answer to a Request.
type Response struct {
	Hosts     []hostReport // one for each pull
	Explained *Failure
}

// hostReport is the answer to a pull.
type hostReport struct {
	Fresh              bool   // the log is being read from its beginning
	Schema             []byte // as JSON, if Fresh
	Log                uint64
	Start, Position    int64
	Clock              uint64
	Dry, Owes, Running bool
	LostTail           string
	Failure            *Failure
	Mark               *mark        // without gaps, for when layer 2 has passed all this; nil if it is no advance
	Nodes              []nodeReport // by slot; none without a log
}

// Replayer is layer 1 for the logs on one machine. A coordinator, which is RunRemote, calls it.
type Replayer struct {
	design    *Design
	options   Options
	recording Recording
	workers   chan *worker // those that are idle

	mu       sync.Mutex // one call runs at a time
	readings map[int]*reading
	binding  sync.Mutex
	model    *model
}

// reading is one pass over one host's log.
type reading struct {
	name  uint64
	log   *hostLog
	nodes []*node
}

// NewReplayer makes one. Of opts it uses Workers, Foreign, Built and RoundBytes.
func NewReplayer(d *Design, recording Recording, opts Options) *Replayer {
	opts.Workers, opts.RoundBytes = cmp.Or(opts.Workers, runtime.GOMAXPROCS(0)), cmp.Or(opts.RoundBytes, 16<<20)
	recording.Sources = nil // an agent follows one version
	recording.Hosts = slices.Clone(recording.Hosts)
	for id := range recording.Hosts {
		recording.Hosts[id].Logs = nil // a replayer reads only what its machine has
	}
	a := &Replayer{design: d, options: opts, recording: recording, workers: make(chan *worker, opts.Workers), readings: map[int]*reading{}}
	for range opts.Workers {
		a.workers <- new(worker)
	}
	return a
}

// Answer serves one call of a coordinator.
func (a *Replayer) Answer(ctx context.Context, in Request) (out Response, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if in.Design != a.design.digest() {
		return out, errors.New("it was started with another design")
	} else if f := in.Explain; f != nil {
		explainer := &run{Options: a.options, recording: a.recording}
		explainer.Redact = in.Redact
		if in.Sender {
			explainer.explainSending(ctx, a.design, f)
		} else {
			explainer.explainEvent(ctx, a.design, f)
		}
		return Response{Explained: f}, nil
	}
	asked := map[int]bool{}
	for _, p := range in.Pulls {
		if p.Host < 0 || p.Host >= len(a.recording.Hosts) || asked[p.Host] {
			return out, fmt.Errorf("it cannot read host %d", p.Host)
		} else if asked[p.Host] = true; a.readings[p.Host] == nil {
			a.readings[p.Host] = new(reading)
		}
	}
	errs := make([]error, len(in.Pulls))
	out.Hosts = make([]hostReport, len(in.Pulls))
	parallel(a.options.Workers, len(in.Pulls), func(_, i int) { out.Hosts[i], errs[i] = a.pull(in.Pulls[i], in.Follow) })
	return out, errors.Join(errs...)
}

// open starts to read a host's log anew.
func (a *Replayer) open(r *reading, p pull, follow bool) (err error) {
	r.log.close()
	*r = reading{}
	if a.options.Foreign || !p.Mark.fits(a.recording.Hosts[p.Host]) {
		p.Mark = nil
	}
	l, err := openLog(a.recording, p.Host, p.Mark, Options{Follow: follow})
	if err != nil {
		return err
	}
	if l.reader != nil {
		m, err := a.bind(l)
		if err != nil {
			return err
		}
		groups := newGroups(m, a.recording, Options{})
		for slot, place := range l.Nodes {
			n, err := newNode(m, groups[place.Group], l, slot)
			if err != nil {
				return err
			}
			r.nodes = append(r.nodes, n)
		}
	}
	r.name = p.Reading
	r.log = l
	return nil
}

func (a *Replayer) bind(l *hostLog) (*model, error) {
	a.binding.Lock()
	defer a.binding.Unlock()
	if a.model == nil || !record.SameSchema(a.model.schema, l.schema) {
		m, err := bindLogs(a.design, []*hostLog{l}, a.recording.Replicas)
		if err != nil {
			return nil, err
		}
		a.model = m
	}
	return a.model, nil
}

func (a *Replayer) pull(p pull, follow bool) (out hostReport, err error) {
	r := a.readings[p.Host]
	out.Fresh = r.log == nil || r.name != p.Reading || follow && !p.Finish && r.log.lookAround() != nil
	if out.Fresh {
		if err := a.open(r, p, follow); errors.Is(err, errReplaced) {
			return a.pull(p, follow)
		} else if err != nil {
			return out, err
		}
		if out.Schema, err = json.Marshal(r.log.schema); err != nil {
			return out, err
		}
	}
	l := r.log
	if !out.Fresh && p.Checked > 0 && !a.options.Foreign {
		l.checked = min(p.Checked, l.position)
		if err := l.mark(p.Finish); err != nil {
			return out, err
		}
	}
	if p.Finish && !out.Fresh {
		err = l.finish()
	} else if err = a.replay(r); errors.Is(err, errReplaced) {
		r.name++
		return a.pull(p, follow)
	}
	if l.reader != nil {
		out.Log = l.folder.Segments[0].Log
	}
	out.Start = l.start
	out.Position = l.position
	out.Clock = l.clock
	out.LostTail = l.lostTail
	out.Failure = l.failure
	out.Dry, out.Owes, out.Running = l.dry, l.owes(l.position), l.running()
	out.Mark = l.reached()
	if out.Mark != nil {
		out.Mark.count(r.nodes)
	}
	for _, n := range r.nodes {
		out.Nodes, err = append(out.Nodes, n.report()), cmp.Or(err, n.err)
	}
	return out, err
}

func (a *Replayer) replay(r *reading) error {
	enough := min(roundMessages/len(a.recording.Hosts), pullMessages)
	for range stretches {
		if err := a.stretch(r); err != nil || r.log.dry || r.unreported() >= enough {
			return err
		}
	}
	return nil
}

// unreported counts the messages that the next report would list as sent, or as read if those are more.
func (r *reading) unreported() int {
	var sent, read int
	for _, n := range r.nodes {
		for i := range n.inboxes {
			read += len(n.inboxes[i].reads)
		}
		for _, b := range n.boots[n.reported:] {
			for i := range b.outboxes {
				sent += len(b.outboxes[i].messages)
			}
		}
	}
	return max(sent, read)
}

func (a *Replayer) stretch(r *reading) error {
	if err := r.log.fill(max(a.options.RoundBytes/stretches, 1)); err != nil {
		return err
	}
	batches := make([]batch, len(r.log.Nodes))
	r.log.take(math.MaxUint64, batches)
	parallel(a.options.Workers, len(r.nodes), func(_, slot int) {
		w := <-a.workers
		w.replay(r.nodes[slot], &batches[slot])
		a.workers <- w
	})
	return nil
}

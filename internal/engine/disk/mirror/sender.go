package mirror

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
)

const (
	// A keeper is dialled again after a pause that doubles between these.
	minRedial = 20 * time.Millisecond
	maxRedial = time.Second
	// A new stream begins with at most about this much of the log's past.
	streamedPast = 64 << 20
)

// Sender streams one host's log to its keepers. With the host's Keeper, it is the log's wal.Copy.
type Sender struct {
	*Keeper
	dir     fs.FS
	log     *slog.Logger
	calls   *client
	streams []*stream
	id      LogID
	end     atomic.Int64 // of the log
	stop    context.CancelFunc
	running sync.WaitGroup
}

// NewSender makes a sender for the host of a Keeper. It connects to nobody before Start.
func NewSender(k *Keeper, log *slog.Logger) (*Sender, error) {
	c := k.cluster
	calls, err := newClient(c)
	s := &Sender{Keeper: k, dir: record.DirFS(c.DataDir(k.host), c.Witness(k.host)), log: log, calls: calls, stop: func() {}}
	for _, keeper := range Keepers(c, k.host) {
		s.streams = append(s.streams, &stream{keeper: keeper, behind: make(chan struct{}, 1)})
	}
	return s, err
}

// Start begins to copy the log, which must have been opened.
func (s *Sender) Start() {
	segments, _ := listFiles(s.dir)
	header := firstHeader(s.dir, segments)
	if header == nil || len(s.streams) == 0 {
		return
	}
	s.id = LogID{Host: s.host, Log: header.Log}
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.running.Go(func() { s.keepCopy(ctx, 0) })
}

// Close sends what the network takes at once, and ends the streams.
func (s *Sender) Close() {
	s.Send()
	s.stop()
	s.running.Wait()
}

// Reconfigure takes the keepers' addresses from a newer cluster file.
func (s *Sender) Reconfigure(c *deploy.Cluster) { s.calls.cluster.Store(c) }

// Stored implements wal.Copy.
func (s *Sender) Stored(blocks []byte, end record.Cursor) {
	s.end.Store(end.Position)
	for _, stream := range s.streams {
		stream.stored(blocks, end)
	}
}

// Send implements wal.Copy.
func (s *Sender) Send() {
	for _, stream := range s.streams {
		stream.send()
	}
}

// Live reports whether some keeper gets each block as it is stored.
func (s *Sender) Live() bool {
	for _, stream := range s.streams {
		if stream.live.Load() {
			return true
		}
	}
	return false
}

// keepCopy keeps the stream of one rank going until ctx ends. While that is down, the next rank stands in.
func (s *Sender) keepCopy(ctx context.Context, rank int) {
	var dismiss context.CancelFunc
	pause := minRedial
	for ctx.Err() == nil {
		wasLive := false
		err := s.session(ctx, rank, func() {
			wasLive = true
			if dismiss != nil {
				dismiss()
				dismiss = nil
			}
		})
		if wasLive && ctx.Err() == nil {
			s.log.Info("the copy of the log has stopped; trying other keepers", "keeper", s.streams[rank].keeper, "error", err)
			pause = minRedial
		}
		if dismiss == nil && rank+1 < len(s.streams) {
			dismiss = s.standIn(ctx, rank+1)
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
		pause = min(2*pause, maxRedial)
	}
	if dismiss != nil {
		dismiss()
	}
}

// standIn starts the stream of a rank, and gives a function that ends it and waits for that.
func (s *Sender) standIn(ctx context.Context, rank int) func() {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { s.keepCopy(ctx, rank) })
	return func() {
		cancel()
		running.Wait()
	}
}

// session is one connection to a keeper. It calls caughtUp each time that the stream becomes live.
func (s *Sender) session(ctx context.Context, rank int, caughtUp func()) error {
	var helpers sync.WaitGroup
	stream := s.streams[rank]
	ctx, cancel := context.WithCancelCause(ctx)
	defer stream.attach(nil, record.Cursor{})
	defer helpers.Wait()
	defer cancel(nil)
	held, err := stream.connect(ctx, s.calls, s.id)
	if err != nil {
		return err
	}
	helpers.Go(func() { cancel(listen(held.conn, &s.end)) })
	from, err := s.resumeAt(held, rank)
	if err != nil {
		return err
	}
	stream.attach(held.conn, from)
	care := &upkeep{Sender: s, stream: stream, standIn: rank > 0, began: time.Now()}
	helpers.Go(func() { care.run(ctx) })
	for {
		reached, err := stream.catchUp(s.dir, &s.end)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		} else if stream.missed(reached, &s.end) {
			continue
		}
		caughtUp()
		if err := stream.awaitBehind(ctx); err != nil {
			return err
		}
	}
}

// resumeAt is the place after which a keeper is sent the log: the end of its copy, if the log has that, or else the start of a segment.
func (s *Sender) resumeAt(held copyState, rank int) (record.Cursor, error) {
	end := s.end.Load()
	from := max(wal.Checked(s.dir), end-min(held.Limit/2, streamedPast))
	if (rank == 0 || held.End.Position >= from) && s.has(held.End, end) {
		return held.End, nil
	}
	folder, err := record.List(s.dir)
	if err != nil {
		return record.Cursor{}, err
	} else if len(folder.Segments) == 0 {
		return record.Cursor{}, errors.New("the log is gone")
	}
	first := folder.Read(from).First()
	return record.Cursor{Segment: first.Number, Place: first.Start}, nil
}

// has reports whether the log has a place. After a power cut or a restored disk, a copy may be of another branch.
func (s *Sender) has(at record.Cursor, end int64) bool {
	if at.Position == 0 || at.Position > end {
		return false
	}
	r, err := record.ReadSegment(s.dir, at.Segment)
	if err != nil {
		return false
	}
	defer r.Close()
	for r.Next() && r.Place.Position < at.Position {
	}
	return r.Place == at.Place
}

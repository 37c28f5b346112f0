package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
)

// A stream begins near the end of its log, so that it is soon live. Beside it, the host keeps the copy to a plan:
// it sends the earlier segments and the checkpoints that a replay needs, and has the keeper delete the rest.
const (
	// The copy is looked at every lookEvery, if the log or its checked part has grown by lookBytes.
	lookEvery = time.Second
	lookBytes = 256 << 10
	// failedPause is added after a look that has failed.
	failedPause = 3 * time.Second
	// Most stand-ins are dismissed within seconds. One is sent the past once it has served for as long as that would take at this rate.
	standInRate = 64 << 20
)

// trimming tells a keeper what a copy no longer needs.
type trimming struct {
	LogID
	From int64    `json:"from"` // the first position that is needed
	Drop []string `json:"drop"` // checkpoints
}

// upkeep is the care of one copy, for as long as its stream lasts.
type upkeep struct {
	*Sender
	stream   *stream
	standIn  bool
	began    time.Time
	released bool // the keepers have been told that this copy supersedes the others
}

// run keeps the copy to its plan until ctx ends.
func (u *upkeep) run(ctx context.Context) {
	looked := int64(-lookBytes)
	for pause := lookEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		pause = lookEvery
		progress := u.end.Load() + wal.Checked(u.dir)
		if progress < looked+lookBytes {
			continue
		}
		if done, err := u.look(ctx); err != nil {
			u.log.Debug("the copy is not up to date", "keeper", u.stream.keeper, "error", err)
			pause += failedPause
		} else if done {
			looked = progress
		}
	}
}

// look trims the copy and sends what it lacks. It reports whether there is nothing more to do.
func (u *upkeep) look(ctx context.Context) (done bool, err error) {
	var held copyState
	if err := u.calls.call(ctx, u.stream.keeper, statePath, u.id, &held); err != nil || held.Empty {
		return false, err
	}
	own := u.ownState()
	// Once this log has been checked in part, the lost ones have been in full.
	supersedes := !u.standIn && own.passed > 0 && held.Start <= own.passed && u.stream.live.Load()
	if supersedes && !u.released && u.release(ctx) {
		u.released = true
		return u.look(ctx) // there may be more room now
	}
	p := planCopy(own, held)
	if _, _, err := u.calls.fetch(ctx, u.stream.keeper, trimPath, trimming{u.id, p.from, p.drop}); err != nil {
		return false, err
	}
	if !u.stream.live.Load() || u.standIn && float64(p.bytes(held)) > standInRate*time.Since(u.began).Seconds() {
		return false, nil
	}
	if p.extend {
		if err := u.sendSegments(ctx, p.from, held.Start); err != nil {
			return false, err
		}
	}
	for _, f := range p.send {
		if err := u.sendCheckpoint(ctx, f); err != nil {
			return false, err
		}
	}
	// The next look trims what these files have made needless. A hasty log may have calmed down by then.
	return p.bytes(held) == 0 && !held.Hasty && (u.released || !supersedes), nil
}

// ownState describes the host's own log.
func (s *Sender) ownState() logState {
	segments, checkpoints := listFiles(s.dir)
	own := logState{checkpoints: checkpoints, end: s.end.Load(), retain: retainOf(s.cluster), nodes: len(s.cluster.NodesOn(s.host))}
	if first := firstHeader(s.dir, segments); first != nil {
		own.start = first.Start.Position
	}
	own.passed = max(wal.Checked(s.dir), own.start)
	return own
}

// release lets every keeper delete the host's other copies. One that is down keeps them while it has room.
// It reports false if one has to be asked again.
func (u *upkeep) release(ctx context.Context) (done bool) {
	done = true
	for _, stream := range u.streams {
		kept := LogID{Host: u.host}
		if stream == u.stream {
			kept = u.id
		}
		if _, _, err := u.calls.fetch(ctx, stream.keeper, releasePath, kept); errors.Is(err, errRefused) {
			done = false
		}
	}
	return done
}

func (u *upkeep) sendCheckpoint(ctx context.Context, f file) error {
	content, err := u.dir.Open(f.Name)
	if err != nil {
		return err
	}
	defer func() { _ = content.Close() }()
	return u.calls.sendFile(ctx, u.stream.keeper, u.id, f, content)
}

// sendSegments extends backwards a copy that begins at a position, until it covers an earlier one.
func (u *upkeep) sendSegments(ctx context.Context, from, start int64) error {
	folder, err := record.List(u.dir)
	if err != nil {
		return err
	}
	for _, s := range slices.Backward(folder.Segments) {
		if s.Start.Position >= start || start <= from {
			continue
		} else if err := u.sendSegment(ctx, s, start-s.Start.Position); err != nil {
			return err
		}
		start = s.Start.Position
	}
	return nil
}

// sendSegment reads through the checksums, since the host may retire the file and write over it meanwhile.
func (u *upkeep) sendSegment(ctx context.Context, s record.Segment, size int64) error {
	r, err := record.ReadAfter(u.dir, record.Cursor{Segment: s.Number, Place: s.Start}, 0)
	if err != nil {
		return err
	}
	defer r.Close()
	return u.calls.sendFile(ctx, u.stream.keeper, u.id, file{Name: record.SegmentName(s.Number), Size: size}, &blockReader{log: r})
}

// blockReader gives a log's blocks as bytes.
type blockReader struct {
	log   *record.Reader
	piece bytes.Reader
}

// Read implements io.Reader.
func (b *blockReader) Read(p []byte) (int, error) {
	if b.piece.Len() == 0 {
		piece, err := b.log.ReadPiece(pieceSize)
		if err != nil {
			return 0, err
		} else if len(piece.Blocks) == 0 {
			return 0, io.EOF
		}
		b.piece.Reset(piece.Blocks)
	}
	return b.piece.Read(p)
}

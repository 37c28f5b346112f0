package mirror

import (
	"context"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
)

// A copy can be replayed by itself only from the log's start or from a checkpoint of each node.
// So the first keeper is sent some checkpoints too, and deletes what comes before those that have been checked.
const (
	// The checkpoints are looked at every lookEvery, if the log has grown by lookBytes.
	lookEvery = 2 * time.Second
	lookBytes = 256 << 10
	// Between two copied checkpoints of a node lies this many times the size of all nodes' checkpoints in log, which bounds their cost.
	copySpan = 4
)

// trimming is what a host tells its keeper now and then.
type trimming struct {
	LogID
	Checked int64 `json:"checked"`
}

// keepCheckpoints sends checkpoints to a keeper until ctx ends. What fails is tried again at the next look.
func (s *Sender) keepCheckpoints(ctx context.Context, stream *stream) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for looked := int64(-lookBytes); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		end := s.end.Load()
		if end < looked+lookBytes || !stream.live.Load() {
			continue
		}
		if err := s.sendCheckpoints(ctx, stream.keeper); err != nil {
			s.log.Debug("a checkpoint was not copied", "keeper", stream.keeper, "error", err)
			continue
		}
		looked = end
	}
}

func (s *Sender) sendCheckpoints(ctx context.Context, keeper int) error {
	var held copyState
	if err := s.calls.call(ctx, keeper, trimPath, trimming{s.id, wal.Checked(s.dir)}, &held); err != nil {
		return err
	}
	_, own := listFiles(s.dir)
	for _, f := range dueCheckpoints(own, held) {
		if err := s.sendFile(ctx, keeper, f); err != nil {
			return err
		}
	}
	return nil
}

// dueCheckpoints picks those of a host's checkpoints that its keeper should be sent. They are listed by slot, and then by position.
func dueCheckpoints(own []file, held copyState) (due []file) {
	latest := map[int]file{}
	for _, f := range own {
		latest[f.checkpoint().Slot] = f
	}
	var size int64
	for _, f := range latest {
		size += f.Size
	}
	// A copy holds two sets of checkpoints and the log between them. With less room, the log alone is worth more.
	if held.Hasty || (copySpan+3)*size > held.Limit {
		return nil
	}
	span := max(copySpan*size, held.Limit/4)
	for slot, f := range latest {
		last, replayable := held.lastCheckpoint(slot)
		if !replayable {
			// The earliest that the copy's log covers makes the most of it replayable.
			if i := slices.IndexFunc(own, func(f file) bool { return f.checkpoint().Slot == slot && f.checkpoint().Position > held.Start }); i >= 0 {
				due = append(due, own[i])
			}
		} else if f.checkpoint().Position >= last+span {
			due = append(due, f)
		}
	}
	return due
}

// lastCheckpoint is the last position from which a copy can replay a node, if it has any.
func (held copyState) lastCheckpoint(slot int) (position int64, ok bool) {
	for _, c := range held.Checkpoints {
		if c.Slot == slot {
			position = max(position, c.Position)
		}
	}
	return position, position > 0 || held.Start == 0
}

// checkpointsOf gives what the names of some files say.
func checkpointsOf(files []file) (checkpoints []record.CheckpointFile) {
	for _, f := range files {
		checkpoints = append(checkpoints, f.checkpoint())
	}
	return checkpoints
}

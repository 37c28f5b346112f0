package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"instep/runtime/declare"
	"instep/runtime/digest"
)

const (
	// margin is more numbers than a group hands out between its backup and the end of its life.
	margin = 1 << 40
	// maxMark leaves room for that.
	maxMark = 1 << 61
)

// restorer is one attempt at a run of a restore.
type restorer struct {
	*reader
	groups []*group
	meter  *meter
	// run is the file's id, and then a random word. The groups keep it, so a later attempt finds it.
	run string
}

// Restore loads a file into an empty cluster, or goes on with an earlier restore of that file.
// No group serves until all have been loaded.
func Restore(ctx context.Context, name string, o Options) (Result, error) {
	m := &meter{say: o.Progress}
	file, err := open(ctx, name, m)
	if err != nil {
		return Result{}, err
	}
	defer func() { _ = file.file.Close() }()
	r := &restorer{reader: file, groups: o.groups(), meter: m}
	defer closeAll(r.groups)
	return Result{Keys: file.keys, Bytes: file.size}, r.restore(ctx)
}

func (r *restorer) restore(ctx context.Context) error {
	states, err := statesOf(ctx, r.groups)
	if err != nil {
		return err
	}
	isOfFile := func(s state) bool { return strings.HasPrefix(s.run, r.id()) }
	r.run = r.id() + rand.Text()
	if i := slices.IndexFunc(states, func(s state) bool { return s.loading && isOfFile(s) }); i >= 0 {
		r.run = states[i].run
	} else if i := slices.IndexFunc(states, func(s state) bool { return s.keys > 0 }); i >= 0 && isOfFile(states[i]) {
		// An earlier attempt may have been killed just as it finished.
		if same, err := r.isRestored(ctx); same || err != nil {
			return err
		}
	}
	for id, s := range states {
		if s.keys > 0 && s.run != r.run {
			return otherData(id, s)
		}
	}
	loaded, err := r.claim(ctx)
	if err != nil {
		return err
	} else if err := r.load(ctx, loaded); err != nil {
		return err
	}
	epoch := strconv.FormatInt(r.epoch(time.Now()), 10)
	return each(ctx, r.groups, atOnce, func(ctx context.Context, g *group) error {
		_, err := g.ask(ctx, declare.FinishCommand, r.run, epoch)
		return err
	})
}

func otherData(group int, s state) error {
	if s.loading {
		return fmt.Errorf("the cluster has other data: group %d is being loaded from another file\n    hint: finish that restore, or make a new cluster", group)
	}
	return fmt.Errorf("the cluster has other data: group %d has %d keys\n    hint: a restore needs an empty cluster", group, s.keys)
}

// epoch is above every number that the file's cluster can have handed out, whatever the clocks say.
// It also grows with the time, faster than any group counts, which puts it above those of all other earlier clusters.
func (h header) epoch(now time.Time) int64 {
	var age time.Duration
	if !h.Created.IsZero() {
		age = max(now.Sub(h.Created), 0)
	}
	return max(h.Mark+margin+age.Microseconds(), now.UnixMicro())
}

// claim stops all groups from serving, and gives the number of pairs that each has loaded.
// If a client has written to one meanwhile, it lets the others serve again.
func (r *restorer) claim(ctx context.Context) ([]int64, error) {
	loaded := make([]int64, len(r.groups))
	rejections := make([]error, len(r.groups))
	err := each(ctx, r.groups, atOnce, func(ctx context.Context, g *group) error {
		reply, err := g.ask(ctx, declare.ClaimCommand, r.run)
		if _, rejected := errors.AsType[rejection](err); rejected {
			// The other claims go on, so that none comes after its cancellation.
			rejections[g.id] = fmt.Errorf("group %d: %w", g.id, err)
			return nil
		} else if err == nil {
			loaded[g.id], err = number(reply)
		}
		return err
	})
	refusal := errors.Join(rejections...)
	if err != nil || refusal == nil {
		return loaded, err
	}
	return nil, errors.Join(refusal, each(ctx, r.groups, atOnce, func(ctx context.Context, g *group) (err error) {
		if rejections[g.id] == nil {
			_, err = g.ask(ctx, declare.CancelCommand, r.run)
		}
		return err
	}))
}

// isRestored reports whether the cluster has just the file's records.
func (r *restorer) isRestored(ctx context.Context) (bool, error) {
	r.meter.begin("Comparing the cluster with the file", r.keys, "keys")
	var difference atomic.Uint64
	var found atomic.Int64
	count := func(payload []byte, sign int64) error {
		var sum uint64
		err := eachRecord(payload, func(entry record) { sum += digest.Bytes(entry) })
		difference.Add(uint64(sign) * sum)
		return errors.Join(err, ctx.Err())
	}
	if err := r.eachFrame(func(_ int, payload []byte) error { return count(payload, 1) }); err != nil {
		return false, err
	}
	err := eachSpread(ctx, r.groups, func(ctx context.Context, g *group) error {
		return g.eachPage(ctx, func(payload []byte, keys int64) error {
			r.meter.add(keys)
			found.Add(keys)
			return count(payload, -1)
		})
	})
	if errors.Is(err, errInterrupted) {
		return false, fmt.Errorf("%w: %w", err, ErrUnavailable)
	}
	if err == nil && found.Load() < r.keys {
		// Only the last record of a key counts.
		err = r.eachRepeat(ctx, func(slotUse) bool { return true }, func(_ []byte, earlier, _ occurrence) {
			difference.Add(-earlier.digest)
		})
	}
	return difference.Load() == 0, err
}

package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/machine"
	"instep/runtime/declare"
	"instep/runtime/digest"
)

const (
	// margin is more numbers than a group hands out between its backup and the end of its life.
	margin = 1 << 40
	// maxMark leaves room for that.
	maxMark = 1 << 61
	// maxOvertakings is how many attempts a restore makes while others take its groups.
	maxOvertakings = 8
)

var (
	errOvertaken = errors.New("another restore keeps taking the groups")
	errRestored  = errors.New("the file has already been restored in full, and the cluster serves, but its data has changed since\n" +
		"    hint: if that restore was interrupted, nothing is left to do; to go back to the file, make a new cluster")
)

// restorer loads one file.
type restorer struct {
	*reader
	groups []*group
	meter  *meter
	// run is the file's id, and then a random word. The groups keep it, so a later attempt finds it.
	run string
	// migrations are those of the cluster as the restore began.
	migrations []string
	// hasClaimed says that some group may have a claim or keys from this command.
	hasClaimed bool
}

// unfinishedError makes any failure a kind of ErrUnavailable.
type unfinishedError struct{ cause error }

func (e unfinishedError) Error() string {
	return fmt.Sprintf("the restore has begun, and may be incomplete: %v", e.cause)
}

func (e unfinishedError) Unwrap() []error { return []error{e.cause, ErrUnavailable} }

// Restore loads a file into an empty cluster, or goes on with an earlier restore of that file.
// No group serves until all have been loaded. Any error that may leave the cluster changed is a kind of ErrUnavailable.
func Restore(ctx context.Context, name string, o Options) (Result, error) {
	m := &meter{say: o.Progress}
	file, err := open(ctx, name, m)
	if err != nil {
		return Result{}, err
	}
	defer func() { _ = file.file.Close() }()
	o.restores = true
	r := &restorer{reader: file, groups: o.groups(), meter: m}
	defer closeAll(r.groups)
	result := Result{Keys: file.keys - file.expiries, Messages: file.messageCount, Bytes: file.size}
	r.completeShapes(o.StatedTables)
	if r.migrations, err = o.Migrations(ctx); err != nil {
		return result, err
	} else if err := r.requireMigrations(r.migrations, o.Stated); err != nil {
		return result, err
	} else if err := r.requireFit(o); err != nil {
		return result, err
	}
	if err = r.untilRestored(ctx); err == nil && r.messageCount > 0 {
		var atRest bool
		atRest, err = r.awaitRest(ctx)
		result.Unsettled = !atRest
	}
	if err != nil && r.hasClaimed && !errors.Is(err, ErrUnavailable) {
		err = unfinishedError{err}
	}
	return result, err
}

// untilRestored makes another attempt after one that was overtaken, or that has outlived the cluster's secret.
func (r *restorer) untilRestored(ctx context.Context) error {
	cluster := r.groups[0].Cluster
	for try := 0; try < maxOvertakings; {
		password := cluster.RestorePassword()
		err := r.restore(ctx)
		if _, rejected := errors.AsType[rejection](err); rejected {
			_, _ = r.groups[0].Migrations(ctx) // any question at the admin ports fetches a later secret
			if cluster.RestorePassword() != password {
				closeAll(r.groups)
				continue
			}
		}
		if !errors.Is(err, errOvertaken) {
			return err
		}
		// Restores of different files that overtake each other must fall out of step.
		if err := machine.Sleep(ctx, mathrand.N(retryPause<<try)); err != nil {
			return err
		}
		try++
	}
	return fmt.Errorf("%w: %w", errOvertaken, ErrUnavailable)
}

// restore makes one attempt. An empty group takes any new claim, so of two restores at once each may get some groups.
// Neither loads a key until it has seen that all are its own, so only one run ever has keys.
func (r *restorer) restore(ctx context.Context) error {
	states, err := r.steadyStates(ctx)
	if err != nil {
		return err
	}
	if done, err := r.chooseRun(ctx, states); done || err != nil {
		return err
	}
	if strange := r.strangeTables(r.groups[0].Tables); len(strange) > 0 {
		if err := r.groups[0].KeepTables(strange); err != nil {
			return err
		}
	}
	r.hasClaimed = true
	loaded, err := r.claim(ctx)
	if err != nil {
		return err
	}
	// An upgrade that gives something up first reads the data, which it cannot do from here on.
	// One that has done so already is under way, or else has ended and changed the design. So the questions come in that order.
	isFresh := !slices.ContainsFunc(loaded, func(pairs int64) bool { return pairs > 0 })
	if isFresh { // or else an earlier attempt has asked, and its claim has lasted
		err = r.requireNoUpgrade(ctx, r.groups[0].Options)
	}
	if err == nil {
		err = r.requireSameFit(ctx, r.groups[0].Options)
	}
	if err != nil {
		states, unknown := statesOf(ctx, r.groups)
		if unknown == nil && isFresh {
			unknown = r.withdraw(ctx, states)
		}
		return errors.Join(err, unknown)
	}
	if err := r.load(ctx, loaded); err != nil {
		return r.unlessOvertaken(ctx, err)
	}
	if err := r.groups[0].requireUnchanged(ctx, r.migrations); err != nil {
		return err
	} else if err := r.requireSameFit(ctx, r.groups[0].Options); err != nil {
		return err
	}
	finish := []string{declare.FinishCommand, r.run, strconv.FormatInt(r.epoch(time.Now()), 10)}
	finish = withTime(finish, r.lastTime())
	return r.unlessOvertaken(ctx, each(ctx, r.groups, atOnce, func(ctx context.Context, g *group) error {
		_, err := g.ask(ctx, finish...)
		return err
	}))
}

// steadyStates asks until two rounds agree on each group's run. One round may see a group before another restore, and a second after it.
func (r *restorer) steadyStates(ctx context.Context) (states []state, err error) {
	for before := states; ; before = states {
		states, err = statesOf(ctx, r.groups)
		if err != nil || slices.EqualFunc(before, states, func(a, b state) bool { return a.run == b.run && a.loading == b.loading }) {
			return states, err
		}
	}
}

// lastTime is the file's time. One that is still to come was that of a group with wrong clocks, and must not expire the keys of all others.
func (r *restorer) lastTime() int64 { return min(r.time, time.Now().UnixMilli()) }

// firstTime is just before the file's moment, so that each alarm which was still to ring then can do so at its own time.
func (r *restorer) firstTime() int64 {
	const lateness = time.Second // of a group's time, and of the tool's reading of its clock
	return min(r.lastTime(), r.Created.Add(-lateness).UnixMilli())
}

// withTime adds a Unix time in milliseconds to the words of a command, if there is one.
func withTime(words []string, ms int64) []string {
	if ms <= 0 {
		return words
	}
	return append(words, "TIME", strconv.FormatInt(ms, 10))
}

func (r *restorer) isOfFile(s state) bool { return strings.HasPrefix(s.run, r.id()) }

// chooseRun takes the run that has got furthest with the file, or makes one up. It reports whether that run is complete.
func (r *restorer) chooseRun(ctx context.Context, states []state) (done bool, err error) {
	r.run = r.id() + rand.Text()
	filled := slices.IndexFunc(states, func(s state) bool { return s.keys > 0 })
	if filled >= 0 && r.isOfFile(states[filled]) {
		r.run = states[filled].run
	} else if i := slices.IndexFunc(states, func(s state) bool { return s.loading && r.isOfFile(s) }); i >= 0 {
		r.run = states[i].run
	}
	for id, s := range states {
		if s.keys > 0 && s.run != r.run {
			return false, errors.Join(otherData(id, s), r.withdraw(ctx, states))
		}
	}
	if filled < 0 || slices.ContainsFunc(states, func(s state) bool { return s.loading && s.run == r.run }) {
		return false, nil
	}
	// An earlier attempt may have been killed just as it finished.
	same, err := r.isRestored(ctx, slices.DeleteFunc(slices.Clone(r.groups), func(g *group) bool { return states[g.id].loading }))
	done = !slices.ContainsFunc(states, func(s state) bool { return s.run != r.run })
	switch {
	case err != nil || same:
		return done, err
	case done:
		return true, errRestored
	}
	return false, errors.Join(otherData(filled, states[filled]), r.withdraw(ctx, states))
}

// withdraw lets the groups serve again that were claimed for the file in vain. While keys are being loaded, none may serve.
func (r *restorer) withdraw(ctx context.Context, states []state) error {
	isLoading := slices.ContainsFunc(states, func(s state) bool { return s.loading && s.keys > 0 })
	err := each(ctx, r.groups, atOnce, func(ctx context.Context, g *group) error {
		s := states[g.id]
		if isLoading || !s.loading || !r.isOfFile(s) {
			return nil
		}
		_, err := g.ask(ctx, declare.CancelCommand, s.run)
		return err
	})
	if err == nil && !slices.ContainsFunc(states, func(s state) bool { return s.keys > 0 && r.isOfFile(s) }) {
		r.hasClaimed = false // any claim that is left will pass to the restore that is loading
	}
	return err
}

// unlessOvertaken gives errOvertaken in place of a rejection, if a group no longer has the run.
func (r *restorer) unlessOvertaken(ctx context.Context, cause error) error {
	if _, rejected := errors.AsType[rejection](cause); !rejected {
		return cause
	}
	closeAll(r.groups) // some were cut off with replies to come
	states, err := statesOf(ctx, r.groups)
	if err != nil {
		return err
	} else if slices.ContainsFunc(states, func(s state) bool { return s.run != r.run }) {
		return errOvertaken
	}
	return cause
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
// If another restore or a client's write has come between, it gives errOvertaken.
func (r *restorer) claim(ctx context.Context) ([]int64, error) {
	loaded := make([]int64, len(r.groups))
	rejections := make([]error, len(r.groups))
	words := []string{declare.ClaimCommand, r.run}
	if r.groups[0].ClaimsTime {
		words = withTime(words, r.firstTime())
	}
	err := each(ctx, r.groups, atOnce, func(ctx context.Context, g *group) error {
		reply, err := g.ask(ctx, words...)
		if _, rejected := errors.AsType[rejection](err); rejected {
			// The other claims go on, so that none comes after its cancellation.
			rejections[g.id] = fmt.Errorf("group %d: %w", g.id, err)
			return nil
		} else if err == nil {
			loaded[g.id], err = number(reply)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	states, err := statesOf(ctx, r.groups)
	switch refusal := errors.Join(rejections...); {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(states, func(s state) bool { return s.run != r.run && (s.keys > 0 || s.loading && refusal == nil) }):
		return nil, errOvertaken
	case refusal != nil:
		return nil, errors.Join(refusal, r.withdraw(ctx, states))
	}
	return loaded, nil
}

// isRestored reports whether some groups have just the file's records.
func (r *restorer) isRestored(ctx context.Context, groups []*group) (bool, error) {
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
	err := eachSpread(ctx, groups, func(ctx context.Context, g *group) error {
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

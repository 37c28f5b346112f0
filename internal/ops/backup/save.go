package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"instep/internal/engine/process/machine"
	"instep/internal/ops/resp"
	"instep/runtime/data"
	"instep/runtime/declare"
)

const (
	// savedAtOnce is the most groups that are read at a time. Each has one page under way.
	savedAtOnce = 16
	// maxRestarts is how often a backup, or a group's part of one, may be interrupted.
	maxRestarts = 20
)

// errInterrupted says that a group no longer has the moment of its earlier pages.
var errInterrupted = errors.New("no node that answers still has its moment, or another backup read it")

var errOtherTables = errors.New("the cluster's tables have changed meanwhile")

// Save writes the cluster's keys to a file. All are of one moment if o.Holds, and otherwise each group's are.
func Save(ctx context.Context, name string, o Options) (result Result, err error) {
	name, err = target(name, o.Cluster.Dir)
	if err != nil {
		return Result{}, err
	}
	err = o.untilWhole(ctx, "The backup", func() (err error) {
		result, err = save(ctx, name, o)
		return err
	})
	return result, err
}

func save(ctx context.Context, name string, o Options) (Result, error) {
	groups := o.groups()
	defer closeAll(groups)
	migrations, err := o.Migrations(ctx)
	if err != nil {
		return Result{}, err
	}
	tables, declared, err := o.tablesNow(ctx)
	if err != nil {
		return Result{}, err
	}
	states, err := servingStates(ctx, groups)
	if err == nil && o.Holds {
		err = fixMoment(ctx, groups)
	}
	if err != nil {
		return Result{}, err
	}
	h := header{Created: time.Now().UTC(), OneMoment: o.Holds, Migrations: migrations, Tables: tables, Declared: declared}
	var total int64
	for _, s := range states {
		total += s.keys
		h.Mark = max(h.Mark, s.mark)
	}
	w, err := create(name, h)
	if err != nil {
		return Result{}, err
	}
	defer w.discard()
	w.audits = o.Audits
	m := &meter{say: o.Progress}
	m.begin("Backing up", total, "keys")
	err = eachSpread(ctx, groups, func(ctx context.Context, g *group) error {
		if o.Holds {
			return g.save(ctx, w, m)
		}
		return o.untilWhole(ctx, fmt.Sprint("Group ", g.id), func() error { return g.save(ctx, w, m) })
	})
	if err == nil {
		err = o.requireUnchanged(ctx, migrations)
	}
	if err == nil {
		err = o.requireSameTables(ctx, h)
	}
	if err == nil {
		states, err = statesOf(ctx, groups)
	}
	if err != nil {
		return Result{}, err
	}
	var result Result
	for _, g := range groups {
		w.time = max(w.time, states[g.id].time)
		result.Strays += g.strays
		result.Stray = max(result.Stray, g.stray)
	}
	if result.Messages, err = groups[0].transit.save(w); err != nil {
		return Result{}, err
	}
	err = w.commit(ctx, m, &result)
	return result, err
}

func (o *Options) tablesNow(ctx context.Context) (tables map[string]string, declared []string, err error) {
	if o.TablesNow == nil {
		return o.Tables, o.Declared, nil
	}
	return o.TablesNow(ctx)
}

// requireSameTables fails if the header, which was made before the data was read, no longer describes the cluster.
func (o *Options) requireSameTables(ctx context.Context, h header) error {
	tables, declared, err := o.tablesNow(ctx)
	if err == nil && (!maps.Equal(tables, h.Tables) || !slices.Equal(declared, h.Declared)) {
		return errOtherTables
	}
	return err
}

// servingStates is statesOf for a cluster that no restore may be loading.
func servingStates(ctx context.Context, groups []*group) ([]state, error) {
	states, err := statesOf(ctx, groups)
	if err == nil && slices.ContainsFunc(states, func(s state) bool { return s.loading }) {
		return nil, errors.New("a restore is loading the cluster, so it cannot be backed up yet")
	}
	return states, err
}

// untilWhole repeats a read for as long as it is interrupted.
func (o *Options) untilWhole(ctx context.Context, what string, read func() error) error {
	for restarts := range maxRestarts {
		err := read()
		if !errors.Is(err, errInterrupted) && !errors.Is(err, errOtherTables) {
			return err
		}
		o.Progress("%s begins again: %v.", what, err)
		// Two backups that interrupt each other must fall out of step.
		if err := machine.Sleep(ctx, rand.N(retryPause<<min(restarts, 11))); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it was interrupted %d times", ErrUnavailable, maxRestarts)
}

// eachSpread is each for long reads. Those that run together are, as a rule, on different hosts, so that a client waits behind one page at most.
func eachSpread(ctx context.Context, groups []*group, work func(context.Context, *group) error) error {
	order := slices.Clone(groups)
	rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	turns := map[int]int{} // by group
	led := map[int]int{}   // by host
	for _, g := range order {
		host := g.Cluster.Group(g.id)[0].Host // of its preferred leader
		turns[g.id] = led[host]
		led[host]++
	}
	slices.SortStableFunc(order, func(a, b *group) int { return turns[a.id] - turns[b.id] })
	return each(ctx, order, min(savedAtOnce, len(led)), work)
}

// save adds the group's part to the file.
func (g *group) save(ctx context.Context, w *writer, m *meter) error {
	s, err := newSpool(filepath.Dir(w.name))
	if err != nil {
		return err
	}
	defer func() { _ = s.file.Close() }()
	var frame []byte
	err = g.eachPage(ctx, func(payload []byte, keys int64) error {
		if len(s.checksums) == 0 {
			p := part{Group: g.id}
			if !g.Holds {
				p.Moment = time.Now().UTC()
			}
			start, err := jsonFrame(partFrame, p)
			err = errors.Join(err, s.write(start))
			if err != nil {
				return err
			}
		}
		s.keys += keys
		m.add(keys)
		frame = appendFrame(frame[:0], dataFrame, payload)
		return s.write(frame)
	})
	if err != nil {
		m.add(-s.keys)
		return err
	}
	g.endCut(ctx)
	return w.add(s)
}

// contentsOf gives the words of a page's pairs, and how many of the last pairs are rows.
func contentsOf(page resp.Reply) (pairs []resp.Reply, rows int, ok bool) {
	if len(page.Items) == 0 {
		return nil, 0, false
	} else if pairs = page.Items[1:]; len(pairs)%2 == 0 {
		return pairs, 0, true
	}
	rows, err := strconv.Atoi(content(pairs[len(pairs)-1]))
	return pairs[:len(pairs)-1], rows, err == nil && rows > 0 && rows <= len(pairs)/2
}

// page reads a page from the leader or, if that has lost the cut, from any replica that has it.
func (g *group) page(ctx context.Context, cursor string) (resp.Reply, error) {
	if page := g.firstPage; page != nil {
		g.firstPage = nil
		return *page, nil
	}
	request := resp.AppendCommand(nil, []string{declare.PageCommand, cursor})
	page, err := g.send(ctx, request, 1)
	if _, rejected := errors.AsType[rejection](err); !rejected || g.cutOn == nil {
		return page, err
	}
	for range g.Cluster.Group(g.id) {
		g.close()
		g.turnTo("")
		if page, err := g.attempt(ctx, request, 1); err == nil {
			return page, nil
		}
	}
	return page, err
}

// eachPage visits the records of the group's pages, which are all of one moment.
func (g *group) eachPage(ctx context.Context, visit func(payload []byte, keys int64) error) error {
	var payload []byte
	g.strays = 0
	for cursor := g.first; ; {
		page, err := g.page(ctx, cursor)
		if _, rejected := errors.AsType[rejection](err); rejected && cursor != "0" {
			return errInterrupted
		} else if err != nil {
			return err
		}
		pairs, rows, ok := contentsOf(page)
		if !ok {
			return fmt.Errorf("the design's page is %.100s, and not a cursor and pairs", page)
		}
		payload = payload[:0]
		var records int64
		for pairs := pairs; len(pairs) > 0; pairs = pairs[2:] {
			if len(pairs) <= 2*rows && mailTable(content(pairs[1])) != "" {
				if err := g.transit.take(g.id, content(pairs[1])); err != nil {
					return err
				}
				continue
			}
			records++
			key, start := content(pairs[0]), len(payload)
			payload = appendRecord(payload, key, content(pairs[1]))
			if len(pairs) <= 2*rows {
				record(payload[start:]).markRow()
			}
			if g.Cluster.GroupOf(int(data.ClusterSlot(key))) != g.id {
				g.strays++
				g.stray = key
			}
		}
		if len(payload) > maxPayload {
			return fmt.Errorf("the design's page has more than %d bytes", maxPayload)
		} else if err := visit(payload, records); err != nil {
			return err
		}
		cursor = content(page.Items[0])
		if cursor == "0" {
			return nil
		}
	}
}

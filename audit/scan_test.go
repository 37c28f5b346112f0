package audit

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// scan is one pass of SCAN over a group.
type scan struct {
	group    int
	from, to time.Duration
	keys     []string
	nodes    map[int]bool // those that gave it a page
}

// add takes the keys of a page, and returns its cursor.
func (s *scan) add(reply string) string {
	page := elements(reply)
	for _, key := range page[1:] {
		if key != "" { // An empty page has one empty element.
			s.keys = append(s.keys, key[1:])
		}
	}
	return page[0][1:]
}

// scan follows a cursor to its end, from leader to leader, and waits for think between pages.
func (l *load) scan(group int, think time.Duration) (scan, error) {
	s := scan{group: group, from: now(), nodes: map[int]bool{}}
	target, cursor := pick(l.c.members(group)...), "0"
	for progress := now(); now() < progress+2*time.Minute; time.Sleep(think) {
		var o op
		if c, err := dial(target); err == nil {
			o = c.pipeline(group, time.Second, []string{"SCAN", cursor, "COUNT", pick("10", "50", "200")})[0]
			c.close()
		}
		if next, moved := l.redirect(o); moved {
			target = next
			continue
		}
		if !strings.HasPrefix(o.reply, "*") {
			target = pick(l.c.members(group)...)
			continue
		}
		s.nodes[target.ID] = true
		progress = now()
		if cursor = s.add(o.reply); cursor == "0" {
			s.to = now()
			return s, nil
		}
	}
	return s, fmt.Errorf("group %d gave no page of a scan for two minutes", group)
}

// bounds says which keys the scan may have, and which it must.
// Only keys that are SET once and deleted at most once must be in it, or out of it.
func (s scan) bounds(ops []op) (possible, certain map[string]bool) {
	possible, certain = map[string]bool{}, map[string]bool{}
	for _, o := range ops {
		if o.group != s.group || o.isRead() || o.outcome() == refused || o.call > s.to {
			continue
		}
		before := o.outcome() == answered && o.done < s.from
		switch {
		case o.onReceipts() && o.args[0] == "SET":
			possible[o.args[1]] = true
			certain[o.args[1]] = before
		case o.onReceipts():
			possible[o.args[1]] = !before
			certain[o.args[1]] = false
		default:
			for _, key := range readAll(tagOf(o.args[1]))[1:] {
				possible[key] = true
			}
		}
	}
	return possible, certain
}

// judgeScan compares a scan with the writes of its group.
func judgeScan(s scan, ops []op) (broken []string) {
	possible, certain := s.bounds(ops)
	seen := map[string]bool{}
	for _, key := range s.keys {
		if seen[key] {
			broken = append(broken, key+" came twice")
		} else if !possible[key] {
			broken = append(broken, key+" was never there during the scan")
		}
		seen[key] = true
	}
	for key, required := range certain {
		if required && !seen[key] {
			broken = append(broken, key+" is missing")
		}
	}
	return broken
}

// churn writes receipts and deletes some, so that the table grows under the scans.
func (l *load) churn(group int, think time.Duration) {
	var written []string
	l.keepSending(group, think, func(answers []op) (commands [][]string) {
		for _, o := range answers {
			if o.args[0] == "SET" && o.reply == "+OK" && oneIn(3) {
				written = append(written, o.args[1])
			}
		}
		for range 10 {
			commands = append(commands, l.receipt(group))
		}
		for ; len(written) > 200; written = written[1:] {
			commands = append(commands, []string{"DEL", written[0]})
		}
		return commands
	})
}

// keepSending sends pipelines to the group's leader, one at a time, until the load stops. It makes each from the last one's replies.
func (l *load) keepSending(group int, think time.Duration, next func(answers []op) [][]string) {
	var ops []op
	for target := pick(l.c.members(group)...); !l.stopped.Load(); time.Sleep(10 * time.Millisecond) {
		c, err := dial(target)
		target = pick(l.c.members(group)...)
		if err != nil {
			continue
		}
		for ; !l.stopped.Load(); time.Sleep(think) {
			ops = l.send(c, group, patient, next(ops)...)
			if leader, moved := l.redirect(ops[len(ops)-1]); moved {
				target = leader
			}
			if slices.ContainsFunc(ops, func(o op) bool { return o.outcome() != answered }) {
				break
			}
		}
		c.close()
	}
}

// A scan gives each key that stays, none twice and none that was not there, while its leader changes and the table grows.
func TestScan(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		r.load.start(pickByLength(40*time.Millisecond, 10*time.Millisecond))
		scans := make([][]scan, 2*r.groups)
		for i := range scans {
			group := i % r.groups
			r.load.wg.Go(func() { r.load.churn(group, pickByLength(100*time.Millisecond, 40*time.Millisecond)) })
			r.load.wg.Go(func() {
				for !r.load.stopped.Load() {
					s, err := r.load.scan(group, 10*time.Millisecond)
					if err != nil {
						t.Error(err)
						return
					}
					scans[i] = append(scans[i], s)
				}
			})
		}
		// A table that came as a snapshot must fit the cursors of the one that it was made from.
		wipe := fault{"the leader loses its disk", func(r *trial) {
			r.failover(1, func() { r.kill(r.h[0]) })
			r.wipe(r.h[0])
		}}
		for _, f := range append(pickByLength([]fault{processFaults[0], processFaults[3], processFaults[4]}, slices.Clone(processFaults)), wipe, processFaults[1]) {
			r.inflict(f)
		}
		r.conclude()

		r.mustVerify(r.showsLoss)

		moved, keys := 0, 0
		for _, s := range slices.Concat(scans...) {
			if broken := judgeScan(s, r.load.ops); len(broken) > 0 {
				t.Errorf("the scan of group %d in [%.4f %.4f], at nodes %v, has %d faults: %v", s.group, s.from.Seconds(), s.to.Seconds(),
					slices.Sorted(maps.Keys(s.nodes)), len(broken), broken[:min(len(broken), 5)])
			}
			keys += len(s.keys)
			if len(s.nodes) > 1 {
				moved++
			}
		}
		if t.Logf("%d scans gave %d keys; %d met a change of leader", len(slices.Concat(scans...)), keys, moved); moved == 0 {
			t.Error("the record proves too little: no scan met a change of leader")
		}
		for g := range r.groups {
			s, err := r.load.scan(g, 0)
			must(t, err)
			if size := r.query(g, []string{"DBSIZE"})[0].reply; size != ":"+strconv.Itoa(len(s.keys)) {
				t.Errorf("a scan of group %d gave %d keys, and DBSIZE %q", g, len(s.keys), size)
			}
		}
	})
}

// query sends commands that are no part of the record to the group's leader, until all have a result.
func (c *cluster) query(group int, commands ...[]string) (ops []op) {
	c.t.Helper()
	c.eventually(func() string {
		conn, err := dial(c.leader(group))
		if err != nil {
			return err.Error()
		}
		defer conn.close()
		ops = conn.pipeline(group, time.Minute, commands...)
		if i := slices.IndexFunc(ops, func(o op) bool { return o.outcome() != answered }); i >= 0 {
			return ops[i].String()
		}
		return ""
	})
	return ops
}

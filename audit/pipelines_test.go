package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// privateCell returns a new cell, which only its caller writes.
func (l *load) privateCell(group int) string {
	tag := l.newTag("private", group)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.private[group] = append(l.private[group], tag)
	return tag
}

// burst is a pipeline that reads and writes one key again and again, alone and with others.
// Its writes leave few states, even if no outcome is known.
func (l *load) burst(tag string) (commands [][]string) {
	a, b, c := "{"+tag+"}a", "{"+tag+"}b", "{"+tag+"}c"
	for range pick(8, 24, 40) {
		value := l.fresh() + "000"
		commands = append(commands, pick(
			[]string{"GET", a}, []string{"GET", a}, readAll(tag), []string{"EXISTS", a, b, a},
			[]string{"SET", a, value}, []string{"SET", a, value}, []string{"INCR", a}, []string{"INCR", a},
			pick([]string{"GETSET", a, value}, []string{"SETNX", a, value}, []string{"SET", a, value, "XX"}),
			pick([]string{"MSET", a, value, b, value, c, value}, []string{"MSET", a, "first", b, value, a, value}),
			pick([]string{"DEL", a}, []string{"DEL", a, b, a}),
		))
	}
	return commands
}

// burster sends bursts until the load stops, while a second connection reads the same cell.
func (l *load) burster(group int, think time.Duration) {
	for target := pick(l.c.members(group)...); !l.stopped.Load(); time.Sleep(rand.N(20 * think)) {
		writer, err := dial(target)
		if err != nil {
			target = pick(l.c.members(group)...)
			continue
		}
		tag, reader := l.privateCell(group), target
		l.wg.Go(func() {
			if c, err := dial(reader); err == nil {
				defer c.close()
				l.send(c, group, patient, slices.Repeat([][]string{readAll(tag)}, 4)...)
			}
		})
		for range 3 {
			ops := l.send(writer, group, patient, l.burst(tag)...)
			if next, moved := l.redirect(ops[len(ops)-1]); moved {
				target = next
				break
			}
			if slices.ContainsFunc(ops, func(o op) bool { return o.outcome() == unknown }) {
				target = pick(l.c.members(group)...)
				break
			}
		}
		writer.close()
	}
}

// insist sends a pipeline to the group's leader, and tries other nodes until its first command is not redirected.
func (r *trial) insist(group int, patience time.Duration, commands ...[]string) (ops []op) {
	r.t.Helper()
	r.eventually(func() string {
		c, err := dial(r.leader(group))
		if err != nil {
			return err.Error()
		}
		defer c.close()
		if ops = r.load.send(c, group, patience, commands...); ops[0].isRedirect() {
			return ops[0].String()
		}
		return ""
	})
	return ops
}

// leader returns a node that says that it serves the group, or else any of its nodes.
func (c *cluster) leader(group int) node {
	for _, n := range c.status() {
		if n.Group == group && n.Role == "leader" && n.Serving {
			return n
		}
	}
	return pick(c.members(group)...)
}

// Pipelines of thousands of commands on three keys run in order, and a build without splits
// meets the same model as a split one, through the same faults.
func TestSplitAndUnsplit(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		for name, options := range map[string][]string{"split": nil, "unsplit": {"--no-split"}} {
			t.Run(name, func(t *testing.T) {
				together(t)
				r := newTrial(recipe{layout: layout, groups: 2, options: options}.create(t))
				r.load.start(pickByLength(20*time.Millisecond, 2*time.Millisecond))
				for range pickByLength(2, 20) {
					r.eventually(func() string { return r.deepPipeline(r.leader(rand.N(r.groups))) })
				}
				r.load.stop()
				r.inflictAll(pickByLength([]fault{kills[1], processFaults[3], processFaults[4], {"storm", (*trial).storm}}, processFaults), 1)
				r.finish(passes, "--lost=-1")
			})
		}
	})
}

// deepPipeline sends one long pipeline. Nobody else writes its cell, so the model gives every reply.
func (r *trial) deepPipeline(target node) (cutShort string) {
	tag := r.load.newTag("deep", target.Group)
	var commands [][]string
	for len(commands) < pickByLength(1000, 3000) {
		commands = slices.Concat(commands, r.load.burst(tag), [][]string{r.load.write(tag), read(tag)})
	}
	c, err := dial(target)
	if err != nil {
		return err.Error()
	}
	defer c.close()
	state := emptyCell
	for i, o := range c.pipeline(target.Group, time.Minute, commands...) {
		if o.outcome() != answered {
			return fmt.Sprintf("a deep pipeline was cut short at command %d: %v", i, o)
		}
		if want := state.apply(o.args); o.reply != want {
			r.t.Errorf("broken: %s\ncommand %d of a pipeline: %v, and not %q", linearizable, i, o, want)
			break
		}
	}
	return ""
}

package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// hasFunction says whether the store knows the call's function, which earlier commits do not.
func (c *cluster) hasFunction(call string) bool {
	reply := ""
	c.eventually(func() string {
		conn, err := dial(c.leader(c.groupOf("{k}")))
		if err != nil {
			return err.Error()
		}
		defer conn.close()
		if reply = conn.pipeline(0, time.Minute, strings.Fields(call))[0].reply; reply == "" {
			return call + " got no reply"
		}
		return ""
	})
	return !strings.HasPrefix(reply, "-ERR unknown command") && !strings.HasPrefix(reply, "-ERR Function not found")
}

func (c *cluster) needFunction(call string) {
	if !c.hasFunction(call) {
		c.t.Skip("the store does not know ", call)
	}
}

const anyTransfer = "FCALL transfer 1 {k}a probe 0 {k}b 1"

// otherLeader is the host of another group's leader.
func (r *trial) otherLeader() int {
	return r.leader((r.group + 1 + rand.N(r.groups-1)) % r.groups).Host
}

// Faults that hit both ends of a transfer.
var pairFaults = []fault{
	{"kill two groups' leaders", func(r *trial) {
		r.kill(r.h[0], r.otherLeader())
		r.mustServe(r.h)
	}},
	{"pause two groups' leaders, which wake with only each other", func(r *trial) {
		both := []int{r.h[0], r.otherLeader()}
		r.pause(both...)
		r.mustServe(r.h)
		time.Sleep(500 * time.Millisecond)
		r.isolate(both...)
		r.net.join(both)
		r.resume(both...)
		time.Sleep(time.Second)
	}},
	{"cut two groups' leaders from each other, and kill one", func(r *trial) {
		both := []int{r.h[0], r.otherLeader()}
		r.net.block(both[:1], both[1:])
		time.Sleep(time.Second)
		r.kill(pick(both...))
		r.net.reset()
		r.mustServe(r.h)
	}},
	{"kill every host", func(r *trial) { r.kill(r.all()...) }},
}

// Transfers across groups are strictly serializable and apply once, while leaders, disks, clocks and clients fail.
func TestTransfers(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 3))
		r.needFunction(anyTransfer)
		b := r.openBank(true, r.startProxy().addr, pickByLength(20*time.Millisecond, 2*time.Millisecond))
		m := r.openMarket(pickByLength(8, 64), pickByLength(40*time.Millisecond, 20*time.Millisecond))
		r.inflictEach(pickByLength(pairFaults, slices.Concat(pairFaults, pairFaults, processFaults, diskFaults))...)
		if *long > 0 {
			b.inflictOnWrongClocks(processFaults[0], processFaults[3], processFaults[8])
		}
		b.settle()
		m.settle()
		r.finishUntimed(r.fitsItsLosses)
	})
}

// Each backup has all of a transfer or none, also when leaders fail while it is taken.
func TestBackupsOfTransfers(t *testing.T) {
	onlyLong(t)
	r := newTrial(newCluster(t, pick("host", "node"), 3))
	r.needFunction(anyTransfer)
	m := r.openMarket(32, 20*time.Millisecond)
	time.Sleep(2 * time.Second)
	calm, _ := r.takeBackup(0, func() {})
	backups := []backup{calm}
	for _, f := range slices.Concat(pairFaults, []fault{processFaults[0], processFaults[3], processFaults[4]}) {
		r.inflict(fault{f.name + " during a backup", func(r *trial) {
			b, _ := r.takeBackup(rand.N(calm.to-calm.from), func() {
				f.do(r)
				r.mend(r.name)
			})
			backups = append(backups, b)
		}})
	}
	m.settle(backups...)
	r.finishUntimed(r.fitsItsLosses)
}

// pipelineWithCalls sends FCALL once in place of each ONCE. The same model then holds.
func (c *conn) pipelineWithCalls(group int, patience time.Duration, commands ...[]string) []op {
	calls := slices.Clone(commands)
	for i, args := range commands {
		if args[0] == "ONCE" {
			calls[i] = append([]string{"FCALL", "once", "1", args[1], args[3], "86400"}, args[4:]...)
		}
	}
	ops := c.pipeline(group, patience, calls...)
	for i, o := range ops {
		if commands[i][0] == "ONCE" {
			ops[i].args = append([]string{"ONCE", o.args[3], commands[i][2], o.args[4]}, o.args[6:]...)
		}
		if strings.HasPrefix(o.reply, "-IDREUSED") {
			ops[i].reply = reusedID
		}
	}
	return ops
}

// An id is remembered for its whole lifetime, through faults. With a Unix time for its end, no retry is late enough to run again.
func TestIdsLast(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		r.needFunction("FCALL outcome 1 {k}a probe")
		r.load.fcall = true
		r.load.start(pickByLength(20*time.Millisecond, 2*time.Millisecond))
		for i := range 8 {
			r.load.wg.Go(func() {
				k := r.newCourier("")
				defer k.close()
				for !r.load.stopped.Load() {
					r.outliveIDs(k, i%r.groups)
				}
			})
		}
		r.inflictEach(pickByLength([]fault{processFaults[0], processFaults[3], processFaults[7]}, slices.Concat(processFaults, diskFaults))...)
		r.finishUntimed(r.fitsItsLosses)
	})
}

// outliveIDs keeps repeating increments of new keys, from before their ids end until after.
func (r *trial) outliveIDs(k *courier, group int) {
	const seconds = 2
	first := now()
	end := unixMilli(first)/1000 + seconds
	var calls [][]string
	for range 20 {
		key := "{" + r.load.newTag("counter", group) + "}"
		calls = append(calls, []string{"FCALL", "once", "1", key, "id", pick(fmt.Sprint(seconds), fmt.Sprint("@", end)), "INCR", key})
	}
	for ; now() < first+(seconds+1)*time.Second; time.Sleep(rand.N(200 * time.Millisecond)) {
		for _, o := range k.send(group, pick(patient, hasty), calls...) {
			isDated, isExpired := o.args[5][0] == '@', strings.HasPrefix(o.reply, "-IDEXPIRED")
			isWrong := o.outcome() == answered && o.reply != ":1" && (isDated || o.done < first+seconds*time.Second-time.Millisecond) ||
				o.outcome() == answered && isDated && unixMilli(o.call) > 1000*end+1 ||
				isExpired && (!isDated || unixMilli(o.done) < 1000*end-1)
			if r.tally(o); isWrong {
				r.t.Errorf("broken: %s\n%v, first sent at %.4f", sameReply, o, first.Seconds())
			}
		}
	}
}

// pipeline gives commands for one group, whose transfers pay the same slot, another slot and another group.
func (b *bank) pipeline() (commands [][]string) {
	shared := b.load.newTag("book", 0)
	in := &book{keys: [4]string{"{" + shared + "}a", "{" + shared + "}b", "{" + b.load.newTag("book", 1) + "}c", "{" + b.load.newTag("book", 0) + "}d"}}
	commands = [][]string{{"SET", in.keys[0], "40"}, {"SET", in.keys[1], "40"}}
	for len(commands) < 12 {
		if args := b.command(in); b.groupOf(keyOf(args)) == 0 {
			commands = append(commands, args)
		}
	}
	return commands
}

// A pipeline's transfers and other commands for one group take effect in order.
func TestPipelinedTransfers(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "host", 2))
	r.needFunction(anyTransfer)
	b, whole := &bank{trial: r, transfers: true}, 0
	direct, proxied := r.newCourier(""), r.newCourier(r.startProxy().addr)
	defer direct.close()
	defer proxied.close()
	for end := now() + 2*time.Minute; whole < pickByLength(100, 1000); {
		commands := b.pipeline()
		ops, s := pick(direct, proxied).send(0, time.Minute, commands...), blankSheet
		if now() > end {
			t.Fatalf("only %d pipelines were answered in two minutes", whole)
		} else if ops == nil || slices.ContainsFunc(ops, op.interrupted) {
			continue
		}
		whole++
		r.tally(ops...)
		for i, o := range ops {
			if o.args = bare(o.args); o.outcome() == refused {
				continue
			}
			next := s.step(deed{op: o})
			if next == nil {
				t.Fatalf("broken: %s\nthe last of these should get %q:\n%s", inOrder, s.apply(deed{op: o}), lines(ops[:i+1]))
			}
			s = next[0]
		}
	}
}

const inOrder = "a connection's commands for one group take effect in order"

func lines(ops []op) string {
	var text strings.Builder
	for _, o := range ops {
		text.WriteString(o.String() + "\n")
	}
	return text.String()
}

// A store that fills up while transfers are under way ends them, refuses new ones, and loses no money. Nor does a backup.
func TestTransfersWhenFull(t *testing.T) {
	together(t)
	r := newTrial(recipe{layout: "host", groups: 2, memoryMiB: 96, options: []string{"--retain", "64"}, direct: true}.create(t))
	r.needFunction(anyTransfer)
	m := r.openMarket(32, 10*time.Millisecond)
	r.eventually(func() string {
		m.mu.Lock()
		defer m.mu.Unlock()
		if len(m.payments) == 0 {
			return "no transfer was answered"
		}
		return ""
	})
	before, _ := r.takeBackup(0, func() {})
	r.load.full.Store(true)
	keys := r.fill(96)
	k := r.newCourier("")
	defer k.close()
	r.eventually(func() string {
		ops := k.send(r.groupOf("{k}"), patient, []string{"FCALL", "transfer", "1", "{k}a", r.load.fresh(), "60", "{k}b", "1"})
		if !slices.ContainsFunc(ops, op.gotOOM) {
			return fmt.Sprint("a new transfer gets no OOM: ", ops)
		}
		return ""
	})
	r.inflict(kills[0])
	for g := range keys {
		for some := range slices.Chunk(keys[g], 1000) {
			r.query(g, append([]string{"DEL"}, some...))
		}
	}
	m.settle(before)
}

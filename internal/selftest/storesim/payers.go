package storesim

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/runtime/declare"
)

// machinesOf gives those of a group's nodes.
func (r *run) machinesOf(group int) (machines []*sim.Machine) {
	for _, n := range r.file.Group(group) {
		machines = append(machines, r.Machines[n.Host])
	}
	return machines
}

func (r *run) pauseGroup(group int, paused bool) {
	for _, m := range r.machinesOf(group) {
		m.Pause(paused)
	}
}

// callLeader waits until a group serves, and connects to its leader.
func (r *run) callLeader(group int) *caller {
	r.Until(recoveryTime, func() bool { _, term := r.leaderOf(group); return term > 0 })
	leader, _ := r.leaderOf(group)
	return r.newCaller(leader.Client)
}

// accounts gives a key in each group.
func (r *run) accounts() (keys []string) {
	for group := range r.file.Groups {
		keys = append(keys, r.newTag(group).name)
	}
	return keys
}

func transfer(from, id, to, amount string) []string {
	return []string{"FCALL", "transfer", "1", from, id, "600", to, amount}
}

// readStuckPayer fails if a payer's covered debits wait for its reader, while one payee's group is paused.
// Once that group is back, the reader must get its turn among debits that overlap.
func (s Store) readStuckPayer(seed uint64) (string, error) {
	r, err := s.startSteady(seed, deploy.NodeLayout, 3, 2*ms)
	if err != nil {
		return "", err
	}
	r.Run(time.Second) // the level rises
	key, payer, reader := r.accounts(), r.callLeader(0), r.callLeader(0)
	payer.await("SET", key[0], "1000000")
	r.pauseGroup(1, true)
	payer.call(transfer(key[0], "stuck", key[1], "1"), func(string, time.Duration) {})
	r.Run(2 * time.Second)

	var lastRead string
	var read func(string, time.Duration)
	read = func(reply string, _ time.Duration) {
		lastRead = reply
		reader.call([]string{"GET", key[0]}, read)
	}
	read("", 0)
	var slowest time.Duration
	for i := range 2000 {
		r.Run(2 * ms)
		payer.call(transfer(key[0], fmt.Sprint(i), key[2], "1"), func(reply string, took time.Duration) {
			if slowest = max(slowest, took); reply != "+OK" {
				err = fmt.Errorf("a covered debit got %q", reply)
			}
		})
		if i == 1000 {
			r.pauseGroup(1, false)
		}
	}
	if err = cmp.Or(r.Err, err); err == nil && (slowest > 200*ms || !strings.HasPrefix(lastRead, "$")) {
		err = errors.New("debits and reads do not take turns")
	}
	return fmt.Sprintf("the slowest debit took %v, and the last read got %q\n", slowest.Round(ms), lastRead), err
}

// busyPayer is an account of group 0 that gets 1 from group 1 and pays 1 to group 2 every 2 ms, so that its debits overlap.
type busyPayer struct {
	*run
	key     []string
	slowest time.Duration // of those debits
}

// queueADebit starts such a payer, with one more debit to group 3. The balance covers that, but never beside those under way.
// It returns once that debit's client has stopped waiting.
func (s Store) queueADebit(seed uint64) (*busyPayer, error) {
	r, err := s.startSteady(seed, deploy.NodeLayout, 4, 2*ms)
	if err != nil {
		return nil, err
	}
	r.Run(time.Second) // the level rises
	p := &busyPayer{run: r, key: r.accounts()}
	payer, funder := r.callLeader(0), r.callLeader(1)
	payer.await("SET", p.key[0], "1000")
	funder.await("SET", p.key[1], "1000000")
	for _, n := range r.file.Group(2) {
		r.SetSickness(n.Host, sim.Sickness{Delay: 20 * ms})
	}
	var pay func(id int)
	pay = func(id int) {
		funder.call(transfer(p.key[1], fmt.Sprint(id), p.key[0], "1"), func(string, time.Duration) {})
		payer.call(transfer(p.key[0], fmt.Sprint(id), p.key[2], "1"), func(reply string, took time.Duration) {
			if p.slowest = max(p.slowest, took); reply != "+OK" {
				r.Err = cmp.Or(r.Err, fmt.Errorf("a covered debit got %q", reply))
			}
		})
		r.After(2*ms, func() { pay(id + 1) })
	}
	pay(0)
	r.Run(time.Second)
	if reply := r.callLeader(0).awaitFor(2*time.Second, transfer(p.key[0], "queued", p.key[3], "1010")...); !strings.HasPrefix(reply, "-ERR outcome unknown") {
		return nil, cmp.Or(r.Err, fmt.Errorf("the debit that was to stay queued got %q", reply))
	}
	return p, r.Err
}

// readQueuedPayer fails if a queued debit keeps its payer's reader from its turn.
func (s Store) readQueuedPayer(seed uint64) (string, error) {
	p, err := s.queueADebit(seed)
	if err != nil {
		return "", err
	}
	reply := p.callLeader(0).awaitFor(2*time.Second, "GET", p.key[0])
	if err = p.Err; err == nil && !strings.HasPrefix(reply, "$") {
		err = errors.New("the reader gets no turn")
	}
	return fmt.Sprintf("a read got %q\n", reply), err
}

// stickQueuedDebit funds a queued debit, whose payee's group is paused. From then on, covered debits must not wait for a reader.
func (s Store) stickQueuedDebit(seed uint64) (string, error) {
	p, err := s.queueADebit(seed)
	if err != nil {
		return "", err
	}
	p.pauseGroup(3, true)
	p.Run(500 * ms) // it is tried again in vain
	p.callLeader(1).await(transfer(p.key[1], "funds", p.key[0], "1010")...)
	p.Run(500 * ms)
	reply := p.callLeader(0).awaitFor(2*time.Second, "GET", p.key[0])
	p.Run(time.Second)
	if err = p.Err; err == nil && (p.slowest > 500*ms || !strings.Contains(reply, "TRYAGAIN")) {
		err = errors.New("debits wait for a reader, or the payer is not locked")
	}
	return fmt.Sprintf("the slowest debit took %v, and a read got %q\n", p.slowest.Round(ms), reply), err
}

// queueBehindStuckDebit gives a scene in which one debit waits for a paused group, and another is queued behind it.
// It fails if a covered debit then waits for the payer's reader. The payer's leader may be killed between the first two.
func queueBehindStuckDebit(killsLeader bool) func(Store, uint64) (string, error) {
	return func(s Store, seed uint64) (string, error) {
		r, err := s.startSteady(seed, deploy.NodeLayout, 3, 2*ms)
		if err != nil {
			return "", err
		}
		r.Run(time.Second) // the level rises
		key := r.accounts()
		debit := func(id, to, amount, want string) time.Duration {
			payer := r.callLeader(0)
			began := r.Now()
			if reply := payer.awaitFor(2*time.Second, transfer(key[0], id, to, amount)...); !strings.HasPrefix(reply, want) {
				r.Err = cmp.Or(r.Err, fmt.Errorf("the debit %q got %q", id, reply))
			}
			return r.Now() - began
		}
		r.callLeader(0).await("SET", key[0], "1000")
		r.pauseGroup(1, true)
		debit("stuck", key[1], "600", "-ERR outcome unknown")
		if killsLeader {
			leader, _ := r.leaderOf(0)
			kill(r, leader.Host)
			r.Run(2 * time.Second)
		}
		debit("queued", key[2], "700", "-ERR outcome unknown")

		reader := r.callLeader(0)
		var read func(string, time.Duration)
		read = func(string, time.Duration) { reader.call([]string{"GET", key[0]}, read) }
		read("", 0)
		var slowest time.Duration
		for i := range 5 {
			r.Run(20 * ms)
			slowest = max(slowest, debit(fmt.Sprint(i), key[2], "1", "+OK"))
		}
		if err = r.Err; err == nil && slowest > 200*ms {
			err = errors.New("covered debits wait for a reader")
		}
		return fmt.Sprintf("the slowest covered debit took %v\n", slowest.Round(ms)), err
	}
}

// drainPayer gives a scene in which a healthy leader hands over while its clients send transfers, within a slot or to another group.
// It fails unless each of them is redirected.
func drainPayer(isFar bool) func(Store, uint64) (string, error) {
	return func(s Store, seed uint64) (string, error) {
		const clients = 20
		r, err := s.startWith(seed, deploy.NodeLayout, 2, 2*ms, map[int]*inbox{})
		if err != nil {
			return "", err
		}
		r.Run(time.Second) // the level rises
		key := r.accounts()
		from, to := "{"+key[0]+"}from", "{"+key[0]+"}to"
		if isFar {
			to = key[1]
		}
		r.callLeader(0).await("SET", from, "1000000")
		var sent, moved, unknown int
		for range clients {
			payer := r.callLeader(0)
			var pay func(string, time.Duration)
			pay = func(reply string, _ time.Duration) {
				switch {
				case reply == "+OK":
					sent++
					payer.call(transfer(from, fmt.Sprint(sent), to, "1"), pay)
				case strings.HasPrefix(reply, "-MOVED"):
					moved++
				case strings.HasPrefix(reply, "-ERR outcome unknown"):
					unknown++
				}
			}
			pay("+OK", 0)
			r.Run(ms)
		}
		leader, _ := r.leaderOf(0)
		r.inboxes[leader.ID].give(declare.Drain, 0)
		r.Run(500 * ms) // less than a transfer waits for its payee
		if err = r.Err; err == nil && moved+unknown != clients {
			err = errors.New("a client got another reply, or the leader stayed")
		} else if err == nil && unknown > 0 {
			err = errors.New("a handover leaves transfers unknown")
		}
		return fmt.Sprintf("%d transfers were redirected, and %d got no outcome\n", moved, unknown), err
	}
}

// trustOldDisks takes a bare majority of a payer's group back to disks of release 0.5.0's level, with a settle left over.
// That must not confirm a new transfer, and transfers must go on once the other nodes are back.
func (s Store) trustOldDisks(seed uint64) (string, error) {
	const oldLevel, eraTerm = 48, (10000*10000 + 1) * 100000
	r, err := s.startWith(seed, deploy.NodeLayout, 3, 2*ms, map[int]*inbox{})
	if err != nil {
		return "", err
	}
	r.Run(time.Second) // the level rises
	key, nodes, machines := r.accounts(), r.file.Group(0), r.machinesOf(0)
	majority := machines[:len(machines)/2+1]
	r.callLeader(0).await("SET", key[0], "100")
	r.callLeader(1).await("SET", key[1], "text")
	for _, n := range nodes {
		r.inboxes[n.ID].give(declare.Limit, oldLevel)
	}
	r.Run(2 * time.Second)
	var copies []map[string][]byte
	for _, m := range machines {
		m.Kill()
		copies = append(copies, m.Disk.Copy())
	}

	for _, m := range majority {
		m.Start()
	}
	payee, _ := r.leaderOf(2)
	applied := func() any { return r.Machines[payee.Host].Host.Nodes()[0].Vars["applied"] }
	payer, before := r.callLeader(0), applied()
	payer.call(transfer(key[0], "old", key[2], "10"), func(string, time.Duration) {})
	if !r.Until(time.Second, func() bool { return applied() != before }) {
		return "", cmp.Or(r.Err, errors.New("a group that was never trusted sends no credit at the old level"))
	}
	for i, m := range majority {
		m.Kill()
		m.Disk.Restore(copies[i])
	}
	if got := r.callLeader(2).await("GET", key[2]); got != "$10" {
		return "", fmt.Errorf("the first payee has %q", got)
	}
	r.pauseGroup(1, true)
	r.pauseGroup(2, true)
	for _, m := range majority {
		m.Start()
	}
	r.Run(time.Second)
	for _, n := range nodes[:len(majority)] {
		r.inboxes[n.ID].give(declare.Trust, eraTerm, "an incarnation")
	}
	r.Run(2 * time.Second)

	var first string
	payer, doomed := r.callLeader(0), transfer(key[0], "new", key[1], "100")
	payer.call(doomed, func(reply string, _ time.Duration) { first = reply })
	r.Run(10 * ms)
	r.pauseGroup(2, false)
	r.Run(2 * time.Second)
	r.pauseGroup(1, false)
	r.StartAll()
	r.Run(5 * time.Second)
	last := r.callLeader(0).await(transfer(key[0], "later", key[2], "1")...)
	if r.Err == nil && (!strings.HasPrefix(first, "-ERR outcome unknown") || last != "+OK") {
		r.Err = errors.New("one of these replies is wrong")
	}
	return fmt.Sprintf("a transfer to a paused group got %q, and one with all nodes back %q\n", first, last), r.Err
}

package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// served counts how many of six increments of a key get their result.
func (k *courier) served(key string) (count int) {
	for range 6 {
		if ops := k.send(k.c.groupOf(key), time.Minute, []string{"INCR", key}); ops != nil && ops[0].outcome() == answered {
			count++
		}
		time.Sleep(200 * time.Millisecond)
	}
	return count
}

// A group that is down holds up the payers of its transfers, and no other key. Those transfers end, once, when it is back.
func TestAPayeeThatIsDown(t *testing.T) {
	onlyLong(t)
	r := newTrial(newCluster(t, "node", 2))
	r.needFunction(anyTransfer)
	payer, bystander, payee := "{"+r.load.newTag("book", 0)+"}a", "{"+r.load.newTag("book", 0)+"}b", "{"+r.load.newTag("book", 1)+"}c"
	transfer, p := []string{"FCALL", "transfer", "1", payer, "id", "86400", payee, "7"}, r.startProxy()
	book := r.askAll(t, [][]string{{"SET", payer, "100"}})
	r.kill(r.hostsOf(1)...)

	for name, proxy := range map[string]string{"directly": "", "through the proxy": p.addr} {
		t.Run(name, func(t *testing.T) {
			k, other := r.newCourier(proxy), r.newCourier(proxy)
			defer other.close()
			other.insist(0, []string{"GET", bystander})
			r.load.stopped.Store(false)
			defer r.load.stop()
			r.load.wg.Go(func() {
				defer k.close()
				for !r.load.stopped.Load() {
					book = append(book, k.send(0, patient, transfer)...)
				}
			})
			time.Sleep(time.Second)
			if n := other.served(bystander); n < 4 {
				t.Errorf("broken: a group that is down holds up no other key\nonly %d of six writes were answered", n)
			}
		})
	}

	for _, h := range r.hostsOf(0) { // Every node then knows of the transfer only by catching up.
		r.kill(h)
		r.wipe(h)
		r.start(h)
		r.eventually(func() string {
			if n := r.status()[r.nodesOn(h)[0]]; n.Unsure || n.Role != "follower" && n.Role != "leader" {
				return fmt.Sprintf("node %d has not caught up", n.ID)
			}
			return ""
		})
	}
	k := r.newCourier("")
	defer k.close()
	r.eventually(func() string {
		ops := k.send(0, time.Minute, []string{"DECRBY", payer, "100"})
		if book = append(book, ops...); ops == nil || ops[0].isRedirect() {
			return "a debit of the payer finds no leader"
		}
		return ""
	})
	r.mend("the outage")
	book = slices.Concat(book, r.askAll(t, [][]string{transfer}), r.askAll(t, [][]string{{"GET", payer}, {"GET", payee}}))
	if found := judgeBook(book, func(op) interval { return interval{0, never} }); found != nil {
		t.Errorf("broken: %v\n%s", found, lines(book))
	}
	r.tally(book...)
	r.finishUntimed(r.showsLoss)
}

// The last release has no place for transfers, so a reversal to it is refused part way. The upgrade that undoes that ends each transfer, once.
func TestTransfersThroughAReversal(t *testing.T) {
	onlyLong(t)
	tool, oldDesign := oldRelease(t, fourthRelease)
	r := newTrial(planWithTool(t, tool, 5, oldDesign, true))
	r.tool = binary
	r.mustUpgrade(design)
	r.needFunction(anyTransfer)
	m := r.openMarket(16, 20*time.Millisecond)
	time.Sleep(2 * time.Second)
	if out, err := r.instep("upgrade", "--reverse", "--unchecked"); err == nil || !strings.Contains(string(out), "would lose data") {
		t.Fatalf("the reversal gave %v: %s", err, out)
	}
	r.mustUpgrade(design)
	m.settle()
}

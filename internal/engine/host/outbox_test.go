package host_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/wire"
)

// crier sends nodes 1 and 2 a text for each request, and keeps the texts that it gets.
type crier struct {
	node.Machine
	heard []string
}

// cry is the text for a request. Two that follow each other differ, even if they are of one size.
func cry(seq, size int64) string { return strings.Repeat(strconv.FormatInt(seq%10, 10), int(size)) }

func (c *crier) Step(tx *node.Tx, _ int) bool {
	if in := tx.Receive(nodetest.Net); in != nil {
		c.heard = append(c.heard, in.Text())
		return true
	}
	_, seq, in := tx.Request(nodetest.Port)
	if in == nil {
		return false
	}
	tx.Compose(wire.AppendString(tx.Body(), cry(seq, in.Int())))
	tx.Send(nodetest.Net, node.Early, 1)
	tx.Send(nodetest.Net, node.Early, 2)
	return true
}

func TestMessagesThatAreSentDuringStepsArriveWholeAndInOrder(t *testing.T) {
	r := newRig(t, 1, 1, 3, node.KindLink)
	r.options.Overlap = true
	criers := make([]*crier, 3)
	newTally := r.design.New
	r.design.New = func(i int) node.Machine {
		criers[i] = &crier{Machine: newTally(i)}
		return criers[i]
	}
	r.StartAll()
	r.Run(time.Second)

	// Each burst is given as soon as the last has been taken, so that its steps run beside the sends.
	var want []string
	c := r.clients[0]
	for _, burst := range [][]int64{{5, 20_000, 5}, {7}, {20_000, 20_000}, {20_000}, {300_000, 0, 9}, {30_000}} {
		for _, size := range burst {
			c.add(size)
			want = append(want, cry(c.sent, size))
		}
		r.Until(time.Second, func() bool { return len(c.queue) == 0 })
	}
	r.Run(time.Second)
	for _, i := range []int{1, 2} {
		if !slices.Equal(criers[i].heard, want) {
			t.Errorf("node %d heard %d texts, which are not the %d that were sent; error: %v", i, len(criers[i].heard), len(want), r.Err)
		}
	}
}

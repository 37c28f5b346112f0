package node_test

import (
	"strings"
	"testing"

	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/wire"
)

func TestReadingItsOwnFullLaneLetsAStepSendOnIt(t *testing.T) {
	const self = 0
	sent := 0
	r, _ := scriptedWith(func(d *node.Design) {
		d.Schema.Resources[nodetest.Net].Kind = node.KindReliable
		d.Settings[nodetest.Net].Capacity = 1
	}, 1, func(tx *node.Tx) bool {
		if sent > 0 && tx.Receive(nodetest.Net) == nil || !tx.Room(nodetest.Net, self) {
			return false
		}
		tx.Compose(append(tx.Body(), 1))
		tx.Send(nodetest.Net, node.Held, self)
		sent++
		return true
	})
	r.turn(t, 0)
	r.Deliver(nodetest.Net, self, wire.Held, node.Message{Body: "\x01"})
	if r.turn(t, 0); sent != 2 {
		t.Fatalf("sent %d messages", sent)
	}
}

func TestAMessageThatMustArriveAndCannotFailsItsStep(t *testing.T) {
	reliable := func(d *node.Design) { d.Schema.Resources[nodetest.Net].Kind = node.KindReliable }
	resent := func(d *node.Design) { d.Settings[nodetest.Net].Resent = true }
	for name, c := range map[string]struct {
		change func(*node.Design)
		to     int
	}{
		"reliable, to itself":  {reliable, 0},
		"reliable, to another": {reliable, 1},
		"resent, to another":   {resent, 1},
	} {
		r, _ := scriptedWith(c.change, 1, func(tx *node.Tx) bool {
			tx.Compose(append(tx.Body(), make([]byte, wire.MaxMessage+1)...))
			tx.Send(nodetest.Net, node.Held, c.to)
			return true
		})
		if err := r.Run(0); err == nil || !strings.Contains(err.Error(), "over the limit of 64 MiB") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALargeMessageFailsOnlyAStepThatIsTaken(t *testing.T) {
	for name, add := range map[string]func(*node.Tx, []byte){
		"stored": (*node.Tx).Weigh,
		"sent": func(tx *node.Tx, body []byte) {
			tx.Compose(body)
			tx.Send(nodetest.Net, node.Held, 1)
		},
	} {
		for _, enabled := range []bool{false, true} {
			r, _ := scriptedWith(func(d *node.Design) { d.Settings[nodetest.Net].Resent = true }, 1, func(tx *node.Tx) bool {
				add(tx, append(tx.Body(), make([]byte, wire.MaxMessage+1)...))
				return enabled
			})
			if err := r.Run(0); (err != nil) != enabled {
				t.Errorf("%s, enabled = %v: got %v", name, enabled, err)
			}
		}
	}
}

package proxy

import (
	"testing"

	"instep/gateway/respio"
)

// The keys b and f are in group 0, and a and d in group 1. One group is slow to take the first command.
func TestAPipelineKeepsItsOrderForAPayeeInAnotherGroup(t *testing.T) {
	const credit = "fcall give 1 b id 60 a 1\n"
	for _, test := range []struct {
		pipeline string
		slow     int
		replies  []string
		value    string
	}{
		{credit + "get a\n", 0, []string{"+OK", bulk("1")}, "1"},
		{credit + "add a 2\n", 0, []string{"+OK", "+OK"}, "12"},
		{credit + credit + "take a\n", 0, []string{"+OK", "+OK", bulk("11")}, ""},
		{"add a 2\n" + credit, 3, []string{"+OK", "+OK"}, "21"},
		{"fcall give 1 f id 60 d 1\nget a\n" + credit, 3, []string{"+OK", bulk(""), "+OK"}, "1"},
	} {
		w := newWorld(t, "")
		w.paused[test.slow] = true
		c := w.connect(test.pipeline)
		w.pass(suspectAfter / 2)
		w.paused[test.slow] = false
		w.expect(c, test.replies...)
		if value, open := w.stores[1].values["a"], c.handler.(*client).slotsInUse; value != test.value || len(open.byOwnSlot)+len(open.byFarSlot) > 0 {
			t.Errorf("after %q the payee has %q, and %v are in use", test.pipeline, value, open)
		}
	}
}

func TestATransferOfAStalledGroupFailsOnlyTheCommandsForItsPayee(t *testing.T) {
	w := newWorld(t, "")
	w.paused[0] = true
	c := w.connect("client setinfo lib-name ioredis\nfcall give 1 b id 60 a 1\nadd d 1\nadd a 2\nget a\nadd d 2\n")
	if w.pass(timeout / 4); w.stores[1].values["d"] != "1" {
		t.Error("a command for another key has waited")
	}
	w.pass(timeout)
	w.expect(c, "+OK", "-"+respio.LeftOpen(errLate), "+OK", "-"+errLate, "-"+respio.ErrTimeout, "+OK")
}

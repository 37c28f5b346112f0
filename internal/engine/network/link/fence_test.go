package link

import (
	"testing"

	"instep/runtime/wire"
)

// exchangeFences carries the fence's frames there and back.
func exchangeFences(from, to *end) {
	from.FlushFence()
	from.carry(to, maxFrame)
	to.FlushFence()
	to.carry(from, maxFrame)
}

func TestAnAnswerComesWithWhatIsShownThen(t *testing.T) {
	from, to := connectedWith(t, "clients", "clients")
	to.Show(0, 1, 7)
	to.Show(0, 1, 8)
	question := from.Advance(1000)
	from.Ask(1, question)
	exchangeFences(from, to)
	if w := from.Witness(1, 1); w.Shows != 8 || w.Answered != question || !from.Answered() {
		t.Errorf("after the answer to %d the witness is %+v", question, w)
	}
	if to.Clock() < question {
		t.Errorf("the clock is %d after the question %d", to.Clock(), question)
	}
	from.handler.Closed(errSilent)
	if w := from.Witness(1, 1); w != (Witness{}) {
		t.Errorf("without a connection the witness is %+v", w)
	}
}

func TestAPeerWithoutTheSameFenceIsAskedNothing(t *testing.T) {
	for _, other := range []string{"", "orders"} {
		from, to := connectedWith(t, "clients", other)
		from.Show(1, 0, 7)
		from.Ask(1, from.Advance(0))
		from.FlushFence()
		if len(from.out) > 0 || from.Witness(1, 1) != (Witness{}) || to.closed {
			t.Errorf("a peer with the fence %q is sent %q", other, from.out)
		}
	}
}

func TestAMalformedFenceEndsTheConnection(t *testing.T) {
	for name, numbers := range map[string][]uint64{
		"an answer to no question": {0, 5},
		"another host's node":      {0, 0, 0, 2},
		"no such node":             {0, 0, 9, 2},
		"a node without a value":   {0, 0, 1},
	} {
		from, _ := connectedWith(t, "clients", "clients")
		frame := beginData(nil, kindFence)
		for _, n := range numbers {
			frame = wire.AppendUint(frame, n)
		}
		if from.take(sealFrame(frame)); !from.closed {
			t.Errorf("%s is taken", name)
		}
	}
}

package node_test

import (
	"errors"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// script is a machine whose process i stands at step i unless a step moves it.
type script struct {
	node.Machine
	labels []int
	steps  []func(*node.Tx) bool
}

func (s *script) Label(i int) int                     { return s.labels[i] }
func (*script) First(_ *node.Tx, _ int, b uint64) int { return bits.TrailingZeros64(b) }
func (s *script) Step(tx *node.Tx, step int) bool     { return s.steps[step](tx) }

// supplied is the resource that scripted adds to Tally's.
const supplied = nodetest.Boot + 1

// scripted boots a node whose steps all read variable 1.
func scripted(processes int, steps ...func(*node.Tx) bool) (*rig, *script) {
	return scriptedWith(func(*node.Design) {}, processes, steps...)
}

// scriptedWith is scripted, with a change to the design.
func scriptedWith(change func(*node.Design), processes int, steps ...func(*node.Tx) bool) (*rig, *script) {
	d := nodetest.Design(3, node.KindLink)
	s := &script{Machine: d.New(0), labels: []int{0, 1, 2, 3, 4, 5}[:processes], steps: steps}
	d.Schema.Resources, d.Settings = append(d.Schema.Resources, schema.Resource{Kind: "queue"}), append(d.Settings, node.Settings{})
	d.Schema.Roles[0].Steps = slices.Repeat([]schema.Step{{Process: "P", Label: "L"}}, len(steps))
	d.Roles[0] = node.Role{Processes: processes, Reads: slices.Repeat([]node.Vars{1}, len(steps))}
	d.New = func(int) node.Machine { return s }
	change(d)
	r := newRig(d)
	r.Boot(record.Founded, 0)
	r.Recording()
	return r, s
}

func TestAbortedStepLeavesNothing(t *testing.T) {
	open := false
	r, _ := scripted(1, func(tx *node.Tx) bool {
		if tx.Receive(nodetest.Net) == nil {
			return false
		}
		tx.Compose(append(tx.Body(), 9))
		tx.Send(nodetest.Net, node.Early, 1)
		tx.Dirty()
		return open
	})
	r.tell(1, 0, 1)
	if out := r.turn(t, 0); out != "" || len(r.log) != 0 || r.Dirty() || r.Inputs() != 1 {
		t.Fatalf("outputs %q, recording %x, dirty %v, %d inputs", out, r.log, r.Dirty(), r.Inputs())
	}
	open = true
	r.Notify(nodetest.Net)
	if out := r.turn(t, 0); out != "0:09" || !r.Dirty() || r.Inputs() != 0 {
		t.Fatalf("outputs %q, dirty %v, %d inputs", out, r.Dirty(), r.Inputs())
	}
}

func TestLoopsThatChangeNothingSleep(t *testing.T) {
	var s *script
	fired := 0
	r, s := scripted(1, func(tx *node.Tx) bool {
		if tx.Timer(nodetest.Tick) {
			fired++
			tx.Rearm(nodetest.Tick)
		}
		s.labels[0] = 1
		return true
	}, func(*node.Tx) bool {
		s.labels[0] = 0
		return true
	})
	for i := range 4 {
		if r.turn(t, time.Duration(i)*time.Second); r.Runnable() || fired != i {
			t.Fatalf("at second %d: runnable %v, fired %d times", i, r.Runnable(), fired)
		}
	}
	if r.Steps() > 40 {
		t.Fatalf("%d steps", r.Steps())
	}
}

func TestNoEnabledStepStarves(t *testing.T) {
	var taken [4]int
	r, _ := scripted(2, func(tx *node.Tx) bool {
		branch, _ := tx.Either(3)
		taken[branch]++
		tx.Changed(1)
		return true
	}, func(tx *node.Tx) bool {
		taken[3]++
		tx.Changed(1)
		return true
	})
	for range 3 {
		r.turn(t, 0)
	}
	if slices.Contains(taken[:], 0) {
		t.Fatalf("steps taken: %v", taken)
	}
}

func TestEveryChoiceIsTried(t *testing.T) {
	var got []int
	r, s := scripted(1, nil)
	s.steps[0] = func(tx *node.Tx) bool {
		a := tx.Pick(3)
		branch, at := tx.Either(2)
		for branch < 2 && (tx.Pick(4) != 3 || branch != 1) {
			branch = tx.Retry(at)
		}
		if branch == 2 || a != 2 || tx.Pick(2) != 1 {
			return false
		}
		got, s.labels[0] = []int{a, branch}, node.Done
		return true
	}
	if r.turn(t, 0); !slices.Equal(got, []int{2, 1}) {
		t.Fatalf("chose %v", got)
	}
}

func TestClosingFollowsItsRequests(t *testing.T) {
	var order []string
	r, _ := scripted(2, func(tx *node.Tx) bool {
		_, ok := tx.Closed(nodetest.Port)
		if ok {
			order = append(order, "closed")
		}
		return ok
	}, func(tx *node.Tx) bool {
		_, _, body := tx.Request(nodetest.Port)
		if body != nil {
			order = append(order, body.Rest())
		}
		return body != nil
	})
	r.Submit(nodetest.Port, []port.Request{{Conn: 1, Seq: 1, Body: "a"}, {Conn: 1, Seq: 2, Body: "b"}}, []int64{1})
	if r.turn(t, 0); !slices.Equal(order, []string{"a", "b", "closed"}) {
		t.Fatalf("read %v", order)
	}
}

type queue []string

func (*queue) Full() bool { return false }

func (q *queue) Consume() bool { *q = (*q)[1:]; return true }
func (q *queue) Write([]byte)  {}
func (*queue) Wrote(int) bool  { return false }

func (q *queue) Peek(skip int) (string, bool) {
	if skip >= len(*q) {
		return "", false
	}
	return (*q)[skip], true
}

func TestSuppliedReadsAreConsumedOnCommit(t *testing.T) {
	r, _ := scripted(1, func(tx *node.Tx) bool {
		first := tx.Read(supplied)
		return first != nil && tx.Read(supplied) != nil
	})
	q := queue{"a", "b", "c"}
	r.Supply(supplied, &q)
	if r.turn(t, 0); !slices.Equal(q, queue{"c"}) || !strings.Contains(string(r.log), "ab") {
		t.Fatalf("left %v, and recorded %q", q, r.log)
	}
}

func TestFailedStepIsReportedAndNotRecorded(t *testing.T) {
	r, _ := scripted(1, func(tx *node.Tx) bool {
		tx.Timer(nodetest.Tick)
		panic(errors.New("d.tla:3:5: assertion failed"))
	})
	if err := r.Run(0); err == nil || err.Error() != "d.tla:3:5: assertion failed (step L of P)" {
		t.Fatalf("got %v", err)
	}
	in := wire.NewReader(string(r.Recording()))
	if e := record.ReadEvent(&in); e.Tag != record.TagFailed || in.Text() != r.Failure().Error() || in.Text() != "" || in.Rest() != "" {
		t.Fatalf("the recording has more than the failure: %+v", e)
	}
	if r.Notify(nodetest.Tick); r.Runnable() || r.Run(time.Hour) != nil || len(r.Recording()) != 0 {
		t.Fatal("the node goes on")
	}
}

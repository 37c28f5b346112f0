package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
)

// repeatable is a command that can be given again and again, each time with another goal.
type repeatable struct {
	run   func(ctx context.Context, tool *Folder, turn int) error
	holds func(file *Folder, turn int) bool
}

var repeatables = map[string]repeatable{
	"rotate": {
		func(ctx context.Context, tool *Folder, turn int) error {
			if turn%2 == 1 {
				return tool.FinishRotation(ctx)
			}
			return tool.RotatePassword(ctx, fmt.Sprint("word", turn/2))
		},
		func(file *Folder, turn int) bool {
			return file.Password == fmt.Sprint("word", turn/2) && (file.LastPassword == "") == (turn%2 == 1)
		},
	},
	"set": {
		func(ctx context.Context, tool *Folder, turn int) error {
			_, err := tool.Set(ctx, []string{fmt.Sprintf("repair_after=%dh", turn+1)}, time.Minute, func(string, ...any) {})
			return err
		},
		func(file *Folder, turn int) bool { return file.RepairAfter == fmt.Sprintf("%dh", turn+1) },
	},
	"join": {
		func(ctx context.Context, tool *Folder, turn int) error {
			m := deploy.Machine{Name: fmt.Sprint("new", turn), Address: fmt.Sprint("127.254.0.", turn+1)}
			return tool.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) { return c.Join(m) })
		},
		func(file *Folder, turn int) bool { return len(file.HostsOf(fmt.Sprint("new", turn))) == 1 },
	},
}

// breaking gives a context in which one request loses its connection, before it is sent or before its answer is read.
// The function says whether there were so many.
func breaking(ctx context.Context, request int64, isSent bool) (context.Context, func() bool) {
	var count atomic.Int64
	var doomed atomic.Pointer[httptrace.GotConnInfo]
	cut := func() {
		if got := doomed.Swap(nil); got != nil {
			_ = got.Conn.Close()
		}
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			if count.Add(1) == request {
				if doomed.Store(&got); !isSent {
					cut()
				}
			}
		},
		GotFirstResponseByte: cut,
	}), func() bool { return count.Load() >= request }
}

// Success means that the goal holds, and a refusal that it does not. After any error the same command ends well.
func TestCommandsOutlastTheLossOfEachCall(t *testing.T) {
	t.Parallel()
	for name, c := range repeatables {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 3)
			holders := func(turn int) (count int) {
				for m := range 3 {
					if c.holds(f.file(m), turn) {
						count++
					}
				}
				return count
			}
			turn := 0
			for request, wasCut := int64(1), true; wasCut && request <= 60; request++ {
				wasCut = false
				for range 2 {
					ctx, hasCut := breaking(t.Context(), request, request%4 < 2)
					err := c.run(ctx, f.Folder, turn)
					if wasCut = wasCut || hasCut(); err != nil && !errors.Is(err, ErrUnconfirmed) && holders(turn) > 0 {
						t.Fatalf("without request %d, it refuses after a change: %v", request, err)
					} else if err != nil {
						succeed(t, c.run(t.Context(), f.Folder, turn))
					}
					// A join is complete once it is chosen, and then spreads.
					if count := holders(turn); count == 0 || count < 3 && name != "join" {
						t.Fatalf("without request %d, %d machines have the change", request, count)
					}
					turn++
				}
			}
		})
	}
}

// No host answers when the command opens its folder, so it begins with the folder's list of machines.
func TestCommandsFromAFolderThatMissedAJoin(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	succeed(t, f.file(0).revise(t.Context(), joinOf("new")))
	f.file(0).spread(t.Context())
	f.stop(0, 1, 2)
	if err := f.FollowMoves(t.Context()); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("silence gives %v", err)
	}
	for m := range 3 {
		f.start(m)
	}
	_, restarting := folder(t, *f.Cluster).Restart(t.Context(), nil, time.Minute, t.Logf)
	for name, err := range map[string]error{
		"restart": restarting,
		"set":     repeatables["set"].run(t.Context(), folder(t, *f.Cluster), 0),
		"rotate":  folder(t, *f.Cluster).FinishRotation(t.Context()),
	} {
		if _, isUnfinished := errors.AsType[*Unfinished](err); !isUnfinished && !errors.Is(err, ErrUnconfirmed) {
			t.Errorf("%s gives %v, though a machine has not heard of it", name, err)
		}
	}
}

func TestAMachineThatJoinsDuringARenewalIsNotLockedOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(2)
	replaced := must(f.Cluster.Replace("m2", loopback()))
	succeed(t, f.adopt(replaced.Roster()))
	f.spread(t.Context())
	succeed(t, f.file(0).revise(t.Context(), joinOf("new")))
	f.file(0).spread(t.Context())
	if err := f.renewSecret(t.Context(), []int{0, 1}, nil); !errors.Is(err, ErrUnconfirmed) || !f.file(0).AcceptsDeparted() {
		t.Errorf("the secret that the new machine was given has ended: %v", err)
	}
}

package money

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	groups   = flag.Int("groups", 4, "groups of the bank")
	replicas = flag.Int("replicas", 3, "nodes of each group")
	hosts    = flag.Int("hosts", 3, "hosts of the bank")
	accounts = flag.Int("accounts", 200, "accounts of the bank")
	payers   = flag.Int("payers", 8, "clients that make transfers")
	think    = flag.Duration("think", 5*time.Millisecond, "each one's pause between two")
	duration = flag.Duration("duration", 8*time.Second, "how long faults begin")
	faults   = flag.String("faults", "kill,pause,isolate,wipe", "the faults of chaos")
)

const (
	attemptTime = time.Second
	patience    = 2 * time.Minute
)

func account(i int) string { return "account:" + strconv.Itoa(i) }

// insist repeats a request, which must be harmless to repeat, until it succeeds.
func (c cluster) insist(t *testing.T, words ...any) any {
	for end := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		reply, err := c.db.Do(t.Context(), words...).Result()
		if err == nil {
			return reply
		} else if time.Now().After(end) {
			t.Errorf("%v: %v", words, err)
			return nil
		}
		c.db.ReloadState(t.Context())
	}
}

// once runs a command of an account exactly once, through any faults.
func (c cluster) once(t *testing.T, op, key string, args ...any) {
	c.insist(t, append([]any{"once", key, c.insist(t, "ticket", key), rand.Uint64(), op, key}, args...)...)
}

// settled gives the balances once they are final, or when its patience ends. Until then, money may be under way.
func (c cluster) settled(t *testing.T, isFinal func([]int64) bool) (balances []int64, sum int64) {
	for end := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		balances, sum = nil, 0
		for i := range *accounts {
			balance, _ := c.insist(t, "balance", account(i)).(int64)
			balances, sum = append(balances, balance), sum+balance
		}
		if isFinal(balances) || time.Now().After(end) {
			return balances, sum
		}
	}
}

// books are what the balances must come to, by the transfers that were acknowledged.
type books struct {
	balances  []atomic.Int64
	transfers atomic.Int64
}

// pay makes transfers to payees of which a few are far busier than the rest. One does not exist, so its money comes back.
func (b *books) pay(ctx context.Context, t *testing.T, c cluster) {
	payees := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(*accounts-1))
	for ctx.Err() == nil && !t.Failed() {
		from, to, amount := rand.N(*accounts), int(payees.Uint64()), 1+rand.Int64N(1000)
		if from == to {
			to = *accounts
		} else {
			b.balances[from].Add(-amount)
			b.balances[to].Add(amount)
		}
		c.once(t, "transfer", account(from), account(to), amount)
		b.transfers.Add(1)
		time.Sleep(*think)
	}
}

// whileBroken runs chaos, and beside it some work, whose context ends with the last fault.
func (c cluster) whileBroken(t *testing.T, work func(context.Context)) {
	chaos := exec.Command(tool, "chaos", "--dir", c.Dir, "--duration", duration.String(), "--faults", *faults, "--clients", "2", "--rate", "50")
	said, err := chaos.StderrPipe()
	must(t, err)
	chaos.Stdout = chaos.Stderr
	must(t, chaos.Start())
	ctx, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if t.Log(lines.Text()); strings.HasPrefix(lines.Text(), "restarting the hosts with their links") {
			working.Go(func() { work(ctx) })
		} else if strings.HasPrefix(lines.Text(), "checking") {
			stop()
		}
	}
	stop()
	working.Wait()
	must(t, chaos.Wait())
}

func TestMoneyIsConservedThroughFaultsAndBackups(t *testing.T) {
	c := up(t, "--groups", strconv.Itoa(*groups))
	for i := range *accounts {
		c.once(t, "open", account(i), 1<<50)
	}
	b := &books{balances: make([]atomic.Int64, *accounts)}
	var backups []string
	c.whileBroken(t, func(ctx context.Context) {
		var load sync.WaitGroup
		for range *payers {
			load.Go(func() { b.pay(ctx, t, c) })
		}
		backups = backUp(ctx, t, c)
		load.Wait()
	})
	if t.Logf("%d transfers were made", b.transfers.Load()); len(backups) == 0 {
		t.Error("no backup was taken")
	}

	var want []int64
	for i := range b.balances {
		want = append(want, b.balances[i].Load())
	}
	if got, sum := c.settled(t, func(got []int64) bool { return slices.Equal(got, want) }); !slices.Equal(got, want) || b.transfers.Load() == 0 {
		t.Errorf("the balances add up to %d, and are\n%v\nbut the replies come to\n%v", sum, got, want)
	}
	instep(t, nil, "down", "--dir", c.Dir)
	var verdict struct {
		Result string
		Events int64
	}
	if instep(t, &verdict, "verify", "--dir", c.Dir); verdict.Result != "pass" || verdict.Events == 0 {
		t.Errorf("the verdict is %+v", verdict)
	}
	t.Logf("the verdict is %+v", verdict)

	for i, file := range backups {
		t.Run(fmt.Sprint("backup ", i), func(t *testing.T) {
			t.Parallel()
			copied := up(t, "--groups", "2")
			instep(t, nil, "restore", file, "--dir", copied.Dir)
			if _, sum := copied.settled(t, addsUpToZero); sum != 0 {
				t.Errorf("its balances add up to %d", sum)
			}
		})
	}
}

func addsUpToZero(balances []int64) bool {
	var sum int64
	for _, balance := range balances {
		sum += balance
	}
	return sum == 0
}

// backUp takes one backup after each pause, and gives the files.
func backUp(ctx context.Context, t *testing.T, c cluster) (files []string) {
	dir := t.TempDir()
	for {
		select {
		case <-ctx.Done():
			return files
		case <-time.After(min(*duration/2, 10*time.Second)):
		}
		file, began := filepath.Join(dir, strconv.Itoa(len(files))), time.Now()
		var saved struct{ Messages int }
		if said, ok := instep(t, &saved, "backup", "--dir", c.Dir, "-o", file, "--timeout", patience.String()); ok {
			files = append(files, file)
			t.Logf("a backup took %v, had %d messages, began again %d times and had %d void attempts", time.Since(began).Round(time.Millisecond),
				saved.Messages, strings.Count(said, "begins again"), strings.Count(said, "is void"))
		}
	}
}

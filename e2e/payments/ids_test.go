package payments_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// accounts is how many each payer credits in turn, so that it reaches every group.
const accounts = 8

// credit is a payer's nth. If each applies once, its reply is how many its account has had.
func credit(payer string, nth int) (command, reply string) {
	return fmt.Sprintf("FCALL once 1 %s:%d credit-%d @4000000000 INCRBY %[1]s:%[2]d 1", payer, nth%accounts, nth), strconv.Itoa(nth/accounts + 1)
}

func (s *store) pay(call caller, payer string, nth int) {
	command, want := credit(payer, nth)
	if got := call.insist(command); got != want {
		s.t.Errorf("%s gives %q, and not %s", command, got, want)
	}
}

// payAgain resends all of the payers' credits. The next ones then show that this has changed no balance.
func (s *store) payAgain(paid map[string]*atomic.Int64) {
	var wg sync.WaitGroup
	for payer, count := range paid {
		total := int(count.Add(accounts))
		for account := range accounts {
			wg.Go(func() {
				for nth := account; nth < total && !s.t.Failed(); nth += accounts {
					s.pay(s.do, payer, nth)
				}
			})
		}
	}
	wg.Wait()
}

func TestAnIdAppliesOnceThroughKillsARestartAndARestore(t *testing.T) {
	t.Parallel()
	first := up(t, 2, "--strict-writes")
	paid := map[string]*atomic.Int64{}
	var payers sync.WaitGroup
	var isOver atomic.Bool
	stop := func() {
		isOver.Store(true)
		payers.Wait()
	}
	defer stop()
	for payer, call := range first.callers() {
		count := new(atomic.Int64)
		paid[payer] = count
		payers.Go(func() {
			for nth := 0; !isOver.Load() && !t.Failed(); nth = int(count.Add(1)) {
				first.pay(call, payer, nth)
				first.pay(call, payer, nth/2)
			}
		})
	}
	awaitProgress := func() {
		for payer, count := range paid {
			goal := count.Load() + 2*accounts
			eventually(t, payer+" goes on", func() bool { return count.Load() >= goal || t.Failed() })
		}
	}
	for kill := range 3 {
		awaitProgress()
		leader := first.leaderOf(kill % 2)
		first.kill(leader)
		first.leaderOf(kill % 2)
		first.start(leader)
	}
	awaitProgress()
	stop()

	first.instep("down")
	first.instep("up")
	first.payAgain(paid)
	file := filepath.Join(t.TempDir(), "backup")
	first.instep("backup", "-o", file)
	first.verify()

	second := up(t, 3)
	second.instep("restore", file)
	second.payAgain(paid)
	second.verify()
}

func TestALeaderThatGotItsIdsInASnapshotKnowsThem(t *testing.T) {
	t.Parallel()
	s := up(t, 1)
	leader := s.leaderOf(0)
	heir, other := (leader+1)%3, (leader+2)%3
	s.kill(heir)
	paid := map[string]*atomic.Int64{"payer": {}}
	paid["payer"].Store(200)
	s.payAgain(paid)
	for range 100 { // more than is kept for an absent node
		s.do("SET filler " + strings.Repeat("v", 100_000))
	}
	s.start(heir)
	eventually(t, "the node has caught up", func() bool { n := s.nodes()[heir]; return n.Role == "follower" && n.Lag == 0 && !n.Unsure })

	// Only the heir has the last write, so it must be elected.
	if leader = s.leaderOf(0); leader != heir {
		if leader == other {
			other = 3 - heir - leader
		}
		s.kill(other)
		s.expect("FCALL once 1 last id 600 SET last 1 -> OK")
		s.kill(leader)
		s.start(other)
	}
	if leader = s.leaderOf(0); leader != heir {
		t.Fatalf("node %d leads", leader)
	}
	s.payAgain(paid)
	s.verify()
}

func TestIdsEndWhenAskedAndGiveTheirMemoryBack(t *testing.T) {
	t.Parallel()
	s := up(t, 1)
	const relative = "FCALL once 1 a id 2 INCR a"
	sent := time.Now()
	eventually(t, "the id has ended", func() bool { return s.do(relative) != "1" })
	if lasted := time.Since(sent); lasted < 2*time.Second {
		t.Errorf("an id for two seconds lasted %v", lasted)
	}

	end := time.Unix(time.Now().Unix()+3, 0)
	dated := fmt.Sprintf("FCALL once 1 b id @%d INCR b", end.Unix())
	eventually(t, "the time has passed", func() bool {
		sent, reply := time.Now(), s.do(dated)
		hasEnded := strings.HasPrefix(reply, "IDEXPIRED ")
		if hasEnded && time.Now().Before(end) || !hasEnded && (reply != "1" || sent.Sub(end) > time.Second) {
			t.Fatalf("%v after its end, the id gives %s", sent.Sub(end), reply)
		}
		return hasEnded
	})
	s.expect("FCALL outcome 1 b id ->\nFCALL once 1 c lasting 600 INCR c -> 1")

	const ids = 3000
	var wg sync.WaitGroup
	for worker := range 30 {
		wg.Go(func() {
			for nth := range ids / 30 {
				s.do(fmt.Sprintf("FCALL once 1 d %d-%d 1 INCR d", worker, nth))
			}
		})
	}
	wg.Wait()
	leader := goRedis(t, s.Nodes[s.leaderOf(0)].Client, false)
	eventually(t, "most ids are dropped", func() bool {
		var records int
		_, err := fmt.Sscanf(leader("BACKUP.STATE"), "[%d", &records)
		return err == nil && records < ids/10
	})
	s.expect("FCALL once 1 c lasting 600 INCR c -> 1")
	s.verify()
}

func TestRepliesToFunctions(t *testing.T) {
	t.Parallel()
	s := up(t, 2)
	s.expect(`
FCALL once 1 a p1 600 INCRBY a 5 -> 5
FCALL ONCE 1 a p1 900 incrby a 5 -> 5
FCALL once 1 a p1 600 INCRBY a 6 -> IDREUSED...
FCALL outcome 1 a p1 -> 5
FCALL outcome 1 {a}other p1 ->
FCALL once 1 {a}other p1 600 INCRBY a 6 -> 11
FCALL once 1 a "" 0 DECR a -> 10
FCALL once 1 a p2 0 DECR a -> 9
FCALL once 1 a p2 0 DECR a -> 8
FCALL incrby 1 a 2 -> 10
FCALL get 1 a -> 10
ONCE a 0 p1 INCR a -> 11
ONCE a 0 p1 INCR a -> 11

FCALL once 1 a p3 @5 INCR a -> IDEXPIRED...
FCALL once 1 a p3 @4000000000000 INCR a -> ERR an id's lifetime must be...
FCALL once 1 a p3 -1 INCR a -> ERR an id's lifetime must be...
FCALL once 1 a p3 1.5 INCR a -> ERR an id's lifetime must be...
FCALL once 1 a "" 600 INCR a -> ERR id must have from 1 to 64 bytes
FCALL once 1 a ` + strings.Repeat("x", 65) + ` 600 INCR a -> ERR id must have...
FCALL once 1 a p3 600 INCR b -> CROSSSLOT...
FCALL once 1 a p3 600 GET a -> ERR ONCE takes a write...
FCALL once 1 a p3 600 FCALL once 1 a p4 600 INCR a -> ERR ONCE takes a write...
FCALL once 1 a p3 600 DOUBLE a -> ERR outcome unknown: an earlier attempt may have taken effect, and this one was refused: unknown command...
FCALL once 1 a p3 600 INCRBY a x -> ERR value is not an integer...
FCALL once 1 a p3 600 -> ERR wrong number of arguments...
FCALL once 3 a a a p3 600 INCR -> ERR the number of keys must be 1...
FCALL double 1 a -> ERR Function not found
FCALL -> ERR wrong number of arguments...
FCALL outcome 1 a p3 ->
GET a -> 11

FCALL once 1 s p1 600 SETNX s x -> 1
FCALL once 1 s p2 600 APPEND s y -> 2
FCALL once 1 s p3 600 INCR s -> ERR value is not an integer...
FCALL once 1 s p4 600 SET s z NX ->
FCALL once 1 s p5 600 GETDEL s -> xy
FCALL once 1 s p1 600 SETNX s x -> 1
FCALL once 1 s p2 600 APPEND s y -> 2
FCALL once 1 s p3 600 INCR s -> ERR value is not an integer...
FCALL once 1 s p4 600 SET s z NX ->
FCALL once 1 s p5 600 GETDEL s -> xy
EXISTS s -> 0

SET large ` + strings.Repeat("v", 1<<20) + ` -> OK
FCALL once 1 large p1 600 GETDEL large -> ERR the command was not run: it writes a row that is too large
EXISTS large -> 1`)
	s.verify()
}

func TestAFullStoreAnswersRepeatsAndTakesWhatFrees(t *testing.T) {
	t.Parallel()
	s := up(t, 1, "--memory", "192")
	s.expect(`
FCALL once 1 a paid 600 INCR a -> 1
MSET {k}1 x {k}2 x {k}3 x -> OK`)
	// A host's queues count too, so it is full for good only once several writes in a row are refused.
	for key, refused := 0, 0; refused < 10; key++ {
		if reply := s.do(fmt.Sprint("SET filler", key, " ", strings.Repeat("v", 1_000_000))); strings.HasPrefix(reply, "OOM ") {
			refused++
			time.Sleep(100 * time.Millisecond)
		} else if refused = 0; key > 1000 {
			t.Fatal("nothing is refused")
		}
	}
	s.expect(`
FCALL once 1 a paid 600 INCR a -> 1
FCALL once 1 a paid 600 DECR a -> IDREUSED...
FCALL outcome 1 a paid -> 1
EXPIRE {k}1 600 -> 1
GETDEL {k}2 -> x
DELIFEQ {k}3 x -> 1
FCALL once 1 a new 600 INCR a -> OOM...
FCALL outcome 1 a new ->
GET a -> 1`)
}

func TestDBSIZELeavesOutKeysThatAreNotYetSwept(t *testing.T) {
	t.Parallel()
	s := up(t, 1)
	end := time.Now().Add(3 * time.Second)
	var wg sync.WaitGroup
	for worker := range 50 {
		wg.Go(func() {
			for nth := range 100 {
				s.do(fmt.Sprintf("SET %d-%d v PXAT %d", worker, nth, end.UnixMilli()))
			}
		})
	}
	wg.Wait()
	s.expect("SET lasting v EX 600 -> OK")
	time.Sleep(time.Until(end) + 2*time.Millisecond)
	s.expect("DBSIZE -> 1")
}

func TestOneSessionsLargeRepliesLeaveAnothersAlone(t *testing.T) {
	t.Parallel()
	s := up(t, 1)
	large := strings.Repeat("v", 1_000_000)
	s.expect("SET large " + large + " -> OK")
	for _, session := range []string{"ann", "bob"} {
		s.await(0, "SESSION.OPEN k "+session, "OK")
	}
	s.await(0, "NUMBERED ann 1 INCR k", "1")
	for n := 1; n <= 6; n++ {
		eventually(t, "the write was answered", func() bool {
			reply := s.bare(0, fmt.Sprint("NUMBERED bob ", n, " GETEX large"))
			return reply == large || strings.HasPrefix(reply, "FORGOTTEN")
		})
	}
	s.await(0, "NUMBERED ann 1 INCR k", "1")
}

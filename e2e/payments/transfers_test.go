package payments_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// Of three groups, the keys b, c and a are in the first, the second and the third. Of two, b is in the first and a in the second.

func TestTheRepliesToTransfers(t *testing.T) {
	t.Parallel()
	s := up(t, 3)
	for _, to := range []string{"b", "{a}near"} {
		s.expect(strings.NewReplacer("TO", to, "#", "to-"+to).Replace(`
			SET a 100 EXAT 4000000000 -> OK
			FCALL transfer 1 a #1 60 TO 30 -> OK
			FCALL transfer 1 a #1 60 TO 30 -> OK
			FCALL transfer 1 a #1 60 TO 31 -> IDREUSED...
			FCALL outcome 1 a #1 -> OK
			FCALL transfer 1 a #2 60 TO 71 -> NOFUNDS...
			EXPIREAT TO 4000000001 -> 1
			FCALL transfer 1 TO #2 @4000000000 a 10 -> OK
			FCALL transfer 1 a #2 60 TO 71 -> NOFUNDS...
			FCALL transfer 1 a #3 @1 TO 1 -> IDEXPIRED...
			FCALL transfer 1 a #3 60 TO 0 -> ERR value is not an integer or out of range
			FCALL transfer 1 a #3 60 TO -1 -> ERR value is not an integer or out of range
			FCALL transfer 1 a #3 60 a 1 -> ERR the two accounts are the same
			FCALL transfer 1 nobody #3 60 TO 1 -> NOFUNDS...
			GET a -> 80
			GET TO -> 20
			EXPIRETIME a -> 4000000000
			EXPIRETIME TO -> 4000000001
			SET TO 9223372036854775800 -> OK
			FCALL transfer 1 a #4 60 TO 8 -> ERR increment or decrement would overflow
			FCALL transfer 1 a "" 0 TO 7 -> OK
			GET TO -> 9223372036854775807
			SET TO text -> OK
			FCALL transfer 1 a #4 60 TO 8 -> ERR increment or decrement would overflow
			FCALL transfer 1 a #5 60 TO 1 -> ERR value is not an integer or out of range
			FCALL transfer 1 TO #5 60 a 1 -> ERR value is not an integer or out of range
			GET a -> 73`))
	}
	s.verify()
}

func (s *store) killGroup(group int) {
	for _, n := range s.Group(group) {
		s.kill(n.ID)
	}
}

func (s *store) startGroup(group int) {
	for _, n := range s.Group(group) {
		s.start(n.ID)
	}
}

// strand leaves a transfer from b to a under way, with a's group down. It gives a client of b's leader.
func (s *store) strand(payees int) caller {
	s.expect("SET b 100 -> OK")
	s.killGroup(payees)
	direct := goRedis(s.t, s.Nodes[s.leaderOf(0)].Client, true)
	eventually(s.t, "the payer is locked", func() bool {
		if got := direct("FCALL transfer 1 b stranded 600 a 60"); got == "OK" {
			s.t.Fatal("a transfer to a group that is down was confirmed")
		}
		return strings.HasPrefix(s.bare(0, "GET b"), locked)
	})
	return direct
}

// bare sends a command once to a group's leader.
func (s *store) bare(group int, command string) string {
	db := redis.NewClient(&redis.Options{Addr: s.Nodes[s.leaderOf(group)].Client, MaxRetries: -1, ReadTimeout: patience})
	defer func() { _ = db.Close() }()
	var args []any
	for word := range strings.FieldsSeq(command) {
		args = append(args, word)
	}
	reply, err := db.Do(s.t.Context(), args...).Result()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(reply)
}

func TestAGroupThatIsDownHoldsUpOnlyItsPayers(t *testing.T) {
	t.Parallel()
	s := up(t, 3, "--layout", "node")
	direct := s.strand(2)
	for _, step := range [][2]string{
		{"SET {b}other 5", "OK"},
		{"FCALL transfer 1 {b}other credit 600 b 5", "OK"},
		{"FCALL transfer 1 b covered 600 c 45", "OK"},
		{"FCALL transfer 1 b uncovered 600 c 61", "NOFUNDS the account has less than that"},
		{"GET c", "45"},
	} {
		if got := direct.insist(step[0]); got != step[1] {
			t.Errorf("%s gives %q", step[0], got)
		}
	}
	for command, want := range map[string]string{"DEL b": locked, "FCALL transfer 1 b doubtful 600 c 1": "ERR outcome unknown"} {
		eventually(t, command+" got "+want, func() bool { return strings.HasPrefix(s.bare(0, command), want) })
	}
	s.startGroup(2)
	s.expect(`
		GET b -> 0
		GET a -> 60
		FCALL outcome 1 b stranded -> OK
		FCALL outcome 1 b doubtful -> NOFUNDS...`)
	s.verify()
}

func TestALoadOfTransfersChecksEveryBalance(t *testing.T) {
	t.Parallel()
	s := up(t, 2)
	load := func() *exec.Cmd {
		return exec.CommandContext(t.Context(), tool, "load", "--dir", s.Dir, "--transfers", "--keys", "50", "--hot", "0.3", "--writes", "0.8",
			"--rate", "500", "--connections", "4", "--warm", "0s", "--duration", "2s", "--timeout", "10s")
	}
	if said, err := load().CombinedOutput(); err != nil || !strings.Contains(string(said), "50 keys read back, 0 wrong") {
		t.Fatalf("%v: %s", err, said)
	}
	robbed := load()
	var said strings.Builder
	robbed.Stdout = &said
	must(t, robbed.Start())
	ended := make(chan struct{})
	go func() {
		_ = robbed.Wait() // its exit code is judged below
		close(ended)
	}()
	for {
		select {
		case <-ended:
			if robbed.ProcessState.ExitCode() != 1 {
				t.Errorf("with a thief beside it, the load says %s", &said)
			}
			return
		default:
			for key := range strings.FieldsSeq(strings.NewReplacer("[", " ", "]", " ").Replace(s.do("SCAN 0 MATCH ~* COUNT 1000"))) {
				if strings.HasPrefix(key, "~") {
					s.do("DECR " + key)
				}
			}
		}
	}
}

func TestAQueuedDebitGetsNoneOfItsPipelineRefused(t *testing.T) {
	t.Parallel()
	s := up(t, 2)
	s.expect("SET b 100000 -> OK")
	db := redis.NewClient(&redis.Options{Addr: s.Nodes[s.leaderOf(0)].Client, MaxRetries: -1, ReadTimeout: patience})
	defer func() { _ = db.Close() }()
	payee := "{a}" + strings.Repeat("x", 1000) // so that few fill the queue
	pipeline := db.Pipeline()
	for _, amount := range slices.Concat([]int{60000, 60000}, slices.Repeat([]int{1}, 400)) {
		pipeline.Do(t.Context(), "FCALL", "transfer", 1, "b", "", 0, payee, amount)
	}
	replies, _ := pipeline.Exec(t.Context()) // the second is refused
	for i, reply := range replies {
		if reply.Err() != nil && strings.Contains(reply.Err().Error(), "TRYAGAIN") {
			t.Fatalf("transfer %d gets %v", i+1, reply.Err())
		}
	}
	s.await(0, "FCALL transfer 1 b last 600 a 1", "OK")
}

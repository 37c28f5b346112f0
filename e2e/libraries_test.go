package e2e

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// Each library has four callers that share one client. A caller repeats GETSET key n, with n counting from 1,
// INCRBY key:count 1, and GET key. It sends three commands singly, and then twenty in a pipeline.
// For each it reports a line: the command, " -> ", and the reply or the error. A null is 0.

var allFailovers = flag.Bool("all-failovers", false, "put the libraries through 100 leader kills and 20 pauses, and require that all are installed")

// replyLedger judges those lines.
type replyLedger struct {
	sync.Mutex
	t    *testing.T
	keys map[string]*keyHistory
	// counts has the successes and each error, by library.
	counts map[string]map[string]int
}

// keyHistory has the values that a key may have: the last that was seen, and those of later writes of unknown outcome.
type keyHistory []int

func (l *replyLedger) note(library, line string) {
	l.Lock()
	defer l.Unlock()
	command, reply, _ := strings.Cut(line, " -> ")
	words := strings.Fields(strings.ToLower(command))
	if l.keys[words[1]] == nil {
		l.keys[words[1]] = &keyHistory{0}
	}
	history := l.keys[words[1]]
	before := *history
	if outcome, isRight := history.take(words, strings.TrimPrefix(reply, "ERR ")); isRight {
		l.counts[library][outcome]++
	} else if !l.t.Failed() {
		l.t.Errorf("%s: %s, when the key had one of %v", library, line, before)
	}
}

func (h *keyHistory) take(words []string, reply string) (outcome string, isRight bool) {
	seen, err := strconv.Atoi(reply)
	written, _ := strconv.Atoi(words[len(words)-1])
	switch {
	case strings.HasPrefix(reply, "outcome unknown"):
		if words[0] == "incrby" {
			written += slices.Max(*h)
		}
		*h = append(*h, written)
		return reply, words[0] != "get"
	case err != nil:
		return reply, strings.HasPrefix(reply, "the command was not run") || words[0] == "get" && strings.Contains(reply, "read in")
	case words[0] == "incrby":
		seen, written = seen-written, seen
	case words[0] == "get":
		written = seen
	}
	isRight = slices.Contains(*h, seen)
	*h = keyHistory{written}
	return "ok", isRight
}

// awaitProgress waits until each library has had some more successes.
func (l *replyLedger) awaitProgress() {
	successes := func(library string) int {
		l.Lock()
		defer l.Unlock()
		return l.counts[library]["ok"]
	}
	for library := range l.counts {
		goal := successes(library) + 200
		eventually(l.t, library+" went on", func() bool { return successes(library) >= goal })
	}
}

// callGoRedis starts the callers of that library.
func (l *replyLedger) callGoRedis(addr string) {
	db := redis.NewClient(&redis.Options{Addr: addr})
	l.t.Cleanup(func() { _ = db.Close() })
	for i := range 4 {
		key := fmt.Sprint("go-redis:", i)
		sent, rounds := 0, 0
		next := func() []any {
			sent++
			return [][]any{{"get", key}, {"getset", key, sent/3 + 1}, {"incrby", key + ":count", 1}}[sent%3]
		}
		workers(l.t, func() {
			ctx := context.Background()
			var batch []*redis.Cmd
			if rounds++; rounds%4 != 0 {
				batch = append(batch, db.Do(ctx, next()...))
			} else {
				pipeline := db.Pipeline()
				for range 20 {
					batch = append(batch, pipeline.Do(ctx, next()...))
				}
				_, _ = pipeline.Exec(ctx) // each command has its own error
			}
			for _, cmd := range batch {
				reply := cmp.Or[any](cmd.Err(), cmd.Val())
				if errors.Is(cmd.Err(), redis.Nil) {
					reply = 0
				}
				l.note("go-redis", fmt.Sprint(strings.Trim(fmt.Sprint(cmd.Args()), "[]"), " -> ", reply))
			}
		})
	}
}

// scripted has the other libraries: the interpreter, its arguments to load the library, and the script.
var scripted = map[string][]string{
	"ioredis":  {"node", "-e", `require("ioredis")`, "caller.js"},
	"redis-py": {"python3", "-c", "import redis", "caller.py"},
	"asyncio":  {"python3", "-c", "import redis.asyncio", "caller.py"},
}

// callScripted starts the callers of one of those.
func (l *replyLedger) callScripted(library, addr string) {
	_, port, _ := strings.Cut(addr, ":")
	cmd := exec.CommandContext(l.t.Context(), scripted[library][0], "testdata/libraries/"+scripted[library][3], port, library)
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	must(l.t, errors.Join(err, cmd.Start()))
	var reading sync.WaitGroup
	reading.Go(func() {
		lines := bufio.NewReader(out)
		for line, err := lines.ReadString('\n'); err == nil; line, err = lines.ReadString('\n') {
			l.note(library, strings.TrimSpace(line))
		}
		_ = cmd.Wait() // it is killed
	})
	l.t.Cleanup(reading.Wait)
}

// leaderOf gives a group's leader and its process.
func (c *cluster) leaderOf(group int) (node, pid int) {
	eventually(c.t, "the group had a leader", func() bool {
		for id, n := range c.status() {
			if c.Nodes[id].Group == group && n.Role == "leader" {
				node, pid = id, n.Pid
			}
		}
		return pid > 0
	})
	return node, pid
}

func TestThroughTheProxyLibrariesApplyNothingTwiceOrOutOfOrder(t *testing.T) {
	t.Parallel()
	kills, pauses := 5, 1
	if *allFailovers {
		kills, pauses = 100, 20
	}
	c := up(t, design(t, "../designs/kv"), "--groups", "2", "--replicas", "3", "--unchecked")
	addr := c.proxy(c.Nodes[0].Client, "--timeout", "1.5s")
	l := &replyLedger{t: t, keys: map[string]*keyHistory{}, counts: map[string]map[string]int{"go-redis": {}}}
	for library, words := range scripted {
		t.Run("has "+library, func(t *testing.T) {
			if err := exec.Command(words[0], words[1:3]...).Run(); err != nil && *allFailovers {
				t.Fatal(err)
			} else if err != nil {
				t.Skip(err)
			}
			l.counts[library] = map[string]int{}
		})
	}
	for library, counts := range l.counts {
		t.Cleanup(func() { t.Logf("%s: %v", library, counts) })
		if scripted[library] == nil {
			l.callGoRedis(addr)
		} else {
			l.callScripted(library, addr)
		}
	}
	for i := 1; i <= kills && !t.Failed(); i++ {
		l.awaitProgress()
		node, _ := c.leaderOf(i % c.Groups)
		c.kill(node)
		l.awaitProgress()
		c.restart()
		if i%(kills/pauses) == 0 {
			c.pauseLeader(i%c.Groups, l.awaitProgress)
		}
	}
	l.awaitProgress()
}

// pauseLeader stops a group's leader for longer than any library's timeout, and calls a function meanwhile.
func (c *cluster) pauseLeader(group int, meanwhile func()) {
	_, pid := c.leaderOf(group)
	must(c.t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { must(c.t, syscall.Kill(pid, syscall.SIGCONT)) }()
	over := time.After(10 * time.Second)
	meanwhile()
	<-over
}

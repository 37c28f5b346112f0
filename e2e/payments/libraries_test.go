package payments_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// caller sends the words of one command through a library with its default settings. As redis-cli prints them, it gives
// a reply or an error as its text, and a null as nothing. Any other failure begins with "failed".
// Commands with tabs between them are a pipeline, and their replies are joined so too.
type caller func(command string) (reply string)

// open has the starts of the replies after which docs/payments.md says to send the same words again.
var open = []string{"failed", "ERR outcome unknown", "ERR read interrupted", "ERR the group did not answer", "MOVED", "ASK", "CLUSTERDOWN",
	"ERR the cluster answered: CLUSTERDOWN", locked}

// locked begins the error for a key whose transfer has not ended.
const locked = "ERR the cluster answered: TRYAGAIN"

func isOpen(reply string) bool {
	return slices.ContainsFunc(open, func(start string) bool { return strings.HasPrefix(reply, start) })
}

func (call caller) insist(command string) (reply string) {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if reply = call(command); !isOpen(reply) {
			break
		}
	}
	return reply
}

func goRedis(t *testing.T, addr string, isCluster bool) caller {
	db := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{addr}, IsClusterMode: isCluster})
	t.Cleanup(func() { _ = db.Close() })
	send := func(to doer, command string) *redis.Cmd {
		words := strings.Fields(command)
		var args []any
		for _, word := range words {
			args = append(args, strings.Trim(word, `"`))
		}
		if isCluster && words[0] == "FCALL" {
			return to.FCall(t.Context(), words[1], words[3:4], args[4:]...)
		}
		return to.Do(t.Context(), args...)
	}
	return func(line string) string {
		if !strings.Contains(line, "\t") {
			return replyOf(send(db, line))
		}
		pipeline := db.Pipeline()
		for command := range strings.SplitSeq(line, "\t") {
			send(pipeline, command)
		}
		cmds, _ := pipeline.Exec(t.Context()) // each has its own error
		var replies []string
		for _, cmd := range cmds {
			replies = append(replies, replyOf(cmd.(*redis.Cmd)))
		}
		return strings.Join(replies, "\t")
	}
}

// doer is a client or a pipeline.
type doer interface {
	redis.Cmdable
	Do(ctx context.Context, args ...any) *redis.Cmd
}

func replyOf(cmd *redis.Cmd) string {
	switch _, isReply := errors.AsType[redis.Error](cmd.Err()); {
	case errors.Is(cmd.Err(), redis.Nil):
		return ""
	case isReply:
		return cmd.Err().Error()
	case cmd.Err() != nil:
		return "failed: " + cmd.Err().Error()
	}
	return fmt.Sprint(cmd.Val())
}

// scripted has the other libraries: the interpreter, its arguments to load the library, and the script.
var scripted = map[string][]string{
	"ioredis":          {"node", "-e", `require("ioredis")`, "caller.js"},
	"node-redis":       {"node", "-e", `require("redis")`, "caller.js"},
	"redis-py":         {"python3", "-c", "import redis", "caller.py"},
	"redis-py-asyncio": {"python3", "-c", "import redis.asyncio", "caller.py"},
}

func scriptedCaller(t *testing.T, library, addr string, isCluster bool) caller {
	_, port, _ := strings.Cut(addr, ":")
	cmd := exec.CommandContext(t.Context(), scripted[library][0], "testdata/"+scripted[library][3], library, port, strconv.FormatBool(isCluster))
	cmd.Stderr = os.Stderr
	in, noIn := cmd.StdinPipe()
	out, noOut := cmd.StdoutPipe()
	must(t, noIn, noOut, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	lines := bufio.NewReader(out)
	return func(command string) string {
		_, unsent := fmt.Fprintln(in, command)
		line, unread := lines.ReadString('\n')
		if err := errors.Join(unsent, unread); err != nil {
			return "the script has ended: " + err.Error()
		}
		return strings.TrimSuffix(line, "\n")
	}
}

// callers has two for each library that is installed: its cluster client, and its plain client on the proxy.
func (s *store) callers() map[string]caller {
	all := map[string]caller{"go-redis": goRedis(s.t, s.Nodes[0].Client, true), "go-redis-proxy": goRedis(s.t, s.proxy, false)}
	for library, words := range scripted {
		s.t.Run("has "+library, func(t *testing.T) {
			if err := exec.Command(words[0], words[1:3]...).Run(); err != nil {
				t.Skip(err)
			}
			all[library] = scriptedCaller(s.t, library, s.Nodes[0].Client, true)
			all[library+"-proxy"] = scriptedCaller(s.t, library, s.proxy, false)
		})
	}
	return all
}

func TestEachLibraryFollowsThePage(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/payments.md")
	must(t, err)
	examples := strings.Split(string(page), "\n$ redis-cli -c -p 7000 ")[1:]
	if len(examples) == 0 {
		t.Fatal("the page has no commands")
	}
	s := upWith(t, 3, []string{"--timeout", "1.5s"})
	callers := s.callers()
	for name, call := range callers {
		mayResend := !strings.HasSuffix(name, "-proxy") && name != "node-redis"
		if got := call.insist("INCR " + name); strings.Contains(got, "strict_writes=false") != mayResend {
			t.Errorf("%s: a write without an id gives %q", name, got)
		}
		own := strings.NewReplacer("alice", "alice-"+name, "shop", "shop-"+name, "$T", fmt.Sprint(time.Now().Unix()+86400), "'", "")
		for _, example := range examples {
			lines := strings.Split(example, "\n")
			if got := call.insist(own.Replace(lines[0])); got != lines[1] {
				t.Errorf("%s: %s gives %q", name, lines[0], got)
			}
		}
	}
	s.instep("set", "strict_writes=false")
	for name, call := range callers {
		if got := call.insist("SET " + name + " 1"); got != "OK" && got != "True" {
			t.Errorf("%s: with strict_writes=false, a write without an id gives %q", name, got)
		}
	}
	s.verify()
}

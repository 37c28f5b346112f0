package load

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"instep/gateway/redis"
	"instep/internal/engine/process/deploy"
)

// fake is a cluster of two groups of two nodes over one map, which can be told to misbehave.
type fake struct {
	addrs [2][2]string

	mu       sync.Mutex
	data     map[string]string
	leader   [2]int
	dead     [2][2]bool // it hangs up
	silent   [2][2]bool
	reads    map[string]int
	sets     int
	counters map[string]int64
	// While the first group is leaderless, its nodes redirect to each other. While it is full, it refuses writes.
	leaderless, full bool
	refusals         int // for those two reasons
	dials            int // connections to the first group
	// get and set, if not nil, replace the honest commands.
	get func(key string) (string, bool)
	set func(key, value string) (reply string)
}

func newFake(t *testing.T) *fake {
	f := &fake{data: map[string]string{}, reads: map[string]int{}, counters: map[string]int64{}}
	var listeners []net.Listener
	for i := range 4 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		f.addrs[i/2][i%2], listeners = l.Addr().String(), append(listeners, l)
	}
	for i, l := range listeners {
		go func() {
			for c, err := l.Accept(); err == nil; c, err = l.Accept() {
				go f.serve(c, i/2, i%2)
			}
		}()
	}
	return f
}

func (f *fake) change(edit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
}

func (f *fake) serve(c net.Conn, group, node int) {
	defer func() { _ = c.Close() }()
	if group == 0 {
		f.change(func() { f.dials++ })
	}
	r, w := bufio.NewReader(c), bufio.NewWriter(c)
	for {
		var count, size int
		if _, err := fmt.Fscanf(r, "*%d\r\n", &count); err != nil {
			return
		}
		args := make([]string, count)
		for i := range args {
			_, _ = fmt.Fscanf(r, "$%d\r\n", &size)
			b := make([]byte, size+2)
			_, _ = io.ReadFull(r, b)
			args[i] = string(b[:size])
		}
		reply, alive := f.answer(group, node, args)
		if !alive {
			return
		}
		if _, _ = w.WriteString(reply); r.Buffered() == 0 {
			_ = w.Flush()
		}
	}
}

func (f *fake) answer(group, node int, args []string) (reply string, alive bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	command := strings.ToUpper(args[0])
	switch {
	case f.dead[group][node] || f.silent[group][node]:
		return "", !f.dead[group][node]
	case command == "PING":
		return "+PONG\r\n", true
	case command == "CLUSTER":
		reply = "*2\r\n"
		for g, addrs := range f.addrs {
			reply += fmt.Sprintf("*4\r\n:%d\r\n:%d\r\n", g*deploy.Slots/2, (g+1)*deploy.Slots/2-1)
			for _, addr := range addrs {
				host, port, _ := net.SplitHostPort(addr)
				reply += fmt.Sprintf("*2\r\n$%d\r\n%s\r\n:%s\r\n", len(host), host, port)
			}
		}
		return reply, true
	case command != "GET" && command != "SET" && command != "INCR":
		return "-ERR unknown command\r\n", true
	}
	key := args[1]
	slot := redis.Slot([]byte(key))
	if group == 0 && f.leaderless {
		f.refusals++
		return fmt.Sprintf("-MOVED %d %s\r\n", slot, f.addrs[0][1-node]), true
	}
	if g := slot * 2 / deploy.Slots; g != group || node != f.leader[g] {
		return fmt.Sprintf("-MOVED %d %s\r\n", slot, f.addrs[g][f.leader[g]]), true
	}
	if group == 0 && f.full && command != "GET" {
		f.refusals++
		return "-OOM the memory is full\r\n", true
	}
	if command == "INCR" {
		f.counters[key]++
		return fmt.Sprintf(":%d\r\n", f.counters[key]), true
	}
	if command == "SET" {
		if f.sets++; f.set != nil {
			return f.set(key, args[2]), true
		}
		f.data[key] = args[2]
		return "+OK\r\n", true
	}
	f.reads[key]++
	value, ok := f.data[key]
	if f.get != nil {
		value, ok = f.get(key)
	}
	if !ok {
		return "$-1\r\n", true
	}
	return fmt.Sprintf("$%d\r\n%s\r\n", len(value), value), true
}

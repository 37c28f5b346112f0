package audit

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// What the store refuses has no effect, and what lies just within a limit is served.
func TestRefusals(t *testing.T) {
	t.Parallel()
	c := recipe{layout: "host", groups: 1, direct: true, password: "sesame"}.create(t)
	// converse sends each command and its expected reply's start to the leader. A redirect starts it again.
	converse := func(name string, open func(node) (*conn, error), exchanges ...exchange) {
		for range 10 {
			nodes := c.mend("a quiet time")
			conn, err := open(nodes[slices.IndexFunc(nodes, func(n node) bool { return n.Role == "leader" })])
			must(t, err)
			var commands [][]string
			for _, s := range exchanges {
				commands = append(commands, s.command)
			}
			ops := conn.pipeline(0, time.Minute, commands...)
			conn.close()
			if slices.ContainsFunc(ops, op.interrupted) {
				continue
			}
			for i, o := range ops {
				if !strings.HasPrefix(o.reply, exchanges[i].reply) {
					t.Errorf("%s: %v; want %q", name, o, exchanges[i].reply)
				}
			}
			return
		}
		t.Errorf("%s: no leader lasted", name)
	}
	cmd := strings.Fields
	unchanged := exchange{cmd("MGET {k}a {k}b"), "*$kept\n_\n"}
	converse("the first write", dialLive, exchange{cmd("SET {k}a kept"), "+OK"}, unchanged)

	converse("without the password", connect,
		exchange{cmd("GET {k}a"), "-NOAUTH"},
		exchange{cmd("SET {k}a lost"), "-NOAUTH"},
		exchange{cmd("AUTH sesam"), "-WRONGPASS"},
		exchange{cmd("HELLO 3 AUTH default Sesame"), "-WRONGPASS"},
		exchange{cmd("AUTH other sesame"), "-WRONGPASS"},
		exchange{cmd("DEL {k}a"), "-NOAUTH"},
		exchange{cmd("AUTH sesame"), "+OK"},
		unchanged)

	long := func(n int) string { return strings.Repeat("x", n) }
	keys := func(n int) []string { return slices.Repeat([]string{"{k}a"}, n) }
	for name, command := range map[string][]string{
		"a long key":     {"MSET", "{k}b", "1", "{k}" + long(16<<10-2), "1"},
		"a long value":   {"MSET", "{k}b", "1", "{k}a", long(1<<20 + 1)},
		"a long request": append([]string{"MSET"}, slices.Repeat([]string{"{k}b", long(900_000)}, 5)...),
		"many arguments": append([]string{"DEL"}, keys(2049)...),
		"two slots":      cmd("MSET {k}b 1 {other}b 1"),
		"an odd MSET":    cmd("MSET {k}b 1 {k}a"),
		"a bad expiry":   cmd("SET {k}b 1 EX 0"),
		"tracking":       cmd("CLIENT TRACKING ON"),
	} {
		converse(name, dialLive, exchange{command, "-"}, unchanged)
	}
	converse("a transaction", dialLive, exchange{cmd("MULTI"), "+OK"}, exchange{cmd("SET {k}b 1"), "+QUEUED"}, exchange{cmd("EXEC"), "-EXECABORT"}, unchanged)
	converse("at the limits", dialLive,
		exchange{[]string{"SET", "{k}" + long(16<<10-3), long(1 << 20)}, "+OK"},
		exchange{[]string{"GET", "{k}" + long(16<<10-3)}, "$" + brief(long(1<<20))},
		exchange{append([]string{"EXISTS"}, keys(2048)...), ":2048"})

	plain := c.nodes[0]
	plain.access = &access{password: c.access.password}
	if conn, err := dial(plain); err == nil {
		conn.close()
		t.Error("a client without TLS was let in")
	}

	c.kill(c.all()...)
	for _, root := range []string{c.witnesses, filepath.Join(c.dir, "cluster.toml"), c.hosts[0].data} {
		must(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
			return err
		}))
	}
}

// exchange is a command, and how its reply must start.
type exchange struct {
	command []string
	reply   string
}

// interrupted says whether the reply is one that a change of leader causes.
func (o op) interrupted() bool {
	return slices.ContainsFunc([]string{"-MOVED", "-ASK", "-ERR outcome unknown", "-ERR read interrupted", "-ERR the group did not answer", "-UNAVAILABLE"},
		func(prefix string) bool { return strings.HasPrefix(o.reply, prefix) })
}

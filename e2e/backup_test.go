package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	goredis "github.com/redis/go-redis/v9"
)

// importFile writes a file as docs/backups.md tells other programs to.
func importFile(t *testing.T, data map[string]string) string { return importAll(t, data) }

// importAll is importFile for several maps, which follow each other in one part.
func importAll(t *testing.T, all ...map[string]string) string {
	file := []byte("instep backup 1\n")
	var checksums []byte
	frame := func(kind byte, payload []byte) {
		body := append(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(payload))), payload...)
		checksums = binary.LittleEndian.AppendUint32(checksums, crc32.ChecksumIEEE(body))
		file = append(append(file, body...), checksums[len(checksums)-4:]...)
	}
	frame('H', []byte("{}"))
	frame('P', []byte("{}"))
	keys := 0
	for _, data := range all {
		keys += len(data)
		for key, value := range data {
			lengths := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(key))), uint32(len(value)))
			frame('D', append(lengths, key+value...))
		}
	}
	frame('E', fmt.Appendf(nil, `{"keys": %d, "chain": %d}`, keys, crc32.ChecksumIEEE(checksums)))
	name := filepath.Join(t.TempDir(), "import")
	must(t, os.WriteFile(name, file, 0o600))
	return name
}

func someData(keys int) map[string]string {
	data := map[string]string{"": "the empty key", "empty": "", "\x00\r\n\xff": "\r\n\x00", "large": strings.Repeat("x", 1<<20)}
	for i := range keys {
		data[fmt.Sprint("key:", i)] = fmt.Sprintf("%0200d", i)
	}
	return data
}

func upStore(t *testing.T, groups int, flags ...string) *cluster {
	return up(t, design(t, "../designs/kv"), append(flags, "--unchecked", "--replicas", "3", "--groups", strconv.Itoa(groups))...)
}

// transfer runs a backup or a restore, and gives its count of keys.
func transfer(t *testing.T, args ...string) int {
	t.Helper()
	out, _ := instep(t, 0, append(args, "--json")...)
	var result struct{ Keys int }
	must(t, json.Unmarshal(out, &result))
	return result.Keys
}

// patientClient knows every node, and soon gives up on a dead one, so that insist can reload its map.
func (c *cluster) patientClient() *goredis.ClusterClient {
	var addrs []string
	for _, n := range c.Nodes {
		addrs = append(addrs, n.Client)
	}
	db := goredis.NewClusterClient(&goredis.ClusterOptions{Addrs: addrs, Password: c.Password, ReadTimeout: patience, DialerRetries: 1})
	c.t.Cleanup(func() { _ = db.Close() })
	return db
}

// insist repeats something that is harmless to repeat, until it succeeds.
func insist(t testing.TB, db *goredis.ClusterClient, do func() error) {
	t.Helper()
	eventually(t, "a request succeeded", func() bool {
		err := do()
		if err != nil {
			db.ReloadState(t.Context())
		}
		return err == nil
	})
}

// contents reads all keys with SCAN and GET, and requires that DBSIZE agrees.
func (c *cluster) contents() (data map[string]string) {
	db, ctx := c.patientClient(), c.t.Context()
	insist(c.t, db, func() error {
		var mu sync.Mutex
		data = map[string]string{}
		return db.ForEachMaster(ctx, func(ctx context.Context, master *goredis.Client) error {
			gets := master.Pipeline()
			keys := master.Scan(ctx, 0, "", 1000).Iterator()
			for key := range keys.Vals(ctx) {
				gets.Get(ctx, key)
			}
			values, err := gets.Exec(ctx)
			mu.Lock()
			defer mu.Unlock()
			for _, get := range values {
				data[get.Args()[1].(string)] = get.(*goredis.StringCmd).Val()
			}
			return errors.Join(err, keys.Err())
		})
	})
	insist(c.t, db, func() error {
		size, err := db.DBSize(ctx).Result()
		if err == nil && int(size) != len(data) {
			c.t.Fatalf("DBSIZE is %d, and SCAN gave %d keys", size, len(data))
		}
		return err
	})
	return data
}

// tap gives a copy of the cluster's folder from which the tools reach group 0 through proxies.
// Each event happens once so many more bytes have passed, and holds up all traffic meanwhile.
func (c *cluster) tap(every int, events ...func()) (dir string) {
	file := *c.Cluster
	file.Dir = c.t.TempDir()
	file.Nodes = slices.Clone(file.Nodes)
	m := &metered{every: every, events: events}
	for id, n := range c.Group(0) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(c.t, err)
		c.t.Cleanup(func() { _ = listener.Close() })
		file.Nodes[id].Client = listener.Addr().String()
		go m.serve(listener, n.Client)
	}
	must(c.t, file.Save())
	must(c.t, os.Symlink(filepath.Join(c.Dir, "run"), filepath.Join(file.Dir, "run")))
	return file.Dir
}

type metered struct {
	mu            sync.Mutex
	every, passed int
	events        []func()
}

func (m *metered) serve(listener net.Listener, target string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", target)
		if err != nil {
			_ = near.Close()
			continue
		}
		for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
			go func() {
				_, _ = io.Copy(io.MultiWriter(m, ends[0]), ends[1])
				_ = ends[0].Close()
			}()
		}
	}
}

func (m *metered) Write(p []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.passed += len(p); m.passed >= m.every && len(m.events) > 0 {
		m.events[0]()
		m.events = m.events[1:]
		m.passed = 0
	}
	return len(p), nil
}

// killLeader kills the leader of group 0, once it has one.
func (c *cluster) killLeader() {
	leader := -1
	eventually(c.t, "group 0 had a leader", func() bool {
		leader = slices.IndexFunc(c.status()[:c.Replicas], func(n nodeStatus) bool { return n.Role == "leader" })
		return leader >= 0
	})
	c.kill(leader)
}

// relay moves a baton through the keys of one group: it makes the next key, and then deletes the last.
// Beside each it sets a counter. At any one moment there is one baton or there are two, and the counters agree with them.
type relay struct {
	db   *goredis.ClusterClient
	tag  string
	step atomic.Int64
}

const counters = 40

func (r *relay) advance(t *testing.T) {
	next, ctx := r.step.Load()+1, t.Context()
	insist(t, r.db, func() error {
		return r.db.MSet(ctx, fmt.Sprint(r.tag, "baton:", next), next, fmt.Sprint(r.tag, "counter:", next%counters), next).Err()
	})
	insist(t, r.db, func() error { return r.db.Del(ctx, fmt.Sprint(r.tag, "baton:", next-1)).Err() })
	r.step.Store(next)
}

// takeMoment removes the relay's keys from data, and requires that they are those of a moment within some steps.
func (r *relay) takeMoment(t *testing.T, data map[string]string, earliest, latest int64) {
	var step int64
	found := map[string]string{}
	for key, value := range data {
		if name, ours := strings.CutPrefix(key, r.tag); ours {
			n, _ := strconv.ParseInt(value, 10, 64)
			step = max(step, n)
			found[name] = value
			delete(data, key)
		}
	}
	delete(found, fmt.Sprint("baton:", step-1))
	want := map[string]string{fmt.Sprint("baton:", step): fmt.Sprint(step)}
	for n := step - counters + 1; n <= step; n++ {
		want[fmt.Sprint("counter:", n%counters)] = fmt.Sprint(n)
	}
	if !maps.Equal(found, want) || step < earliest || step > latest {
		t.Errorf("these are not the keys of one step from %d to %d: %v", earliest, latest, found)
	}
}

func TestABackupUnderLoadRestoresIntoMoreGroupsThoughLeadersDie(t *testing.T) {
	t.Parallel()
	data := someData(30000)
	from := upStore(t, 2, "--password", "sesame")
	if keys := transfer(t, "restore", importFile(t, data), "--dir", from.Dir); keys != len(data) {
		t.Fatalf("%d keys were imported, of %d", keys, len(data))
	}
	r := &relay{db: from.patientClient(), tag: "{" + from.keyIn(0, "relay") + "}"}
	stop := workers(t, func() { r.advance(t) })
	goOn := func() {
		goal := r.step.Load() + counters
		eventually(t, "the writer went on", func() bool { return r.step.Load() >= goal })
	}
	goOn()
	earliest := r.step.Load()
	file := filepath.Join(t.TempDir(), "backup")
	tapped := from.tap(500_000, goOn, from.killLeader, goOn, goOn)
	keys := transfer(t, "backup", "--dir", tapped, "-o", file)
	stop()
	var ticket int64
	insist(t, r.db, func() (err error) {
		ticket, err = r.db.Do(t.Context(), "ticket", "key:1").Int64()
		return err
	})
	from.verify()

	to := upStore(t, 3)
	var first *exec.Cmd
	started := make(chan struct{})
	first = exec.Command(tool, "restore", file, "--dir", to.tap(600_000, to.killLeader, func() {
		<-started
		_ = first.Process.Kill()
	}))
	must(t, first.Start())
	close(started)
	if err := first.Wait(); first.ProcessState.Exited() {
		t.Fatalf("the restore ended before it was killed: %v", err)
	}
	to.restart()
	db := to.patientClient()
	for group := range to.Groups {
		key := to.keyIn(group, "key:")
		for _, err := range []error{db.Get(t.Context(), key).Err(), db.Set(t.Context(), key, "early", 0).Err()} {
			if err == nil || err == goredis.Nil {
				t.Errorf("group %d serves while the restore is incomplete", group)
			}
		}
	}
	instep(t, 2, "backup", "--dir", to.Dir, "-o", file)
	instep(t, 2, "restore", importFile(t, someData(1)), "--dir", to.Dir)
	restored := transfer(t, "restore", file, "--dir", to.Dir)
	found := to.contents()
	if restored != keys || len(found) != keys {
		t.Errorf("%d keys were backed up, %d restored and %d found", keys, restored, len(found))
	}
	r.takeMoment(t, found, earliest, r.step.Load())
	if !maps.Equal(found, data) {
		t.Errorf("the other keys differ: there are %d, and there were %d", len(found), len(data))
	}
	for _, old := range []int64{0, ticket} {
		eventually(t, "an old ticket was refused", func() bool {
			err := db.Do(t.Context(), "once", "key:1", old, "id", "del", "key:1").Err()
			if err == nil {
				t.Fatalf("ticket %d still works", old)
			}
			return goredis.HasErrorPrefix(err, "ticket too old")
		})
	}
	to.verify()
}

func TestARestoreRefusesDamageAndOtherData(t *testing.T) {
	t.Parallel()
	c := upStore(t, 3, "--layout", "host", "--hosts", "3")
	data := someData(100)
	file := importFile(t, data)
	good, err := os.ReadFile(file)
	must(t, err)
	flipped := bytes.Clone(good)
	flipped[len(good)-100] ^= 1
	for _, bad := range [][]byte{nil, flipped, good[:len(good)-1]} {
		damaged := filepath.Join(t.TempDir(), "damaged")
		must(t, os.WriteFile(damaged, bad, 0o600))
		instep(t, 2, "restore", damaged, "--dir", c.Dir)
	}
	db, ctx := c.patientClient(), t.Context()
	insist(t, db, func() error { return db.Set(ctx, "other", "data", 0).Err() })
	if _, said := instep(t, 2, "restore", file, "--dir", c.Dir); !strings.Contains(said, "other data") {
		t.Errorf("restore said %s", said)
	}
	if found := c.contents(); !maps.Equal(found, map[string]string{"other": "data"}) {
		t.Errorf("the refused restores left %d keys", len(found))
	}

	insist(t, db, func() error { return db.Del(ctx, "other").Err() })
	for range 2 { // the second finds its work done
		if keys := transfer(t, "restore", file, "--dir", c.Dir); keys != len(data) || !maps.Equal(c.contents(), data) {
			t.Errorf("the restore of %d keys is not whole", keys)
		}
	}
	c.checkWithRedisCLI(len(data))
	insist(t, db, func() error { return db.Set(ctx, "empty", "no longer", 0).Err() })
	instep(t, 2, "restore", file, "--dir", c.Dir)

	c.verify()
	instep(t, 3, "backup", "--dir", c.Dir, "-o", file, "--timeout", "1s")
	if kept, _ := os.ReadFile(file); !bytes.Equal(kept, good) {
		t.Error("a backup that failed changed the earlier file")
	}
}

// checkWithRedisCLI has Redis's own program, if it is installed, count the keys from a host's address and from a node's.
func (c *cluster) checkWithRedisCLI(keys int) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		return
	}
	for _, addr := range []string{c.Hosts[0].Client, c.Nodes[1].Client} {
		eventually(c.t, "redis-cli found the cluster in order", func() bool {
			said, err := exec.Command("redis-cli", "--cluster", "check", addr).CombinedOutput()
			return err == nil && strings.Contains(string(said), fmt.Sprintf("[OK] %d keys", keys)) && !strings.Contains(string(said), "[ERR]")
		})
	}
}

func TestThePageOnBackups(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	follow(t, "../docs/backups.md")
}

func TestAnotherDesignIsBackedUpFromItsSecondPort(t *testing.T) {
	t.Parallel()
	notes := up(t, design(t, "testdata/notes"), "--unchecked", "--groups", "2")
	data := map[string]string{}
	for group := range notes.Groups {
		key := notes.keyIn(group, "note")
		data[key] = fmt.Sprint("of group ", group)
		db := goredis.NewClient(&goredis.Options{Addr: notes.Nodes[group].ClientAddr(1), ReadTimeout: patience})
		must(t, errors.Join(db.Do(t.Context(), "note", key, data[key]).Err(), db.Close()))
	}
	file := filepath.Join(t.TempDir(), "backup")
	if out, _ := instep(t, 0, "backup", "--dir", notes.Dir, "-o", file); !bytes.Contains(out, []byte("groups differ in that moment")) {
		t.Errorf("backup said %s", out)
	}
	if _, said := instep(t, 2, "restore", file, "--dir", notes.Dir); !strings.Contains(said, "no restore") {
		t.Errorf("restore said %s", said)
	}
	notes.verify()

	store := upStore(t, 1)
	transfer(t, "restore", file, "--dir", store.Dir)
	if found := store.contents(); !maps.Equal(found, data) {
		t.Errorf("the backup held %v", found)
	}
}

// The keys are all in one group, which grows tenfold and loses its leader while it is scanned.
func TestAScanOutlastsGrowthAndItsLeader(t *testing.T) {
	t.Parallel()
	c := upStore(t, 1, "--layout", "host", "--hosts", "3")
	db, ctx := c.patientClient(), t.Context()
	add := func(prefix string, count int) {
		var pairs []string
		for i := range count {
			pairs = append(pairs, fmt.Sprint("{k}", prefix, i), "value")
		}
		insist(t, db, func() error { return db.MSet(ctx, pairs).Err() })
	}
	add("old", 300)
	seen := map[string]int{}
	for page, cursor := 0, uint64(0); page == 0 || cursor != 0; page++ {
		if page == 4 {
			c.killLeader()
		} else if page < 10 {
			add(fmt.Sprint("new", page, ":"), 300)
		}
		insist(t, db, func() error {
			master, err := db.MasterForKey(ctx, "{k}")
			if err != nil {
				return err
			}
			keys, next, err := master.Scan(ctx, cursor, "{k}old*", 20).Result()
			if err == nil {
				cursor = next
			}
			for _, key := range keys {
				seen[key]++
			}
			return err
		})
	}
	if counts := slices.Collect(maps.Values(seen)); len(counts) != 300 || slices.Max(counts) != 1 {
		t.Errorf("of 300 keys, the scan gave %v", seen)
	}

	once := func(amount int) error { return db.Do(ctx, "once", "n", 0, "id", "incrby", "n", amount).Err() }
	insist(t, db, func() error { return once(1) })
	eventually(t, "the id was refused with another amount", func() bool { return goredis.HasErrorPrefix(once(2), "request id was already used") })
	c.verify()
}

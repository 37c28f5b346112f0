package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/porttest"
)

var recordRelease = flag.Bool("record-release", false, "add this release's cluster folder to testdata/releases")

var checkReleases = flag.Bool("check-releases", false, "bring today's store to the last release's folder without --unchecked")

// judgedRelease is the one from whose store the change to today's passes its check.
const judgedRelease = "0.5.0.tar.gz"

// What each release's folder holds: accounts, and one payment made under ONCE.
const keptAccounts, payment = 200, 25

func account(i int) (key, value string) {
	return fmt.Sprint("account:", i), strings.Repeat(fmt.Sprint(i, "\x00\xff"), i%9)
}

func (c *cluster) redis() *redis.ClusterClient {
	db := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{c.Nodes[0].Client}, MaxRedirects: 50, Password: c.Password})
	c.t.Cleanup(func() { _ = db.Close() })
	return db
}

// pay applies the payment once, however often it is called, and requires the first reply.
func pay(t *testing.T, db *redis.ClusterClient) {
	ticket, err := db.Get(t.Context(), "ticket").Result()
	must(t, err)
	if n, err := db.Do(t.Context(), "once", "balance", ticket, "payment-1", "incrby", "balance", payment).Int(); n != payment {
		t.Fatalf("the payment gave %d, %v", n, err)
	}
}

func tar(t *testing.T, args ...string) {
	if said, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}

// TestRecordThisRelease saves a stopped cluster that has been through a failover, without its binaries, and a backup of it.
func TestRecordThisRelease(t *testing.T) {
	if !*recordRelease {
		t.Skip("it runs with -record-release")
	}
	c := up(t, design(t, "../designs/kv"), "--replicas", "3")
	db := c.redis()
	ticket, err := db.Do(t.Context(), "ticket", "balance").Int()
	must(t, err)
	must(t, db.Set(t.Context(), "ticket", ticket, 0).Err())
	pay(t, db)
	for i := range keptAccounts {
		if i == keptAccounts/2 {
			c.kill(0)
			c.restart()
		}
		key, value := account(i)
		must(t, db.Set(t.Context(), key, value, 0).Err())
	}
	version, _ := instep(t, 0, "--version")
	name := "testdata/releases/" + strings.Fields(string(version))[1]
	instep(t, 0, "backup", "--dir", c.Dir, "-o", name+".backup")
	c.verify()
	tar(t, "-czf", name+".tar.gz", "-C", c.Dir, "--sort=name", "--exclude=./bin/node", "--exclude=./bin/instep", "--exclude=./run", "--exclude=*.folder", "--exclude=./logs", ".")
}

// unpackRelease gives a release's cluster, stopped, and moved to ports that are free.
func unpackRelease(t *testing.T, archive string) *cluster {
	dir := t.TempDir()
	tar(t, "-xzf", archive, "-C", dir, "--no-same-owner")
	for _, binary := range []string{"node", "instep"} {
		if _, err := os.Stat(filepath.Join(dir, "bin", binary)); err == nil {
			t.Errorf("%s holds the binary bin/%s", archive, binary)
		}
	}
	file, err := deploy.Load(dir)
	must(t, err)
	claimWitnessDir(t, file.WitnessDir())
	port := porttest.Reserve(t)
	next := func() string {
		port++
		return net.JoinHostPort("127.0.0.1", strconv.Itoa(port-1))
	}
	for i := range file.Nodes {
		file.Nodes[i].Client = next()
	}
	for i := range file.Hosts {
		file.Hosts[i].Peer, file.Hosts[i].Admin = next(), next()
	}
	must(t, file.Save())
	t.Cleanup(func() { remove(t, dir) })
	return &cluster{file, t}
}

// claimWitnessDir empties a witness folder, and keeps other test processes from it until the test ends.
// Every copy of a release's cluster has the same one, since it is named by the id that the logs hold.
func claimWitnessDir(t *testing.T, dir string) {
	lock, err := os.Create(dir + ".lock")
	must(t, err)
	t.Cleanup(func() { must(t, lock.Close()) })
	must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	must(t, os.RemoveAll(dir))
}

// Each release's recording must pass, and its data must open under its own design and under today's.
func TestReleasesStillOpen(t *testing.T) {
	t.Parallel()
	archives, _ := filepath.Glob("testdata/releases/*.tar.gz")
	if len(archives) == 0 {
		t.Fatal("no release is recorded")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			for _, under := range []string{"its own design", "today's design", "a changed design"} {
				t.Run(under, func(t *testing.T) { openRelease(t, archive, under) })
			}
		})
	}
}

func openRelease(t *testing.T, archive, under string) {
	c := unpackRelease(t, archive)
	if v := c.verify(); v.Restarts == 0 {
		t.Errorf("the recording has no restart: %+v", v)
	}
	source := design(t, filepath.Join(c.Dir, "design"))
	switch under {
	case "today's design":
		source = design(t, "../designs/kv")
	case "a changed design":
		edit(t, filepath.Join(source, "instep.toml"), "DeadBeats = '", "DeadBeats = '1 + ")
	}
	args := []string{"up", source, "--dir", c.Dir}
	if !*checkReleases || under != "today's design" || filepath.Base(archive) != judgedRelease {
		args = append(args, "--unchecked")
	}
	instep(t, 0, args...)
	c.requireWhole(t)
}

func TestReleasesBackupsStillRestore(t *testing.T) {
	t.Parallel()
	backups, _ := filepath.Glob("testdata/releases/*.backup")
	if len(backups) == 0 {
		t.Fatal("no backup is recorded")
	}
	for _, backup := range backups {
		t.Run(filepath.Base(backup), func(t *testing.T) {
			c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--groups", "2", "--unchecked")
			const others = 2 // the balance and its ticket
			if keys := transfer(t, "restore", backup, "--dir", c.Dir); keys != keptAccounts+others {
				t.Errorf("%d keys were restored", keys)
			}
			requireAccounts(t, c.redis())
			c.verify()
		})
	}
}

// requireAccounts reads back what TestRecordThisRelease wrote.
func requireAccounts(t *testing.T, db *redis.ClusterClient) {
	for i := range keptAccounts {
		key, want := account(i)
		if got, err := db.Get(t.Context(), key).Result(); got != want || err != nil {
			t.Fatalf("%s is %q (%v), and not %q", key, got, err, want)
		}
	}
	if n, err := db.Get(t.Context(), "balance").Int(); n != payment {
		t.Errorf("the balance is %d, %v", n, err)
	}
}

// requireWhole requires the accounts, that the payment is remembered, and that no node set a file aside or failed a check.
func (c *cluster) requireWhole(t *testing.T) {
	db := c.redis()
	pay(t, db)
	requireAccounts(t, db)
	instep(t, 0, "down", "--dir", c.Dir)
	if damaged, _ := filepath.Glob(filepath.Join(c.Dir, "host-*", "damaged-*")); len(damaged) > 0 {
		t.Errorf("recovery set aside %v", damaged)
	}
	// The recording is followed from the earlier release's first step, through the conversion.
	var v verdict
	out, _ := instep(t, 0, "verify", "--json", "--dir", c.Dir)
	if must(t, json.Unmarshal(out, &v)); v.Result != "pass" || v.Restarts == 0 {
		t.Errorf("the recording gives %s", out)
	}
}

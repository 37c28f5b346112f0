package money

import (
	"bytes"
	"encoding/json"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	goredis "github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/porttest"
	"instep/internal/selftest/tmpfs"
)

var tool, design string

func TestMain(m *testing.M) {
	flag.Parse()
	logging.Disable()
	check := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	check(tmpfs.Use())
	dir, err := os.MkdirTemp("", "instep-money-")
	check(err)
	check(os.Setenv("INSTEP_KEYS", filepath.Join(dir, "keys")))
	tool, design = filepath.Join(dir, "instep"), filepath.Join(dir, "bank")
	check(os.CopyFS(design, os.DirFS("../../designs/bank")))
	build := exec.Command("go", "build", "-ldflags=-s", "-o", tool, "instep/cmd/instep")
	build.Stderr = os.Stderr
	check(build.Run())
	code := m.Run()
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// instep runs the tool, which must succeed, and reads its result unless that is nil. It gives the standard error.
func instep(t *testing.T, result any, args ...string) (said string, ok bool) {
	t.Helper()
	var out, progress bytes.Buffer
	cmd := exec.Command(tool, append(args, "--json")...)
	cmd.Stdout, cmd.Stderr = &out, &progress
	err := cmd.Run()
	if err == nil && result != nil {
		err = json.Unmarshal(out.Bytes(), result)
	}
	if err != nil {
		t.Errorf("instep %s: %v\n%s%s", strings.Join(args, " "), err, &out, &progress)
	}
	return progress.String(), err == nil
}

type cluster struct {
	*deploy.Cluster
	db *goredis.ClusterClient
}

func up(t *testing.T, flags ...string) cluster {
	t.Helper()
	dir, port := filepath.Join(t.TempDir(), "cluster"), strconv.Itoa(porttest.Reserve(t))
	t.Cleanup(func() {
		if file, err := deploy.Load(dir); err == nil {
			instep(t, nil, "down", "--dir", dir)
			must(t, os.RemoveAll(file.WitnessDir()))
		}
	})
	flags = append(flags, "--layout", "host", "--replicas", strconv.Itoa(*replicas), "--hosts", strconv.Itoa(*hosts))
	if _, ok := instep(t, nil, append([]string{"up", design, "--dir", dir, "--port", port, "--unchecked", "--no-strict-writes"}, flags...)...); !ok {
		t.FailNow()
	}
	file, err := deploy.Load(dir)
	must(t, err)
	var addrs []string
	for _, n := range file.Nodes {
		addrs = append(addrs, n.Client)
	}
	db := goredis.NewClusterClient(&goredis.ClusterOptions{Addrs: addrs, ReadTimeout: attemptTime, DialerRetries: 1})
	t.Cleanup(func() { _ = db.Close() })
	return cluster{file, db}
}

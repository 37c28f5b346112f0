package audit

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

// lastFile returns the last written file of a data folder with the suffix, and its
// contents without the zeros that are set aside for later writes.
func lastFile(t *testing.T, dir, suffix string) (path string, whole, used []byte) {
	paths, err := filepath.Glob(filepath.Join(dir, "[0-9]*"+suffix))
	must(t, err)
	for _, path := range slices.Backward(paths) {
		whole, err = os.ReadFile(path)
		must(t, err)
		if used = bytes.TrimRight(whole, "\x00"); len(used) > 0 {
			return path, whole, used
		}
	}
	t.Fatalf("no %s file in %s", suffix, dir)
	return "", nil, nil
}

func sameLog(t *testing.T, a, b string) bool {
	_, _, x := lastFile(t, a, ".log")
	_, _, y := lastFile(t, b, ".log")
	return bytes.Equal(x, y)
}

// sampleLacking returns up to about 100 short runs of bytes, from the first on, of what a data folder's last segment has and an older copy does not.
func sampleLacking(t *testing.T, current, old string) (samples [][]byte) {
	path, _, used := lastFile(t, current, ".log")
	copied, err := os.ReadFile(filepath.Join(old, filepath.Base(path)))
	if !os.IsNotExist(err) {
		must(t, err)
	}
	same := 0
	for same < min(len(used), len(copied)) && used[same] == copied[same] {
		same++
	}
	if len(copied) == 0 {
		same = max(0, len(used)-16) // The tail never has a segment's header.
	}
	for at := same; at == same || at < len(used); at += max(16, (len(used)-same)/100) {
		samples = append(samples, used[at:min(at+16, len(used))])
	}
	return samples
}

func flip(b []byte, at int) []byte {
	b = slices.Clone(b)
	b[at] ^= 1 << rand.N(8)
	return b
}

// An edited or shortened log is never a pass, whether its host stopped or was killed.
func TestTamperedLogs(t *testing.T) {
	together(t)
	for name, signal := range map[string]syscall.Signal{"stopped": syscall.SIGINT, "killed": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "node", 1)
			l := newLoad(c)
			l.start(20 * time.Millisecond)
			served := l.served(c.nodes, time.Minute)
			time.Sleep(500 * time.Millisecond)
			l.stop()
			if !served {
				t.Fatal("the cluster took no write")
			}
			c.pause(c.all()...) // No write is then half done.
			c.end(signal, c.all()...)
			results := map[string]int{}
			for range pickByLength(1, 10) {
				tamper(c, signal, results)
			}
			if v := c.verify(); v.Result != "pass" {
				t.Errorf("the restored logs do not pass: %s", v.text)
			}
			t.Log("verdicts on tampered files:", results)
		})
	}
}

func tamper(c *cluster, signal syscall.Signal, results map[string]int) {
	t, h := c.t, rand.N(5)
	try := func(name, path string, whole, edited []byte) {
		must(t, os.Remove(path))
		if edited != nil {
			must(t, os.WriteFile(path, edited, 0o600))
		}
		v := c.verify()
		if results[v.Result]++; (v.Result != "fail" || v.code != 1) && (v.Result != "gaps" || v.code != 3) {
			t.Errorf("%s, %s: verify exited with %d: %s", path, name, v.code, v.text)
			must(t, os.WriteFile(filepath.Join(c.dir, "tampered "+name), edited, 0o600))
		}
		must(t, os.WriteFile(path, whole, 0o600))
	}
	path, whole, used := lastFile(t, c.hosts[h].data, ".log")
	_, foreign, _ := lastFile(t, c.hosts[(h+1)%5].data, ".log")
	n := len(used)
	at, tail := rand.N(n-200), 1+rand.N(200)
	for name, edited := range map[string][]byte{
		"a bit flipped":               flip(whole, at),
		"a bit flipped at the start":  flip(whole, rand.N(64)),
		"a bit flipped at the end":    flip(whole, n-tail),
		"cut":                         whole[:at],
		"cut by one byte":             whole[:n-1],
		"emptied":                     {},
		"deleted":                     nil,
		"its end zeroed":              slices.Concat(whole[:n-tail], make([]byte, tail), whole[n:]),
		"its second half zeroed":      slices.Concat(whole[:n/2], make([]byte, len(whole)-n/2)),
		"bytes taken from the middle": slices.Concat(whole[:at], whole[at+tail:]),
		"bytes repeated":              slices.Concat(whole[:at+tail], whole[at:]),
		"another host's":              foreign,
	} {
		try(name, path, whole, edited)
	}
	if signal != syscall.SIGKILL { // A clean stop has just written a checkpoint.
		path, whole, _ = lastFile(t, c.hosts[h].data, ".checkpoint")
		try("a bit flipped in a checkpoint", path, whole, flip(whole, rand.N(len(whole))))
	}
}

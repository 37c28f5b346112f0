package audit

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// rot flips a bit of a file in place. Its result puts the bit back, if the file is still there.
func rot(t *testing.T, path string, at int) (undo func()) {
	before, err := os.ReadFile(path)
	must(t, err)
	after := flip(before, at)
	put := func(contents []byte) {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
		must(t, err)
		_, err = f.WriteAt(contents[at:at+1], int64(at))
		must(t, err)
		must(t, f.Close())
	}
	put(after)
	return func() {
		if contents, _ := os.ReadFile(path); bytes.HasPrefix(contents, after[:at+1]) {
			put(before)
		}
	}
}

// rotAnywhere is rot at a random byte.
func rotAnywhere(t *testing.T, path string) (undo func()) {
	info, err := os.Stat(path)
	must(t, err)
	return rot(t, path, rand.N(int(info.Size())))
}

// checkpoints lists a host's checkpoints for each node that has any, the oldest first.
func (c *cluster) checkpoints(h int) (byNode [][]string) {
	paths, err := filepath.Glob(filepath.Join(c.hosts[h].data, "[0-9]*.checkpoint"))
	must(c.t, err)
	for i, path := range paths {
		if i == 0 || filepath.Base(path)[:4] != filepath.Base(paths[i-1])[:4] {
			byNode = append(byNode, nil)
		}
		byNode[len(byNode)-1] = append(byNode[len(byNode)-1], path)
	}
	return byNode
}

func (c *cluster) newestCheckpoints(hosts ...int) (newest []string) {
	for _, h := range hosts {
		for _, paths := range c.checkpoints(h) {
			newest = append(newest, paths[len(paths)-1])
		}
	}
	return newest
}

var bootLine = regexp.MustCompile(`msg=booted .*nodes=(\d+) state=(\w+)`)

// boots counts the nodes that have booted in each state, by a host's messages.
func (c *cluster) boots(h int) map[string]int {
	text, err := os.ReadFile(filepath.Join(c.dir, "logs", fmt.Sprintf("host-%d.log", h)))
	must(c.t, err)
	count := map[string]int{}
	for _, line := range bootLine.FindAllStringSubmatch(string(text), -1) {
		nodes, _ := strconv.Atoi(line[1])
		count[line[2]] += nodes
	}
	return count
}

// mustBootIntact starts all hosts, and requires that at most spare(host) of each one's nodes are not intact.
func (r *trial) mustBootIntact(spare func(h int) int) {
	var before []int
	for h := range r.hosts {
		before = append(before, r.boots(h)["intact"])
	}
	r.mend(r.name)
	for h := range r.hosts {
		if got, want := r.boots(h)["intact"]-before[h], len(r.nodesOn(h))-spare(h); got < want {
			r.t.Errorf("%s: %d nodes of host %d booted intact, and not %d", r.name, got, h, want)
		}
	}
}

// A bit flips in every checkpoint of two nodes of each group, and the start of the log is gone. That costs only those nodes.
func TestRottenCheckpoints(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		// No checker runs here, and hosts that waited for one would keep sixteen times as much log.
		r := newTrial(recipe{layout: layout, groups: 3, options: []string{"--retain", "4", "--no-check"}, direct: true}.create(t))
		var undo []func()
		damage := fault{"the checkpoints of two nodes of each group rot", func(r *trial) {
			r.eventually(func() string {
				if first, _ := filepath.Glob(filepath.Join(r.dir, "host-*", "00000001.log")); len(first) > 0 {
					r.startTraffic(0, "--threads 2 --preload --keys 500 --value-size 2000").traffic(t)
					return fmt.Sprint(first, " are not deleted")
				}
				return ""
			})
			r.end(pick(syscall.SIGINT, syscall.SIGKILL), r.all()...)
			hit, offset := map[int]int{}, rand.N(5)
			for i := range 2 * r.groups {
				members := r.members(i / 2)
				slices.SortFunc(members, func(a, b node) int { return a.Host - b.Host })
				n := members[(offset+i)%5]
				hit[n.Host]++
				for _, path := range r.checkpoints(n.Host)[slices.Index(r.nodesOn(n.Host), n.ID)] {
					undo = append(undo, rotAnywhere(t, path))
				}
			}
			r.mustBootIntact(func(h int) int { return hit[h] })
		}}
		r.inflictAll([]fault{damage, kills[1]}, pickByLength(1, 5))
		r.conclude()
		r.end(syscall.SIGINT, r.all()...)
		for _, f := range undo {
			f()
		}
		r.mustVerify(r.showsLoss)
	})
}

// metric returns a value from a host's /metrics, or -1.
func (c *cluster) metric(h int, name string) float64 {
	client := http.Client{Timeout: patient, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: c.access.tls}}
	scheme := "http"
	if c.access.tls != nil {
		scheme = "https"
	}
	response, err := client.Get(scheme + "://audit:" + c.access.password + "@" + c.nodes[c.nodesOn(h)[0]].Admin + "/metrics")
	if err != nil {
		return -1
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	line := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`).FindSubmatch(text)
	if line == nil {
		return -1
	}
	value, _ := strconv.ParseFloat(string(line[1]), 64)
	return value
}

// Rot under all five running hosts is found and mended, so that a kill of all five then costs nothing.
// Rot in the middle of two stopped hosts' logs costs no write either.
func TestRotUnderLoad(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(recipe{layout: layout, groups: pickByLength(2, 1)}.create(t))
		var undo []func()
		// rotLogs flips a bit of a value that the hosts have logged, and that many later blocks follow.
		rotLogs := func(hosts []int, meanwhile func()) {
			mark := r.mark()
			paths, offsets := map[int]string{}, map[int]int{}
			r.eventually(func() string {
				for _, h := range hosts {
					path, _, used := lastFile(t, r.hosts[h].data, ".log")
					if at := bytes.LastIndex(used, mark); at >= 0 {
						paths[h], offsets[h] = path, at
					} else if paths[h] == "" {
						mark = r.mark()
						return fmt.Sprintf("host %d logs no value in the clear", h)
					}
				}
				return ""
			})
			r.insist(0, patient, []string{"SET", r.load.receipt(0)[1], string(bytes.Repeat([]byte("p"), 20_000))})
			time.Sleep(time.Second)
			meanwhile()
			for h, path := range paths {
				undo = append(undo, rot(t, path, offsets[h]))
			}
		}
		// live takes damage that returns the checkpoints which the scrub must replace.
		live := func(damage func() []string) func(*trial) {
			return func(r *trial) {
				r.end(syscall.SIGINT, r.all()...) // Every node now has a checkpoint, and the next is far off.
				r.mend("a stop")
				r.awaitScrub(damage())
				r.kill(r.all()...)
				r.mustBootIntact(func(int) int { return 0 })
			}
		}
		r.inflictAll([]fault{
			{"a checkpoint rots under each running host", live(func() (rotten []string) {
				for _, h := range r.h {
					path := pick(r.newestCheckpoints(h)...)
					rotten = append(rotten, path)
					undo = append(undo, rotAnywhere(t, path))
				}
				return rotten
			})},
			{"the log rots under each running host", live(func() (outdated []string) {
				rotLogs(r.h, func() { outdated = r.newestCheckpoints(r.h...) })
				return outdated
			})},
			{"the logs of two stopped hosts rot", func(r *trial) { rotLogs(r.h[:2], func() { r.kill(r.h...) }) }},
		}, pickByLength(1, 3))
		r.conclude()
		r.end(syscall.SIGINT, r.all()...)
		for _, f := range undo {
			f()
		}
		r.mustVerify(r.showsLoss)
	})
}

// awaitScrub waits until each host has counted a rotten file, and has newer checkpoints than these.
func (r *trial) awaitScrub(newest []string) {
	took := r.eventually(func() string {
		for _, h := range r.h {
			if r.metric(h, "instep_rotten_files_total") < 1 {
				return fmt.Sprintf("%s: host %d has found no rot", r.name, h)
			}
			for _, last := range r.newestCheckpoints(h) {
				if slices.Contains(newest, last) {
					return fmt.Sprintf("%s: %s is still its node's newest checkpoint", r.name, last)
				}
			}
		}
		return ""
	})
	r.t.Logf("%s: mended after %v", r.name, took.Round(time.Millisecond))
}

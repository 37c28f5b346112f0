package audit

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
)

const design = "../designs/kv"

// node is a line of `instep status`.
type node struct {
	ID, Group, Host int
	Pid, Lag        int
	Role, Addr      string
	Machine         string
	Admin, Problem  string
	Serving, Unsure bool
	DataDir         string `json:"data_dir"`
	HostAddr        string `json:"host_addr"`
	Vars            struct{ Term int }

	access *access
}

// host is a process that the audit starts itself, with routes through its network.
type host struct {
	folder string // its copy of the cluster's folder
	data   string
	routes []string
	wrap   []string      // a command that starts it, such as `env`
	cmd    *exec.Cmd     // nil while it is down
	exited chan struct{} // closed when cmd has ended
	paused time.Duration // since when, or 0
}

type cluster struct {
	t          *testing.T
	tool       string // the instep that commands use
	dir        string
	witnesses  string
	groups     int
	access     access
	nodes      []node
	moved      atomic.Pointer[[]node] // the nodes at their latest addresses, while a resize moves them
	hosts      []*host
	slots      [16384]int // each slot's group
	net        network
	stopped    []span
	memoryMiB  int  // each host's budget, if the test checks it
	supervised bool // each host's process is its machine's `run`, which also starts a checker
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recipe is how a cluster is made.
type recipe struct {
	tool, design string // today's, if empty
	layout       string
	groups       int
	options      []string // for `up`
	memoryMiB    int      // each host's budget, which its resident size must never pass
	direct       bool     // no relays: they would be the bottleneck of a heavy load
	password     string   // with one, clients and peers use TLS too
}

// newCluster creates the store with `up`, and starts it again with routes that can be cut.
func newCluster(t *testing.T, layout string, groups int) *cluster {
	return recipe{layout: layout, groups: groups}.create(t)
}

// empty returns a cluster that has only a folder.
func (r recipe) empty(t *testing.T) *cluster {
	dir, err := os.MkdirTemp("", "audit-")
	must(t, err)
	c := &cluster{t: t, tool: cmp.Or(r.tool, binary), dir: dir, groups: r.groups, net: network{cut: map[[2]int]bool{}, conns: map[net.Conn][2]int{}}}
	c.access.password = r.password
	t.Cleanup(c.remove)
	return c
}

// ports is how many the cluster can need: one for each node, and three for each host.
func (r recipe) ports() int {
	if r.layout == "node" {
		return 20 * r.groups
	}
	return 5*r.groups + 3*max(5, r.groups)
}

func (r recipe) create(t *testing.T) *cluster {
	port := freePorts(t, r.ports())
	c := r.empty(t)
	if c.memoryMiB = r.memoryMiB; r.memoryMiB > 0 {
		r.options = append(slices.Clone(r.options), "--memory", strconv.Itoa(r.memoryMiB))
	}
	if r.password != "" {
		r.options = append(slices.Clone(r.options), "--password", r.password, "--tls", "clients,peers")
	}
	out, err := c.instep(append([]string{"up", cmp.Or(r.design, design), "--unchecked", "--layout", r.layout,
		"--groups", strconv.Itoa(r.groups), "--port", strconv.Itoa(port)}, r.options...)...)
	if err == nil {
		c.nodes = c.status()
	}
	_, downErr := c.instep("down")
	if err != nil || downErr != nil {
		t.Fatalf("up: %v, down: %v: %s", err, downErr, out)
	}
	c.adopt(r.direct)
	c.mend("the start")
	c.readSlots()
	return c
}

// adopt learns the hosts and the certificate authority from the cluster's folder.
func (c *cluster) adopt(direct bool) {
	t, dir := c.t, c.dir
	c.readAuthority()
	var file struct {
		ID   string
		Host []struct{ Peer, Data string }
	}
	text, err := os.ReadFile(filepath.Join(dir, "cluster.toml"))
	must(t, err)
	must(t, toml.Unmarshal(text, &file))
	c.witnesses = fmt.Sprintf("/dev/shm/instep-%d-%s", os.Getuid(), file.ID)
	for from, entry := range file.Host {
		h := &host{folder: dir, data: filepath.Join(dir, entry.Data)}
		for to := from + 1; to < len(file.Host) && !direct; to++ { // The lower id dials.
			l, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			t.Cleanup(func() { _ = l.Close() })
			go c.net.relay(l, from, to, file.Host[to].Peer)
			h.routes = append(h.routes, "--route", fmt.Sprintf("%d=%s", to, l.Addr()))
		}
		c.hosts = append(c.hosts, h)
	}
}

// readAuthority has clients trust what ca.pem now holds, if the cluster has one.
func (c *cluster) readAuthority() {
	if pem, err := os.ReadFile(filepath.Join(c.dir, "ca.pem")); err == nil {
		c.access.tls = &tls.Config{RootCAs: x509.NewCertPool()}
		c.access.tls.RootCAs.AppendCertsFromPEM(pem)
	}
}

func (c *cluster) remove() {
	c.net.heal()
	c.kill(c.all()...)
	_ = os.RemoveAll(c.witnesses)
	if c.t.Failed() {
		c.t.Log("the cluster's folder is kept:", c.dir)
		return
	}
	must(c.t, os.RemoveAll(c.dir))
}

// instep runs a command on the cluster, and returns its JSON.
func (c *cluster) instep(args ...string) ([]byte, error) {
	return exec.Command(c.tool, append(args, "--json", "--dir", c.dir)...).Output()
}

func (c *cluster) status() []node {
	out, err := c.instep("status") // Its exit code says whether all groups serve.
	var s struct{ Nodes []node }
	if json.Unmarshal(out, &s) != nil || len(s.Nodes) == 0 {
		c.t.Fatalf("status: %v: %s", err, out)
	}
	for i := range s.Nodes {
		s.Nodes[i].access = &c.access
	}
	return s.Nodes
}

func (c *cluster) readSlots() {
	conn, err := dialLive(c.nodes[0])
	must(c.t, err)
	defer conn.close()
	// Each range is two slots, and then a host, a port and an id for each node.
	for r := range slices.Chunk(elements(conn.pipeline(0, time.Minute, []string{"CLUSTER", "SLOTS"})[0].reply), 2+3*len(c.members(0))) {
		var first, last int
		_, err := fmt.Sscanf(r[0]+r[1], ":%d:%d", &first, &last)
		must(c.t, err)
		leader, ok := c.nodeAt(r[2][1:] + r[3])
		if !ok {
			c.t.Fatalf("CLUSTER SLOTS names an unknown node: %v", r)
		}
		for slot := first; slot <= last; slot++ {
			c.slots[slot] = leader.Group
		}
	}
}

func (c *cluster) nodeAt(addr string) (node, bool) {
	i := slices.IndexFunc(c.nodes, func(n node) bool { return n.Addr == addr })
	return c.nodes[max(i, 0)], i >= 0
}

func (c *cluster) members(group int) []node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n node) bool { return n.Group != group })
}

func (c *cluster) all() (hosts []int) {
	for i := range c.hosts {
		hosts = append(hosts, i)
	}
	return hosts
}

func (c *cluster) nodesOn(hosts ...int) (ids []int) {
	for _, n := range c.nodes {
		if slices.Contains(hosts, n.Host) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// start starts those of the hosts that are down.
func (c *cluster) start(hosts ...int) {
	for _, i := range hosts {
		h := c.hosts[i]
		if h.cmd != nil {
			continue
		}
		log, err := os.OpenFile(filepath.Join(c.dir, "logs", fmt.Sprintf("host-%d.log", i)), os.O_APPEND|os.O_WRONLY|os.O_CREATE, 0o600)
		must(c.t, err)
		words := slices.Concat(h.wrap, []string{filepath.Join(h.folder, "bin", "node"), "host", "--dir", h.folder, "--id", strconv.Itoa(i)}, h.routes)
		orphaned := syscall.SIGKILL
		if c.supervised {
			words = onMachine(i, filepath.Join(h.folder, "bin", "node"), "run", "--dir", h.folder, "--machine", fmt.Sprint("m", i))
			orphaned = syscall.SIGTERM // A kill would leave its host running.
		}
		cmd := exec.Command(words[0], words[1:]...)
		cmd.Stdout = log
		cmd.Stderr = log
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: orphaned}
		must(c.t, cmd.Start())
		must(c.t, log.Close())
		exited := make(chan struct{})
		h.cmd, h.exited = cmd, exited
		go func() {
			_ = cmd.Wait()
			close(exited)
		}()
	}
}

// reap reports each host that has ended without being told to.
func (c *cluster) reap() {
	for i, h := range c.hosts {
		select {
		case <-h.exited:
			c.t.Errorf("host %d ended by itself, before %.3f: %v", i, now().Seconds(), h.cmd.ProcessState)
			h.cmd, h.exited = nil, nil
		default:
		}
	}
}

// end signals the hosts, and waits until they are gone.
func (c *cluster) end(signal syscall.Signal, hosts ...int) { c.signal(signal, hosts...)() }

// signal signals the hosts. Its result waits until they are gone.
func (c *cluster) signal(signal syscall.Signal, hosts ...int) (wait func()) {
	c.reap()
	c.checkPeakMemory(hosts...)
	if c.supervised && signal == syscall.SIGKILL {
		c.killMachines(hosts)
	}
	for _, i := range hosts {
		if h := c.hosts[i]; h.cmd != nil {
			_ = h.cmd.Process.Signal(signal)
		}
	}
	return func() { c.await(signal, hosts) }
}

func (c *cluster) await(signal syscall.Signal, hosts []int) {
	for _, i := range hosts {
		if h := c.hosts[i]; h.cmd != nil {
			c.resume(i)
			select {
			case <-h.exited:
			case <-time.After(time.Minute):
				c.t.Fatalf("host %d is still there a minute after the signal %q", i, signal)
			}
			h.cmd, h.exited = nil, nil
		}
	}
}

// mustEnd waits for a host that ought to stop by itself, and returns its exit code.
func (c *cluster) mustEnd(i int, why string) int {
	h := c.hosts[i]
	select {
	case <-h.exited:
	case <-time.After(time.Minute):
		c.t.Fatalf("host %d is still there a minute after %s", i, why)
	}
	code := h.cmd.ProcessState.ExitCode()
	h.cmd, h.exited = nil, nil
	return code
}

func (c *cluster) kill(hosts ...int) { c.end(syscall.SIGKILL, hosts...) }

// pause returns when every thread of the hosts has stopped.
func (c *cluster) pause(hosts ...int) {
	for _, i := range hosts {
		h := c.hosts[i]
		if h.cmd == nil || h.paused != 0 {
			continue
		}
		h.paused = now()
		must(c.t, h.cmd.Process.Signal(syscall.SIGSTOP))
		running := func(path string) bool {
			stat, err := os.ReadFile(path)
			return err == nil && !strings.Contains(string(stat), ") T ")
		}
		for {
			threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", h.cmd.Process.Pid))
			must(c.t, err)
			if !slices.ContainsFunc(threads, running) {
				break
			}
			time.Sleep(time.Millisecond)
		}
	}
}

func (c *cluster) resume(hosts ...int) {
	for _, i := range hosts {
		if h := c.hosts[i]; h.paused != 0 {
			_ = h.cmd.Process.Signal(syscall.SIGCONT)
			c.stopped = append(c.stopped, span{from: h.paused, to: now(), nodes: c.nodesOn(i)})
			h.paused = 0
		}
	}
}

// forget deletes the hosts' witnesses, as a reboot does.
func (c *cluster) forget(hosts ...int) {
	for _, i := range hosts {
		files, err := filepath.Glob(fmt.Sprintf("%s/host-%d.*", c.witnesses, i))
		must(c.t, err)
		for _, file := range files {
			must(c.t, os.Remove(file))
		}
	}
}

// mend ends every fault, and waits until each group serves and each node is sure.
func (c *cluster) mend(after string) []node {
	c.net.heal()
	c.resume(c.all()...)
	c.start(c.all()...)
	return c.awaitWhole(after)
}

func (c *cluster) awaitWhole(after string) []node {
	for deadline := now() + time.Minute; ; time.Sleep(100 * time.Millisecond) {
		nodes, leaders, well := c.status(), 0, true
		for _, n := range nodes {
			well = well && !n.Unsure && (n.Role == "leader" && n.Serving || n.Role == "follower")
			if n.Role == "leader" {
				leaders++
			}
		}
		if well && leaders == c.groups {
			return nodes
		}
		if c.reap(); now() > deadline {
			out, _ := c.instep("status")
			c.t.Fatalf("the cluster is not whole a minute after %s: %s", after, out)
		}
	}
}

// job is a command that runs beside the test.
type job struct {
	patience time.Duration // after which it counts as hung, if that is not five minutes

	cmd  *exec.Cmd
	out  bytes.Buffer
	done chan struct{}
}

func (c *cluster) launch(args ...string) *job {
	return startJob(c.t, exec.CommandContext(c.t.Context(), c.tool, append(args, "--json", "--dir", c.dir)...))
}

func startJob(t *testing.T, cmd *exec.Cmd) *job {
	j := &job{cmd: cmd, done: make(chan struct{})}
	j.cmd.Stdout, j.cmd.SysProcAttr = &j.out, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, j.cmd.Start())
	go func() {
		_ = j.cmd.Wait()
		close(j.done)
	}()
	return j
}

func (j *job) running() bool {
	select {
	case <-j.done:
		return false
	default:
		return true
	}
}

// wait decodes the job's JSON into result, and returns its exit code.
func (j *job) wait(t *testing.T, result any) int {
	patience := cmp.Or(j.patience, 5*time.Minute)
	select {
	case <-j.done:
	case <-time.After(patience):
		t.Fatalf("%v has not ended after %v", j.cmd.Args, patience)
	}
	code := j.cmd.ProcessState.ExitCode()
	if err := json.Unmarshal(j.out.Bytes(), result); err != nil {
		t.Errorf("%v exited with %d and printed no JSON: %s", j.cmd.Args, code, &j.out)
	}
	return code
}

// verdict is the output of `instep verify`.
type verdict struct {
	Result string
	Events int
	Gaps   []struct {
		Node   int
		Reason string
		Lost   bool
	}
	LostTails []struct{ Node int } `json:"lost_tails"`
	code      int
	text      string
}

func (c *cluster) startVerify(args ...string) *job {
	return c.launch(append([]string{"verify", "--workers", "6"}, args...)...)
}

func (j *job) verdict(t *testing.T) (v verdict) {
	v.code = j.wait(t, &v)
	v.text = fmt.Sprintf("%.3000s", &j.out)
	return v
}

func (c *cluster) verify(args ...string) verdict { return c.startVerify(args...).verdict(c.t) }

// onlyGaps says whether the verdict is a pass with no lost tail, or has only gaps whose reasons contain one of the phrases.
func (v verdict) onlyGaps(phrases ...string) bool {
	if len(v.LostTails) > 0 {
		return false
	}
	for _, gap := range v.Gaps {
		if gap.Lost || !slices.ContainsFunc(phrases, func(p string) bool { return strings.Contains(gap.Reason, p) }) {
			return false
		}
	}
	return v.Result == "pass" && v.code == 0 || v.Result == "gaps" && v.code == 3 && len(v.Gaps) > 0
}

// traffic is the output of `instep load`.
type traffic struct {
	Ops, Wrong, Errors, Unanswered, Unknown, Redirects int
	Examples                                           []any
}

func (c *cluster) startTraffic(d time.Duration, options string) *job {
	return c.launch(append([]string{"load", "--warm", "0s", "--duration", d.String()}, strings.Fields(options)...)...)
}

// traffic requires that the load got answers, and no wrong one. How soon they come is timing,
// so a short run offers the load again, for up to a minute, if its few seconds passed without any.
func (j *job) traffic(t *testing.T) traffic {
	var r traffic
	code := j.wait(t, &r)
	for deadline := now() + time.Minute; *long == 0 && code == 3 && r.Ops == 0 && r.Wrong == 0 && now() < deadline; {
		t.Logf("%v got no answer: %+v", j.cmd.Args, r)
		j = startJob(t, exec.CommandContext(t.Context(), j.cmd.Path, j.cmd.Args[1:]...))
		code = j.wait(t, &r)
	}
	if r.Wrong > 0 || r.Ops == 0 || code != 0 && code != 3 {
		t.Errorf("%v exited with %d: %+v", j.cmd.Args, code, r)
	}
	return r
}

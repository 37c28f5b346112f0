// Package resize_test joins, grows and shrinks clusters whose machines are folders with loopback addresses.
package resize_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/cluster"
	"instep/internal/selftest/porttest"
	"instep/internal/selftest/tmpfs"
)

var tool string

func TestMain(m *testing.M) {
	if err := tmpfs.Use(); err != nil {
		log.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "instep-resize-")
	if err = errors.Join(err, os.Setenv(deploy.KeysVariable, filepath.Join(dir, "keys"))); err != nil {
		log.Fatal(err)
	}
	tool = filepath.Join(dir, "instep")
	if said, err := exec.Command("go", "build", "-ldflags=-s", "-o", tool, "instep/cmd/instep").CombinedOutput(); err != nil {
		log.Fatalf("%v\n%s", err, said)
	}
	code := m.Run()
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

// fleet is a cluster. Machine mN has the folder of that name and the address 127.0.0.N, and the operator has the folder "tool".
type fleet struct {
	*testing.T
	root string
}

func (f *fleet) must(errs ...error) {
	f.Helper()
	if err := errors.Join(errs...); err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) dir(name string) string { return filepath.Join(f.root, name) }

func addressOf(name string) string { return "127.0.0." + name[1:] }

// open reads a folder's cluster file as it is now.
func (f *fleet) open(name string) *cluster.Folder {
	f.Helper()
	folder, err := cluster.Open(f.dir(name))
	f.must(err)
	return folder
}

// process is a program that a test has started.
type process struct {
	*exec.Cmd
	fleet     *fleet
	out, said bytes.Buffer
	exited    chan struct{}
}

func (f *fleet) spawn(program string, args ...string) *process {
	p := &process{Cmd: exec.Command(program, args...), fleet: f, exited: make(chan struct{})}
	p.Stdout, p.Stderr = &p.out, &p.said
	f.must(p.Start())
	go func() {
		_ = p.Wait() // the exit code says it all
		close(p.exited)
	}()
	f.Cleanup(func() {
		if p.kill(); strings.Contains(p.said.String(), "panic: ") {
			f.Errorf("%v: %s", args, &p.said)
		}
	})
	return p
}

func (p *process) kill() {
	_ = p.Process.Kill() // it may have ended
	<-p.exited
}

func (p *process) hasEnded() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// ends requires an exit code, and gives all that the process has printed, standard output first.
func (p *process) ends(code int) string {
	p.fleet.Helper()
	if <-p.exited; p.ProcessState.ExitCode() != code {
		p.fleet.Fatalf("%v: %v, and not exit code %d\n%s%s", p.Args[1:], p.ProcessState, code, &p.out, &p.said)
	}
	return p.out.String() + p.said.String()
}

// gives requires success, and decodes the result.
func gives[Result any](p *process) (result Result) {
	p.fleet.Helper()
	p.ends(0)
	p.fleet.must(json.Unmarshal(p.out.Bytes(), &result))
	return result
}

// instep starts a command in the operator's folder.
func (f *fleet) instep(args ...string) *process {
	return f.spawn(tool, append(args, "--dir", f.dir("tool"))...)
}

func (f *fleet) eventually(what string, holds func() bool) {
	f.Helper()
	for end := time.Now().Add(3 * time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			f.Fatal("it never came about that " + what)
		}
	}
}

// loneGroup is a plan for one group of three, which nobody checks or repairs unasked.
const loneGroup = "groups = 1\nreplicas = 3\nno_check = true\nno_copy = true\nrepair_after = '0s'"

// found starts a bundled design on so many machines. plan has the first lines of their file.
func found(t *testing.T, design string, machines int, plan string) *fleet {
	f := &fleet{t, t.TempDir()}
	plan += fmt.Sprintf("\nstrict_writes = false\nport = %d\n", porttest.Reserve(t))
	for m := 1; m <= machines; m++ {
		plan += fmt.Sprintf("[[machine]]\nname = 'm%d'\naddress = '127.0.0.%[1]d'\n", m)
	}
	f.must(os.WriteFile(f.dir("plan.toml"), []byte(plan), 0o600))
	f.instep("plan", "../../designs/"+design, f.dir("plan.toml"), "--unchecked").ends(0)
	t.Cleanup(f.remove)
	for _, name := range f.open("tool").Machines() {
		f.spawn("cp", "-al", f.dir("tool"), f.dir(name)).ends(0)
		f.must(os.Remove(filepath.Join(f.dir(name), "run", "tool"))) // or all would share the lock
		f.start(name, "--found")
	}
	f.awaitWhole()
	return f
}

func (f *fleet) remove() {
	names, _ := filepath.Glob(f.dir("m*/cluster.toml"))
	for _, name := range names {
		f.cutPower(filepath.Base(filepath.Dir(name)))
	}
	logs, _ := filepath.Glob(f.dir("m*/logs/*.log"))
	for _, name := range logs {
		text, _ := os.ReadFile(name)
		if _, trace, hasPanicked := bytes.Cut(text, []byte("panic: ")); hasPanicked {
			f.Errorf("%s: %.1500s", name, trace)
		} else if f.Failed() {
			f.Logf("the end of %s:\n%s", name, text[max(len(text)-1500, 0):])
		}
	}
	f.must(os.RemoveAll(f.open("tool").WitnessDir()))
}

func (f *fleet) start(name string, flags ...string) *process {
	return f.spawn(f.open(name).Binary(), append([]string{"run", "--dir", f.dir(name), "--machine", name}, flags...)...)
}

func (f *fleet) joinWith(i cluster.Invitation, name string, flags ...string) *process {
	return f.spawn(tool, append([]string{"join", i.Address, "--token", i.Token, "--dir", f.dir(name), "--machine", name, "--address", addressOf(name)}, flags...)...)
}

// join adds some spares, all at once.
func (f *fleet) join(names ...string) {
	invitation := gives[cluster.Invitation](f.instep("token", "--json"))
	var joins []*process
	for _, name := range names {
		joins = append(joins, f.joinWith(invitation, name))
	}
	for i, name := range names {
		f.eventually(name+" is a spare", func() bool {
			select {
			case <-joins[i].exited:
				f.Fatal(joins[i].said.String())
			default:
			}
			return f.stateOf(name) == cluster.MachineSpare
		})
	}
}

func (f *fleet) status() (s cluster.Status) {
	p := f.instep("status", "--json")
	<-p.exited
	f.must(json.Unmarshal(p.out.Bytes(), &s))
	return s
}

func (f *fleet) stateOf(name string) string {
	for _, m := range f.status().Machines {
		if m.Name == name {
			return m.State
		}
	}
	return "unknown"
}

func (f *fleet) awaitWhole() {
	f.eventually("all nodes serve", func() bool {
		s := f.status()
		return s.Serving == s.Groups && !slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return n.Design == "" || n.Unsure })
	})
}

// signal signals the holder of a lock in a machine's folder, if there is one.
func (f *fleet) signal(name, lock string, signal syscall.Signal) (isHeld bool) {
	pid, isHeld := machine.Holder(f.dir(name), lock)
	if pid > 0 {
		_ = syscall.Kill(pid, signal) // it may have ended
	}
	return isHeld
}

// cutPower kills a machine's processes, and takes what they keep in memory.
func (f *fleet) cutPower(name string) {
	f.eventually(name+" is off", func() bool { return !f.signal(name, machine.SupervisorLock(name), syscall.SIGKILL) })
	// A process that has only just been started has no lock yet, but works in the folder.
	f.eventually(name+"'s processes have ended", func() (haveEnded bool) {
		haveEnded = true
		links, _ := filepath.Glob("/proc/[0-9]*/cwd")
		for _, link := range links {
			var pid int
			if dir, _ := os.Readlink(link); dir == f.dir(name) {
				_, err := fmt.Sscanf(link, "/proc/%d/cwd", &pid)
				f.must(err)
				_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended
				haveEnded = false
			}
		}
		return haveEnded
	})
	folder := f.open(name)
	for _, host := range folder.HostsOf(name) {
		files, _ := filepath.Glob(folder.Witness(host) + "*")
		for _, file := range files {
			f.must(os.Remove(file))
		}
	}
}

// boots gives the states in which a host has booted.
func (f *fleet) boots(name string, host int) (states []string) {
	text, _ := os.ReadFile(filepath.Join(f.dir(name), "logs", machine.HostLock(host)+".log"))
	for line := range strings.Lines(string(text)) {
		if _, state, _ := strings.Cut(line, " state="); strings.Contains(line, "msg=booted") {
			states = append(states, strings.TrimSpace(state))
		}
	}
	return states
}

func (f *fleet) requireSaid(said, text string) {
	f.Helper()
	if !strings.Contains(said, text) {
		f.Fatalf("%q is not in: %s", text, said)
	}
}

// beside runs a command again and again, each time with success, until work has ended.
func (f *fleet) beside(work *process, args ...string) {
	f.Helper()
	for {
		f.instep(args...).ends(0)
		select {
		case <-work.exited:
			return
		default:
		}
	}
}

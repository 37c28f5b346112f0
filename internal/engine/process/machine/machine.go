// Package machine starts, finds and stops the processes of a cluster folder on
// this machine. A process holds a lock on a file in run/ for as long as it
// lives, and the kernel says who holds it, so no stale pid is ever signalled.
package machine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/deploy"
)

// Machine is a cluster folder on this machine.
type Machine struct {
	*deploy.Cluster
}

// Open reads the cluster file in dir.
func Open(dir string) (Machine, error) {
	c, err := deploy.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no cluster: it has no %s", dir, deploy.FileName)
	}
	return Machine{c}, err
}

// Enter is Open for a process that stays with the cluster: a supervisor, a host or a checker. The process becomes
// the cluster's user, and outlives a hangup or a closed output. It has no settings that a signal could reload.
func Enter(dir string) (Machine, error) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	dir, err := deploy.Absolute(dir) // that user may be unable to enter the current folder
	if err == nil {
		err = deploy.BecomeUser(dir)
	}
	if err != nil {
		return Machine{}, err
	}
	return Open(dir)
}

// Binary is the compiled design.
func (m Machine) Binary() string { return filepath.Join(m.Dir, "bin", "node") }

// LogFile is where a host's messages go.
func (m Machine) LogFile(host int) string { return m.logFile(HostLock(host)) }

func (m Machine) logFile(lock string) string { return filepath.Join(m.Dir, "logs", lock+".log") }

// HostLock is the name of the lock that a running host holds.
func HostLock(host int) string { return "host-" + strconv.Itoa(host) }

// Pid is a host's process id, or 0 if it is not running here or cannot be seen from this PID namespace.
func (m Machine) Pid(host int) int {
	pid, _ := Holder(m.Dir, HostLock(host))
	return pid
}

// Running reports whether a host runs on this machine, in any PID namespace.
func (m Machine) Running(host int) bool {
	_, held := Holder(m.Dir, HostLock(host))
	return held
}

// PrepareWitnesses makes the witnesses' folder. It is in a place that all users share, so it must be ours alone.
func (m Machine) PrepareWitnesses() error {
	err := os.Mkdir(m.WitnessDir(), 0o700)
	if err == nil {
		err = os.Lchown(m.WitnessDir(), m.User(), -1)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var stat unix.Stat_t
	err = unix.Lstat(m.WitnessDir(), &stat)
	if err != nil || int(stat.Uid) != m.User() || stat.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
		return fmt.Errorf("%s must be a folder that only this user can reach", m.WitnessDir())
	}
	return nil
}

// Process is a host or a checker that this process started.
type Process struct {
	*os.Process
	// Exited is closed at its end. Err then says why it ended.
	Exited chan struct{}
	Err    error
}

// outlasts waits for the process to end, and reports whether ctx ended first. It then tells the process to drain.
func (p *Process) outlasts(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		_ = p.Signal(Drain) // it may not hold its lock yet
		return true
	case <-p.Exited:
		return false
	}
}

// maxLog is the size past which a log file is set aside at the next start.
const maxLog = 8 << 20

// Start runs a host in a session of its own, so that it outlives the caller.
func (m Machine) Start(host int, args ...string) (*Process, error) {
	args = append([]string{"host", "--dir", m.Dir, "--id", strconv.Itoa(host)}, args...)
	return m.spawn(fmt.Sprint("host ", host), HostLock(host), m.Binary(), args...)
}

// spawn runs the program that is to hold a lock. Errors call it by its title.
func (m Machine) spawn(title, lock, program string, args ...string) (*Process, error) {
	name := m.logFile(lock)
	err := os.MkdirAll(filepath.Dir(name), 0o700)
	if info, missing := os.Stat(name); missing == nil && info.Size() > maxLog {
		err = os.Rename(name, name+".old")
	}
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(program, args...)
	cmd.Dir = m.Dir
	cmd.Env = deploy.Environment()
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Process: cmd.Process, Exited: make(chan struct{})}
	go func() {
		err := cmd.Wait()
		p.Err = fmt.Errorf("%s stopped (%s); the end of %s:\n%s", title, cmd.ProcessState, name, lastLine(name))
		if err == nil {
			p.Err = fmt.Errorf("%s was told to stop", title)
		}
		close(p.Exited)
	}()
	return p, nil
}

// LastMessage is the last line of a host's LogFile.
func (m Machine) LastMessage(host int) []byte { return lastLine(m.LogFile(host)) }

// StopReason is the error with which a node binary stopped by itself, if its messages end so.
func StopReason(messages []byte) string {
	_, reason, _ := strings.Cut(strings.TrimSpace(string(messages)), " level=ERROR msg=stopped reason=")
	if unquoted, err := strconv.Unquote(reason); err == nil {
		reason = unquoted
	}
	return strings.Join(strings.Fields(reason), " ")
}

func lastLine(name string) []byte {
	text, _ := os.ReadFile(name)
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}

// Sleep waits for d, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Adopt saves a roster in the cluster file if it is newer, and gives the cluster as it then is.
func (m Machine) Adopt(r deploy.Roster) (Machine, error) {
	c, err := m.Cluster.Adopt(r)
	if err != nil {
		return m, err
	}
	return Machine{c}, nil
}

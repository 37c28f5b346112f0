package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/sim"
)

// kind is one sort of fault.
type kind struct {
	name string
	// like is the simulator's nearest fault. A design whose checks allow that has promised to survive this.
	like sim.Fault
	// whole says that it strikes every host of a group, and so overlaps no other fault.
	whole bool
	// links says that it needs the links to pass through this process.
	links bool
	// loses says that the host's recording may have a gap afterwards.
	loses bool
	// strike does the harm, and returns once it has been undone as far as it can be.
	strike func(s *strike) error
}

var kinds = []kind{
	{name: "kill", like: sim.Kill, strike: func(s *strike) error { return s.restart(syscall.SIGKILL, nil) }},
	{name: "stop", like: sim.Stop, strike: func(s *strike) error { return s.restart(machine.Drain, nil) }},
	{name: "pause", like: sim.Pause, strike: (*strike).pause},
	{name: "reboot", like: sim.Power, loses: true, strike: func(s *strike) error { return s.restart(syscall.SIGKILL, s.forget) }},
	{name: "wipe", like: sim.Wipe, loses: true, strike: func(s *strike) error { return s.restart(syscall.SIGKILL, s.wipe) }},
	{name: "restore", like: sim.Rollback, loses: true, strike: (*strike).restore},
	{name: "flip", like: sim.BitFlip, loses: true, strike: func(s *strike) error { return s.restart(syscall.SIGKILL, s.flip) }},
	{name: "isolate", like: sim.Partition, links: true, strike: func(s *strike) error { return s.cut(true, true, 1) }},
	{name: "mute", like: sim.OneWay, links: true, strike: func(s *strike) error { return s.cut(true, false, 1) }},
	{name: "deafen", like: sim.OneWay, links: true, strike: func(s *strike) error { return s.cut(false, true, 1) }},
	{name: "fray", like: sim.Partition, links: true, strike: func(s *strike) error { return s.cut(true, true, 0.5) }},
	{name: "kill-group", like: sim.KillAll, whole: true, strike: func(s *strike) error { return s.restart(syscall.SIGKILL, nil) }},
	{name: "reboot-group", like: sim.PowerAll, whole: true, loses: true, strike: func(s *strike) error { return s.restart(syscall.SIGKILL, s.forget) }},
}

// Kinds is the names of the faults.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// strike is one fault as it happens.
type strike struct {
	*runner
	ctx   context.Context // ends the waiting early, but never the undoing
	rand  *rand.Rand
	hosts []int
	lasts time.Duration
}

func (s *strike) wait() { _ = machine.Sleep(s.ctx, s.lasts) }

// restart ends the hosts, does some damage to each, waits, and starts them again.
func (s *strike) restart(signal syscall.Signal, damage func(host int) error) error {
	err := s.end(signal, s.hosts)
	for i := 0; damage != nil && err == nil && i < len(s.hosts); i++ {
		err = damage(s.hosts[i])
	}
	s.wait()
	return errors.Join(err, s.start(s.hosts))
}

func (s *strike) pause() error {
	pid := s.folder.Pid(s.hosts[0])
	if pid == 0 {
		return nil // the next look at the cluster reports it
	}
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	s.wait()
	return syscall.Kill(pid, syscall.SIGCONT)
}

// cut stops what the host sends, what it is sent, or both, for some share of its peers.
func (s *strike) cut(out, in bool, share float64) error {
	var links []link
	host := s.hosts[0]
	for _, peer := range peersOf(s.folder.Cluster, host) {
		chosen := s.rand.Float64() < share
		if chosen && out {
			links = append(links, link{host, peer})
		}
		if chosen && in {
			links = append(links, link{peer, host})
		}
	}
	defer s.network.cut(links)()
	s.wait()
	return nil
}

// forget deletes a host's witness and its log's tail, as a reboot would.
func (s *strike) forget(host int) error {
	witness := s.folder.Witness(host)
	err := os.RemoveAll(witness)
	for _, suffix := range record.TailFiles {
		err = errors.Join(err, os.RemoveAll(witness+suffix))
	}
	return err
}

// wipe empties a host's disk. The machine may or may not have been rebooted too.
func (s *strike) wipe(host int) error {
	err := errors.Join(os.RemoveAll(s.folder.DataDir(host)), s.folder.AcceptLoss(host))
	if s.rand.IntN(2) == 0 {
		err = errors.Join(err, s.forget(host))
	}
	return err
}

// restore copies a host's disk, lets the host go on, and then brings the copy back.
func (s *strike) restore() error {
	data := s.folder.DataDir(s.hosts[0])
	old := data + ".old-copy"
	brief := *s
	brief.lasts = 0
	if err := brief.restart(syscall.SIGKILL, func(int) error { return errors.Join(os.RemoveAll(old), copyFolder(old, data)) }); err != nil {
		return errors.Join(err, os.RemoveAll(old))
	}
	s.wait()
	return brief.restart(syscall.SIGKILL, func(host int) error { return errors.Join(s.wipe(host), os.Rename(old, data)) })
}

func copyFolder(to, from string) error {
	if err := os.Mkdir(to, 0o700); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// flip inverts one bit of what has been written to a host's last segment.
func (s *strike) flip(host int) error {
	dir := s.folder.DataDir(host)
	folder, err := record.List(os.DirFS(dir))
	if err != nil || len(folder.Segments) == 0 {
		return errors.Join(err, fmt.Errorf("%s: no log: %w", dir, fs.ErrNotExist))
	}
	name := filepath.Join(dir, record.SegmentName(folder.Segments[len(folder.Segments)-1].Number))
	data, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	data[s.rand.IntN(len(bytes.TrimRight(data, "\x00")))] ^= 1 << s.rand.IntN(8)
	return errors.Join(os.WriteFile(name, data, 0o600), s.folder.AcceptLoss(host))
}

// end signals some hosts at once, and waits until they are gone.
func (r *runner) end(signal syscall.Signal, hosts []int) error {
	var locks []string
	for _, host := range hosts {
		locks = append(locks, machine.HostLock(host))
	}
	return r.folder.Stop(context.Background(), signal, locks...)
}

// start starts some hosts, with their links through the network if there is one.
func (r *runner) start(hosts []int) (err error) {
	for _, host := range slices.Sorted(slices.Values(hosts)) {
		var args []string
		if r.network != nil {
			for peer, addr := range r.network.routes[host] {
				args = append(args, "--route", fmt.Sprintf("%d=%s", peer, addr))
			}
		}
		if failed := r.folder.Start(host, args...); failed != nil {
			err = errors.Join(err, violation{failed})
		}
	}
	return err
}

package machine

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/engine/process/deploy"
)

// A host's Ticket does not outlast a power cut. So on a machine of several, a file in run/ says that its founding has begun, and
// that it has not booted since. A copy or a snapshot can bring that file back, so it only lets the operator say --found again.
// It has a name for the disk, with which each of its tickets begins.

// Ticket is the file that lets a host found its nodes, once. It is in memory, so no backup can bring it back.
func (m Machine) Ticket(host int) string { return m.Witness(host) + ".found" }

func (m Machine) unbootedFile(host int) string {
	return filepath.Join(m.Dir, "run", filepath.Base(m.Witness(host))+".unbooted")
}

// Found gives tickets to the hosts of a machine that has never run, or to those that an earlier founding did not get to boot.
func (m Machine) Found(machine string) error {
	hosts := m.HostsOf(machine)
	if len(hosts) == 0 {
		return nil
	} else if slices.ContainsFunc(hosts, m.HasRun) {
		hosts = slices.DeleteFunc(hosts, func(host int) bool { return m.Running(host) || !exists(m.unbootedFile(host)) })
	}
	if len(hosts) == 0 || m.Revision > 1 {
		return errors.New("the cluster has run before, and is founded only once; start without --found")
	}
	err := m.PrepareWitnesses()
	if err == nil && machine != "" {
		err = m.noteUnbooted(hosts)
	}
	for i := 0; i < len(hosts) && err == nil; i++ {
		err = m.drawTicket(hosts[i])
	}
	return err
}

// drawTicket leaves a ticket that is there, since other hosts may have seen it.
func (m Machine) drawTicket(host int) error {
	if exists(m.Ticket(host)) {
		return nil
	}
	disk, _ := os.ReadFile(m.unbootedFile(host)) // a ticket without that name only fits no earlier one
	return deploy.WriteFile(m.Ticket(host), append(disk, rand.Text()...), 0o600)
}

// endOfDisk ends the name of a disk in a ticket.
const endOfDisk = "/"

// AreOfOneDisk reports whether two tickets were drawn on one disk, or on copies of it.
func AreOfOneDisk(a, b string) bool {
	disk, _, isNamed := strings.Cut(a, endOfDisk)
	return isNamed && strings.HasPrefix(b, disk+endOfDisk)
}

func (m Machine) noteUnbooted(hosts []int) error {
	err := os.MkdirAll(filepath.Join(m.Dir, "run"), 0o700)
	for i := 0; i < len(hosts) && err == nil; i++ {
		if !exists(m.unbootedFile(hosts[i])) {
			err = deploy.WriteFile(m.unbootedFile(hosts[i]), []byte(rand.Text()+endOfDisk), 0o600)
		}
	}
	return errors.Join(err, deploy.SyncDir(m.Dir))
}

// ReadTicket gives a text that is drawn anew for each founding of a host. It is empty only if the host has no ticket.
func (m Machine) ReadTicket(host int) (string, error) {
	drawn, err := os.ReadFile(m.Ticket(host))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return "ticket " + string(drawn), err
}

// EndFounding must follow each boot of a host, before any step. The host can never be founded after it.
func (m Machine) EndFounding(host int) error {
	err := os.Remove(m.unbootedFile(host))
	if err == nil {
		err = deploy.SyncDir(filepath.Dir(m.unbootedFile(host)))
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = os.Remove(m.Ticket(host))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

package machine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/engine/process/deploy"
)

// A host's Ticket does not outlast a power cut. So a file in run/ also says that its founding has begun, and that it has not
// booted since. A snapshot could bring that file back to one machine of many, so there it only lets the operator say --found again.

// Ticket is the file that lets a host found its nodes, once. It is in memory, so no backup can bring it back.
func (m Machine) Ticket(host int) string { return m.Witness(host) + ".found" }

// UnbootedSuffix ends the name of that file in run/.
const UnbootedSuffix = ".unbooted"

func (m Machine) unbootedFile(host int) string {
	return filepath.Join(m.Dir, "run", filepath.Base(m.Witness(host))+UnbootedSuffix)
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
	if err := errors.Join(m.PrepareWitnesses(), os.MkdirAll(filepath.Join(m.Dir, "run"), 0o700)); err != nil {
		return err
	}
	for _, host := range hosts {
		if err := errors.Join(deploy.WriteFile(m.unbootedFile(host), nil, 0o600), os.WriteFile(m.Ticket(host), nil, 0o600)); err != nil {
			return err
		}
	}
	return deploy.SyncDir(m.Dir)
}

// MayFound reports whether a starting host is to found its nodes.
func (m Machine) MayFound(host int) (bool, error) {
	_, err := os.Stat(m.Ticket(host))
	if errors.Is(err, fs.ErrNotExist) && m.Hosts[host].Machine == "" {
		_, err = os.Stat(m.unbootedFile(host))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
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

package serve

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"instep/internal/engine/disk/wal"
	"instep/runtime/schema"
)

// needs is what the host's nodes must find on its disk. A node learns of an empty disk only by reading Boot,
// and of an old one only if it also arms its witness. Any other would repeat or contradict what it has answered.
func (s *server) needs() (need wal.Need) {
	design := s.config.Design
	for _, n := range s.config.Cluster.NodesOn(s.config.Host) {
		i := design.Schema.Nodes[n.Index].Role
		if slices.ContainsFunc(design.Schema.Roles[i].Vars, func(v schema.Var) bool { return v.Durable }) {
			role := &design.Roles[i]
			need.Data = need.Data || !role.ReadsBoot
			need.Latest = need.Latest || !role.ReadsBoot || !role.WritesBoot
		}
	}
	return need
}

// openDisk opens the host's files, and says what any opening of its log must find in them.
func (s *server) openDisk() error {
	m := s.machine
	id := s.config.Host
	if err := m.PrepareWitnesses(); err != nil {
		return err
	}
	disk, err := wal.OpenDir(m.DataDir(id), m.Witness(id))
	if err != nil {
		return err
	}
	s.config.Disk = disk
	s.closers = append(s.closers, func() { _ = disk.Close() })
	s.config.Needs = s.needs()
	receipt, err := wal.OpenReceipt(m.Receipt(id))
	if err != nil {
		return err
	}
	s.config.Receipt = receipt
	s.closers = append(s.closers, func() { _ = receipt.Close() }) // the log has flushed it
	s.config.Needs.Waived = os.Remove(m.Consent(id)) == nil
	return nil
}

// explainLoss adds the ways out to an error for unmet needs.
func (s *server) explainLoss(err error) error {
	if !errors.Is(err, wal.ErrLostData) {
		return err
	}
	return fmt.Errorf("%w; bring the data back, or accept the loss with \"instep up --revive\" or by creating the file %s",
		err, s.machine.Consent(s.config.Host))
}

package serve

import (
	"fmt"
	"os"
	"slices"

	"instep/internal/engine/disk/wal"
	"instep/internal/engine/host"
	"instep/internal/engine/process/machine"
	"instep/runtime/schema"
)

// needs is what the host's nodes must find on its disk. A node learns of an empty disk only by reading Boot,
// and of an old one only if it also arms its witness. Any other would repeat or contradict what it has answered.
// So would one that is its whole group, since it has nobody to catch up from. It may be blank only where it has never run.
// The disk is one that the design `written` has filled.
func (s *server) needs(written *schema.Schema) (need wal.Need) {
	design, isAlone := s.config.Design, s.config.Cluster.Replicas == 1
	for _, n := range s.config.Cluster.NodesOn(s.config.Host) {
		if isDurable(design.Schema, n.Index) && isDurable(written, n.Index) {
			role := &design.Roles[design.Schema.Nodes[n.Index].Role]
			need.Data = need.Data || !role.ReadsBoot || isAlone && s.self().HasReceipt()
			need.Latest = need.Latest || !role.ReadsBoot || !role.WritesBoot || isAlone
		}
	}
	need.Alone = need.Latest && !s.self().HasReferees()
	return need
}

func isDurable(design *schema.Schema, node int) bool {
	return node < len(design.Nodes) && slices.ContainsFunc(design.Roles[design.Nodes[node].Role].Vars, func(v schema.Var) bool { return v.Durable })
}

// examine is the command of that name. It refuses a disk of another design that has lost what this one needs.
// It must come before the other design settles its log, which renews the witness and so leaves no sign of a loss.
func examine(config host.Config, m machine.Machine) error {
	written, err := host.WrittenBy(os.DirFS(m.DataDir(config.Host)))
	if err != nil || written == nil {
		return err
	}
	s := &server{config: config, machine: m, stopped: make(chan struct{})}
	defer s.close()
	s.config.Needs = s.needs(written)
	// The consent stays for the start that makes use of it.
	if m.IsLossAccepted(config.Host) {
		return nil
	}
	if err := s.openFiles(); err != nil {
		return err
	}
	if err := s.requireHome(); err != nil || s.config.Needs == (wal.Need{}) {
		return err
	}
	return host.Examine(s.config)
}

// openDisk opens the host's files, and says what any opening of its log must find in them.
func (s *server) openDisk() error {
	if err := s.openFiles(); err != nil {
		return err
	}
	s.config.Needs = s.needs(s.config.Design.Schema)
	s.hasToolsConsent = s.machine.IsLossAccepted(s.config.Host) && os.Remove(s.machine.Consent(s.config.Host)) == nil
	s.config.Needs.Waived = s.hasToolsConsent
	return nil
}

// openFiles opens the host's data folder, witness and receipt.
func (s *server) openFiles() error {
	m := s.machine
	id := s.config.Host
	if err := m.PrepareWitnesses(); err != nil {
		return err
	}
	disk, err := wal.OpenDir(m.DataDir(id), m.Witness(id))
	if err != nil {
		return err
	}
	s.config.Disk, s.config.Accept = disk, s.acceptLoss
	s.closers = append(s.closers, func() { _ = disk.Close() })
	receipt, err := wal.OpenReceipt(m.Receipt(id))
	if err != nil {
		return err
	}
	s.config.Receipt = receipt
	s.closers = append(s.closers, func() { _ = receipt.Close() }) // the log has flushed it
	return m.NoteDivision()
}

// settle turns the log into checkpoints. That takes a boot, so the folder becomes the host's home.
func (s *server) settle() error {
	if err := host.Settle(s.config); err != nil {
		return err
	}
	return s.self().MakeHome()
}

// acceptLoss gives nil if the operator has accepted a loss, and else adds the ways out to its error.
func (s *server) acceptLoss(loss error) error {
	file, isGiven := s.machine.ConsentToStart(s.config.Host, loss.Error())
	if !isGiven && !s.config.Needs.Waived {
		return fmt.Errorf("%w; bring the data back, or accept the loss with \"instep up --revive\" or by creating the file %s", loss, file)
	}
	return s.goBack()
}

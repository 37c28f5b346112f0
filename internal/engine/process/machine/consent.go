package machine

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"instep/internal/engine/disk/record"
)

// An operator overrules a refusal by creating the file that it names. That name fits no other refusal, so a file that comes
// too late does nothing. A tool that is about to start the host can overrule whatever that one start finds.

// Consent is the file of a tool's consent. It is not empty, as those are that operators have made for earlier releases.
func (m Machine) Consent(host int) string { return m.Witness(host) + ".revive" }

// AcceptLoss lets a host start once although it has lost data that its design counts on.
func (m Machine) AcceptLoss(host int) error {
	if err := m.PrepareWitnesses(); err != nil {
		return err
	}
	return os.WriteFile(m.Consent(host), []byte("any loss\n"), 0o600)
}

// IsLossAccepted reports whether AcceptLoss has been called since the host's last start.
func (m Machine) IsLossAccepted(host int) bool {
	info, err := os.Stat(m.Consent(host))
	return err == nil && info.Size() > 0
}

// ConsentTo names the file that overrules a refusal, and reports whether that is there. No other refusal may have the same text.
func (m Machine) ConsentTo(host int, refusal string) (file string, isGiven bool) {
	file = fmt.Sprintf("%s-%.4x", m.Consent(host), sha256.Sum256([]byte(refusal)))
	return file, exists(file)
}

// ConsentToStart is ConsentTo for a refusal to start. The name stays the same until the host next boots.
func (m Machine) ConsentToStart(host int, refusal string) (file string, isGiven bool) {
	receipt, _ := os.ReadFile(m.Receipt(host)) // either may be lost
	witness, _ := os.ReadFile(m.Witness(host))
	var witnessed record.Place
	if w := record.ReadWitness(witness); w != nil {
		witnessed = w.Place
	}
	return m.ConsentTo(host, fmt.Sprint(refusal, record.ReadReceipt(receipt), witnessed))
}

// SpendConsents removes the files of ConsentTo. It follows a boot.
func (m Machine) SpendConsents(host int) (err error) {
	names, _ := fs.Glob(os.DirFS(m.WitnessDir()), filepath.Base(m.Consent(host))+"-*") // the pattern is well formed
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(m.WitnessDir(), name)))
	}
	return err
}

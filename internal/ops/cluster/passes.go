package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"instep/internal/checker/mixed"
	"instep/internal/checker/stamp"
	"instep/internal/engine/process/deploy"
)

// passFile, in a cluster's folder, remembers the last mixed model that passed. So an upgrade that follows
// --check-only, or one that was interrupted before it changed anything, does not search again.
const passFile = "upgrade-pass.json"

// mixedPass is a pass of the mixed model of two versions.
type mixedPass struct {
	Subject string      `json:"subject"` // as passSubject gives it
	Effort  float64     `json:"effort"`
	Runs    []mixed.Run `json:"runs"`
}

// passSubject digests all that the mixed model of an upgrade depends on.
func passSubject(source, target *version) string {
	text, _ := json.Marshal([]map[string][]byte{source.design, target.design}) // its types cannot fail
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(text, "%s %s %s", stamp.Tool(), source.hash(), target.hash())))
}

// recallPass gives the runs of a remembered pass of a subject, with at least some effort, or nil.
func (f *Folder) recallPass(subject string, effort float64) []mixed.Run {
	var pass mixedPass
	text, _ := os.ReadFile(filepath.Join(f.Dir, passFile)) // without it, the model is searched
	if json.Unmarshal(text, &pass) != nil || pass.Subject != subject || pass.Effort < effort {
		return nil
	}
	return pass.Runs
}

func (f *Folder) rememberPass(pass mixedPass) error {
	text, _ := json.Marshal(pass) // its types cannot fail
	return deploy.WriteFile(filepath.Join(f.Dir, passFile), text, 0o600)
}

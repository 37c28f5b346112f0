// Package storeplant plants mistakes in copies of the store's design. Only tests use it: those
// of the model checker, the judge of splits and the simulator show with it that they can fail.
package storeplant

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"instep/internal/project"
)

// Edit replaces a text that occurs exactly once in a module of the design.
type Edit struct{ Old, New string }

// Plant is one mistake, and what catches it. The zero value changes nothing.
type Plant struct {
	Name      string
	File      string // the module to edit, if it is not the root
	Edits     []Edit
	Config    string // a configuration of the store that finds it
	Five      bool   // it needs five nodes
	Split     bool   // the judge of splits must refuse it
	Simulated bool   // the simulator must catch it in every test run
}

// Copy writes the design in the folder from, with the mistake, to the folder to.
// It fails if the design has changed so that an edit no longer applies.
func (p Plant) Copy(from, to string) (*project.Project, error) {
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return nil, err
	}
	copied, err := project.Open(to)
	if err != nil {
		return nil, err
	}
	module := filepath.Join(to, cmp.Or(p.File, filepath.Base(copied.Module)))
	source, err := os.ReadFile(module)
	if err != nil {
		return nil, err
	}
	text := strings.ReplaceAll(string(source), "\r\n", "\n")
	for _, e := range p.Edits {
		if n := strings.Count(text, e.Old); n != 1 {
			return nil, fmt.Errorf("cannot plant %s: %q occurs %d times in %s", p.Name, e.Old, n, from)
		}
		text = strings.Replace(text, e.Old, e.New, 1)
	}
	return copied, os.WriteFile(module, []byte(text), 0o600)
}

package project

import (
	"errors"
	"os"
	"path/filepath"
)

// Keep writes a file of the tool's own beside the design. It replaces a link of that name, and does not follow it:
// root may be building a design in another user's folder.
func (p *Project) Keep(name string, content []byte) error {
	name = filepath.Join(p.Dir, name)
	_ = os.Remove(name) // if it stays, the next call says so
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Close())
}

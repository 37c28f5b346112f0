package project

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// Keep writes a file of the tool's own beside the design. It refuses a link of that name:
// root may be building a design in another user's folder.
func (p *Project) Keep(name string, content []byte) error {
	f, err := os.OpenFile(filepath.Join(p.Dir, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|syscall.O_NOFOLLOW, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Close())
}

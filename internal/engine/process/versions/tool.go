package versions

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
)

// ToolSum identifies the folder's checker. It is empty if there is none.
// A host calls it within its memory budget, which may have no room for the whole file.
func (f Folder) ToolSum() string {
	tool, err := os.Open(f.Tool())
	if err != nil {
		return ""
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, tool); errors.Join(err, tool.Close()) != nil {
		return ""
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// PackTool gives the folder's checker, as it travels to a machine.
func (f Folder) PackTool() (*Program, error) {
	tool, err := os.ReadFile(f.Tool())
	if err != nil {
		return nil, err
	}
	return pack(tool)
}

// StoreTool replaces the folder's checker. One that is running gives its next worker the new one.
func (f Folder) StoreTool(p Program) error {
	tool, err := p.unpack()
	if err != nil {
		return err
	}
	return f.writeFrom(f.Tool(), tool, 0o700)
}

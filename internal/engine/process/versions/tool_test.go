package versions

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/runtime/schema"
)

const toolBytes = 16 << 20

// inLittleMemory runs f, which must allocate only a small part of the checker's size.
func inLittleMemory(f func()) error {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; taken > toolBytes/16 {
		return fmt.Errorf("it allocated %d KiB for a program of %d", taken>>10, toolBytes>>10)
	}
	return nil
}

func TestTheCheckerIsSummedInLittleMemory(t *testing.T) {
	f, tool := Folder{&deploy.Cluster{Dir: t.TempDir()}}, make([]byte, toolBytes)
	sum := f.ToolSum()
	if sum != "" {
		t.Errorf("a folder without a checker gave %s", sum)
	}
	if err := f.write(f.Tool(), tool, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := inLittleMemory(func() { sum = f.ToolSum() }); err != nil {
		t.Error(err)
	}
	if want := fmt.Sprintf("%x", sha256.Sum256(tool)); sum != want {
		t.Errorf("the sum is %s, not %s", sum, want)
	}
}

func TestTheCheckerIsStoredInLittleMemory(t *testing.T) {
	f := Folder{&deploy.Cluster{Dir: t.TempDir()}}
	program, err := pack(make([]byte, toolBytes))
	if err != nil {
		t.Fatal(err)
	}
	version := &Bundle{Schema: &schema.Schema{Hash: "later"}, Program: *program, Design: map[string][]byte{"a.tla": nil}}
	wrong := inLittleMemory(func() { err = errors.Join(f.StoreTool(*program), f.Store(version), f.Finish("later")) })
	if err := errors.Join(err, wrong); err != nil {
		t.Fatal(err)
	} else if size := len(read(f.bin("node"))); size != toolBytes {
		t.Errorf("the installed program has %d bytes", size)
	}
}

func TestPiecesOfAnotherProgramAreRefused(t *testing.T) {
	f := Folder{&deploy.Cluster{Dir: t.TempDir()}}
	program, err := pack([]byte("one"))
	pieces, _ := program.InPieces()
	if err = errors.Join(err, os.Mkdir(filepath.Join(f.Dir, "run"), 0o700), f.StorePiece(0, pieces[0])); err != nil {
		t.Fatal(err)
	}
	_, other := Program{Arch: program.Arch, Binary: []byte("another")}.InPieces()
	if err := f.WithPieces(0, &other, func() error { return f.StoreTool(other) }); err == nil || f.ToolSum() != "" {
		t.Errorf("they were stored: %v", err)
	}
}

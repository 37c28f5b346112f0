package record

import (
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"unsafe"

	"github.com/zeebo/xxh3"

	"instep/runtime/schema"
)

// Checkpoint describes a copy of one node's whole state. The copy is as of the
// node's TagCheckpoint event, which is its last in the block that ends at Place.
// A checkpoint gets its name only when the log is on disk up to there.
type Checkpoint struct {
	Version int    `json:"version"`
	Log     uint64 `json:"log"`
	Slot    int    `json:"slot"`
	Place   Place  `json:"place"`
	Progress
	Schema *schema.Schema `json:"schema"`
}

// Progress is what, beside its variables, a reader needs to follow a node from a checkpoint.
type Progress struct {
	Nonce  uint64 `json:"nonce"`
	Chain  uint64 `json:"chain"`
	Events uint64 `json:"events"` // of every kind and boot, with the checkpoint's own
	// Dirty says that a durable write has had no flush begun, and Flushing that one is running.
	Dirty    bool `json:"dirty"`
	Flushing bool `json:"flushing"`
	// Held outputs have not been released. The running flush covers the oldest Covered of them.
	Held    int `json:"held"`
	Covered int `json:"covered"`
	// Failure says why the node takes no more steps, if a step of this boot has failed.
	Failure string `json:"failure,omitempty"`
	// Sent[resource][2*destination+lane] is the number of the next message on that stream.
	Sent [][]uint64 `json:"sent"`
}

// CheckpointFile is a checkpoint as its folder lists it.
type CheckpointFile struct {
	Slot     int
	Position int64
}

const checkpointPattern = "%04d-%016x.checkpoint"

// Name is the file's name.
func (c CheckpointFile) Name() string { return fmt.Sprintf(checkpointPattern, c.Slot, c.Position) }

// WriteCheckpoint writes a checkpoint file. state writes the variables.
func WriteCheckpoint(w io.Writer, c *Checkpoint, state func(io.Writer) error) error {
	block, err := jsonBlock(c)
	if err != nil {
		return err
	}
	Seal(block, Place{})
	if _, err := w.Write(block); err != nil {
		return err
	}
	sum := xxh3.New()
	if err := state(io.MultiWriter(w, sum)); err != nil {
		return err
	}
	_, err = w.Write(AppendWord(nil, sum.Sum64()))
	return err
}

// ReadCheckpoint reads and checks a checkpoint file. The string is the encoded
// variables. The error wraps ErrDamaged if the bytes are wrong.
func ReadCheckpoint(dir fs.FS, file CheckpointFile) (*Checkpoint, string, error) {
	c, state, err := readCheckpoint(dir, file)
	if err != nil {
		return nil, "", fmt.Errorf("%s: %w", file.Name(), err)
	}
	return c, state, nil
}

func readCheckpoint(dir fs.FS, file CheckpointFile) (*Checkpoint, string, error) {
	f, size, err := openFile(dir, file.Name())
	if err != nil {
		return nil, "", err
	}
	defer closeFile(f)
	c := new(Checkpoint)
	head, err := readJSONBlock(f, size, c, &c.Schema)
	if err != nil {
		return nil, "", err
	}
	if size-head.Position < 8 || c.Schema == nil || file != (CheckpointFile{c.Slot, c.Place.Position}) {
		return nil, "", ErrDamaged
	}
	data := make([]byte, size-head.Position)
	if _, err := f.ReadAt(data, head.Position); err != nil {
		return nil, "", err
	}
	state := data[:len(data)-8]
	if xxh3.Hash(state) != binary.LittleEndian.Uint64(data[len(state):]) {
		return nil, "", ErrDamaged
	}
	return c, frozen(state), nil
}

// frozen gives as a string bytes that are never written again.
func frozen(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

package versions

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
)

// A host holds a request whole until it has checked the signature. So a program comes in pieces, which it collects in a file.

const pieceBytes = 1 << 20

// Piece is a part of a Program's Binary.
type Piece struct {
	Offset int64  `json:"offset"`
	Bytes  []byte `json:"bytes"`
}

// InPieces gives a program's Binary in pieces, and the program that is to follow them.
func (p Program) InPieces() (pieces []Piece, rest Program) {
	for part := range slices.Chunk(p.Binary, pieceBytes) {
		pieces = append(pieces, Piece{int64(len(pieces)) * pieceBytes, part})
	}
	return pieces, Program{Arch: p.Arch, Sum: fmt.Sprintf("%x", sha256.Sum256(p.Binary))}
}

func (f Folder) piecesFile(host int) string {
	return filepath.Join(f.Dir, "run", fmt.Sprintf("host-%d.pieces", host))
}

// StorePiece adds a piece to those that a host has been sent. The first replaces any earlier ones.
func (f Folder) StorePiece(host int, p Piece) error {
	flags := os.O_WRONLY | os.O_CREATE
	if p.Offset == 0 {
		flags |= os.O_TRUNC
	}
	file, err := os.OpenFile(f.piecesFile(host), flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(p.Bytes, p.Offset)
	return errors.Join(err, file.Close())
}

// WithPieces gives a program the pieces that it lacks, from those that a host has been sent, calls store, and deletes them.
func (f Folder) WithPieces(host int, p *Program, store func() error) error {
	if p.Sum == "" {
		return store()
	}
	file, err := os.Open(f.piecesFile(host))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	sum := sha256.New()
	size, err := io.Copy(sum, file)
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		return err
	} else if fmt.Sprintf("%x", sum.Sum(nil)) != p.Sum {
		return errors.New("the pieces that have come are not this program's; another upgrade may be running")
	}
	p.arrived = io.NewSectionReader(file, 0, size)
	return store()
}

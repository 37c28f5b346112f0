package freshness

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"instep/internal/engine/process/deploy"
)

// spare is room for a note, taken ahead so that a full disk can still store that. It is two files, which are overwritten in place
// and in turn, so a torn write leaves the note before it. Each has this, and then padding:
//
//	SHA-256 of the rest (32) | the write's number, from 1 (8) | length (8) | note
type spare struct {
	name   string
	room   int    // what this process has reserved
	number uint64 // of the last whole write
	note   []byte
}

const spareHeader = sha256.Size + 16

func (s *spare) file(number uint64) string { return fmt.Sprint(s.name, "-spare", number%2) }

func readSpare(name string) (*spare, error) {
	s := &spare{name: name}
	for i := range uint64(2) {
		content, err := readIfAny(s.file(i))
		if err != nil {
			return nil, err
		} else if len(content) < spareHeader {
			continue
		}
		number, length := binary.LittleEndian.Uint64(content[sha256.Size:]), binary.LittleEndian.Uint64(content[sha256.Size+8:])
		content = content[:spareHeader+min(length, uint64(len(content)-spareHeader))]
		if sum := sha256.Sum256(content[sha256.Size:]); bytes.HasPrefix(content, sum[:]) && number > s.number {
			s.number, s.note = number, bytes.Clone(content[spareHeader:])
		}
	}
	return s, nil
}

// fits reports whether some process has reserved so much.
func (s *spare) fits(room int) bool {
	for i := range uint64(2) {
		if info, err := os.Stat(s.file(i)); err != nil || info.Size() < int64(spareHeader+room) {
			return false
		}
	}
	return true
}

// reserve makes room for a note of some length. It must come before write, even if it fails,
// since it also flushes a last write of a process that was killed.
func (s *spare) reserve(room int) error {
	if room <= s.room {
		return nil
	}
	size := int64(spareHeader + room)
	err := errors.Join(pad(s.file(0), size), pad(s.file(1), size), deploy.SyncDir(filepath.Dir(s.name)))
	if err == nil {
		s.room = room
	}
	return err
}

// pad writes zeros, since the first write to a block that is only allocated may need room of its own.
func pad(name string, size int64) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	end, err := f.Seek(0, io.SeekEnd)
	if err == nil && end < size {
		_, err = f.Write(make([]byte, size-end))
	}
	return errors.Join(err, f.Sync(), f.Close())
}

func (s *spare) write(note []byte) error {
	if bytes.Equal(note, s.note) {
		return nil
	}
	f, err := os.OpenFile(s.file(s.number+1), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	rest := binary.LittleEndian.AppendUint64(nil, s.number+1)
	rest = append(binary.LittleEndian.AppendUint64(rest, uint64(len(note))), note...)
	sum := sha256.Sum256(rest)
	_, err = f.Write(append(sum[:], rest...))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	s.number, s.note = s.number+1, note
	return nil
}

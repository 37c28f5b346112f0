// Package record is the format of a host's log, checkpoints and witness, and the
// reader that recovery and the trace checker share.
//
// A data folder holds one log, in numbered segments, and checkpoints:
//
//	00000007.log                        a segment
//	0003-000000000a3f01c2.checkpoint    the node in slot 3, at that position
//	damaged-*                           what recovery set aside
//	retired-*                           old segments, to be written over
//
// A segment starts as zeros, or as an old one whose header has been blanked. It holds
// blocks, each written with one system call. Numbers of fixed size have their low byte first.
//
//	+--------+-----+--------+------+------------+
//	| length | sum | parity | kind | body       |
//	| 4      | 8   | 1      | 1    | length - 1 |
//	+--------+-----+--------+------+------------+
//
// parity is the complement of the XOR of length's bytes. It tells a damaged length from a torn block.
// sum is the XXH3 of kind and body, seeded with the sum of the block before, so a
// block is valid only in its own place in its own log. A segment's first block is
// seeded with 0; its body is a Header as JSON, which names the sum before it. The
// other bodies are:
//
//	events   Uint clock less the last block's, then chunks: Uint slot, String events
//	stop     Uint clock less the last block's; the host stopped on purpose
//
// A slot is an index into Header.Nodes. A chunk is whole events of one node, as Tag
// describes. A position counts the bytes of all blocks since the log began.
//
// The clock is a Lamport clock that never lags the wall clock, in microseconds
// since 1970. A block that reads a message has a higher clock than the block that
// sent it, unless one host holds both nodes; then it comes later in the same log.
//
// A checkpoint is one block, whose body is a Checkpoint as JSON, then the role's
// variables as the schema encodes them, then the XXH3 of those in 8 bytes.
package record

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Version is the version of logs and checkpoints. Those of versions 1 and 2 are also whole
// in this one, which only adds to them.
const Version = 3

// Kind is what a block holds.
type Kind byte

// The kinds.
const (
	KindHeader Kind = 'H'
	KindEvents Kind = 'E'
	KindStop   Kind = 'S'
)

const (
	// frameSize is the size of a block's length, sum and parity.
	frameSize = 13
	// maxBlock bounds the length that a reader believes.
	maxBlock = 1 << 30
)

// Place is the end of a block.
type Place struct {
	Position int64  `json:"position"`
	Sum      uint64 `json:"sum"`
}

// NodeID names a node of a cluster.
type NodeID struct {
	Group int `json:"group"`
	Index int `json:"index"` // into Schema.Nodes
}

// Identity is whose log it is. It is the same in each of its segments.
type Identity struct {
	Cluster string   `json:"cluster"`
	Host    int      `json:"host"`
	Log     uint64   `json:"log"`   // drawn when a host starts on an empty disk
	Nodes   []NodeID `json:"nodes"` // by slot
}

// Header begins a segment.
type Header struct {
	Version int `json:"version"`
	Identity
	Number int   `json:"number"`
	Size   int64 `json:"size"`  // of the file, at least, until the next segment is on disk
	Start  Place `json:"start"` // where the last segment ended; zero for the first
	// Reused says that the file was an older segment, so what follows its last block means nothing.
	Reused bool `json:"reused,omitempty"`
	// Clock is that of the block before.
	Clock uint64 `json:"clock"`
	// Boot is set if a process began this segment as it started.
	Boot *Boot `json:"boot,omitempty"`
	// Schema, once read, is shared with other readers, so it must not be changed.
	Schema *schema.Schema `json:"schema"`
}

// Boot is what a starting host found.
type Boot struct {
	Generation int `json:"generation"`
	// End is how the log had ended. It is empty if there was none.
	End End `json:"end,omitempty"`
	// Vouched says that the witness showed that no recorded event was lost, as after a kill.
	// If not, events after this point of the log may have been lost with a power cut or a disk.
	Vouched bool `json:"vouched"`
}

// End is a way in which a log ends.
type End string

// The ends.
const (
	// Stopped: the host stopped on purpose.
	Stopped End = "stopped"
	// Open: nothing follows the last block, but perhaps the start of another. The
	// host is running, was killed or lost power; Witness.Place tells whether more was written.
	Open End = "open"
	// Holed: whole sectors are blank, with data after them, as a power cut leaves it.
	Holed End = "holed"
	// Shortened: a segment is missing or has been truncated.
	Shortened End = "shortened"
	// Damaged: bytes are not what was written, or belong to another log.
	Damaged End = "damaged"
)

// SegmentName is the name of a segment's file.
func SegmentName(number int) string { return fmt.Sprintf("%08d.log", number) }

// BeginBlock starts a block in b, which it empties. The body is appended to the result.
func BeginBlock(b []byte, kind Kind) []byte {
	return append(append(b[:0], make([]byte, frameSize)...), byte(kind))
}

// AppendChunk adds a node's events to a block.
func AppendChunk(b []byte, slot int, events []byte) []byte {
	return append(wire.AppendUint(wire.AppendUint(b, uint64(slot)), uint64(len(events))), events...)
}

// Seal fills in the length and sum of a block that follows after, and returns its end.
func Seal(block []byte, after Place) Place {
	if Kind(block[frameSize]) == KindHeader {
		after.Sum = 0
	}
	sum := xxh3.HashSeed(block[frameSize:], after.Sum)
	binary.LittleEndian.PutUint32(block, uint32(len(block)-frameSize))
	binary.LittleEndian.PutUint64(block[4:], sum)
	block[frameSize-1] = parity(block)
	return Place{after.Position + int64(len(block)), sum}
}

func parity[T string | []byte](frame T) byte { return ^(frame[0] ^ frame[1] ^ frame[2] ^ frame[3]) }

// Block is the unsealed first block of a segment.
func (h *Header) Block() ([]byte, error) { return jsonBlock(h) }

func jsonBlock[T any](v *T) ([]byte, error) {
	text, err := json.Marshal(v)
	return append(BeginBlock(nil, KindHeader), text...), err
}

// ErrDamaged marks a file whose bytes are not what was written.
var ErrDamaged = errors.New("its checksum is wrong")

// readJSONBlock reads the first block of a file of the given size, and returns its end.
// The schema, which is the last field and most of the text, goes to design.
func readJSONBlock[T any](f io.ReaderAt, size int64, into *T, design **schema.Schema) (Place, error) {
	var frame [frameSize]byte
	if size <= frameSize {
		return Place{}, ErrDamaged
	}
	if _, err := f.ReadAt(frame[:], 0); err != nil {
		return Place{}, err
	}
	length, sum := int64(binary.LittleEndian.Uint32(frame[:])), binary.LittleEndian.Uint64(frame[4:])
	if length == 0 || length > size-frameSize || frame[frameSize-1] != parity(frame[:]) {
		return Place{}, ErrDamaged
	}
	body := make([]byte, length)
	if _, err := f.ReadAt(body, frameSize); err != nil {
		return Place{}, err
	}
	if xxh3.HashSeed(body, 0) != sum || Kind(body[0]) != KindHeader {
		return Place{}, ErrDamaged
	}
	head, text, found := bytes.Cut(body[1:len(body):len(body)], []byte(`,"schema":`))
	if found {
		head, text = append(head, '}'), bytes.TrimSuffix(text, []byte("}"))
	}
	var versioned struct{ Version int }
	if err := json.Unmarshal(head, &versioned); err != nil {
		return Place{}, err
	}
	if versioned.Version < 1 || versioned.Version > Version {
		return Place{}, fmt.Errorf("it has version %d, and this program reads versions 1 to %d", versioned.Version, Version)
	}
	err := json.Unmarshal(head, into)
	if err == nil {
		*design, err = parseSchema(text)
	}
	return Place{frameSize + length, sum}, err
}

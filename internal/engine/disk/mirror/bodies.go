package mirror

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"instep/internal/engine/disk/record"
	"instep/runtime/wire"
)

// A message is in the log of each node that read it, and all those logs go to one keeper. So the sender gives
// the keeper a large message once, and the readers name it by its hash. If the keeper lacks one, it ends
// the stream, and the next begins from the log's files, which have everything.

const (
	// largeBody is the size from which a message is worth naming.
	largeBody = 96
	// maxUnreadBodies is how many of a node's messages are looked for in its next block.
	maxUnreadBodies = 256
	// A keeper holds at least bodyBytes of a share's last messages, in blocks of about bodyBlockBytes.
	bodyBytes      = 16 << 20
	bodyBlockBytes = 1 << 20
)

// thinning is the part of a Stream that leaves messages out.
type thinning struct {
	// A stream offers bodies whether or not it is thin itself. Streams turn thin at different moments,
	// and each would otherwise starve the next, without end.
	offersBodies bool
	thin         bool
	lastBody     uint64 // the hash of the last that was sent, since a multicast gives it again
	scratch      []byte
}

func (t *Stream) offerBody(body []byte, hash uint64) {
	if !t.offersBodies || len(body) < largeBody || !t.takesBlocks() {
		return
	}
	if hash != t.lastBody {
		t.lastBody = hash
		t.gathered = appendFrame(t.gathered, kindBody, body)
	}
}

// thinOut takes the messages that a block's nodes have read out of its excerpt, which is gathered from an offset on.
func (t *Stream) thinOut(start int, block *record.Block) {
	rest := frozen(t.gathered[start:])
	thin := t.scratch[:0]
	for _, c := range block.Chunks {
		if !t.wanted[c.Slot] {
			continue
		}
		for _, body := range t.source.read[c.Slot] {
			if before, after, found := strings.Cut(rest, body); found {
				thin = wire.AppendWord(wire.AppendString(thin, before), xxh3.HashString(body))
				rest = after
			}
		}
	}
	if len(thin) > 0 {
		thin = wire.AppendString(thin, rest)
		t.gathered = appendFrame(t.gathered[:start], kindThin, thin)
	}
	if cap(thin) <= maxGathered {
		t.scratch = thin
	}
}

// Bodies is the large messages that a share's nodes have lately sent. The zero value is empty.
type Bodies struct {
	mu     sync.Mutex
	blocks []bodyBlock // the oldest first
	size   int
}

// bodyBlock is messages that came one after another. Its memory is used again, so they make no garbage.
type bodyBlock struct {
	bytes []byte
	spans map[uint64][2]uint32 // by hash: a message's start and end
}

func (b *Bodies) add(body []byte) {
	hash := xxh3.Hash(body)
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.blocks) == 0 || len(b.blocks[len(b.blocks)-1].bytes)+len(body) > bodyBlockBytes {
		b.beginBlock()
	}
	last := &b.blocks[len(b.blocks)-1]
	last.spans[hash] = [2]uint32{uint32(len(last.bytes)), uint32(len(last.bytes) + len(body))}
	last.bytes = append(last.bytes, body...)
	b.size += len(body)
}

// beginBlock drops the blocks that are too old, and adds an empty one.
func (b *Bodies) beginBlock() {
	var spare bodyBlock
	for len(b.blocks) > 0 && b.size-len(b.blocks[0].bytes) >= bodyBytes {
		spare = b.blocks[0]
		b.size -= len(spare.bytes)
		b.blocks = slices.Delete(b.blocks, 0, 1)
	}
	if cap(spare.bytes) != bodyBlockBytes {
		spare = bodyBlock{make([]byte, 0, bodyBlockBytes), map[uint64][2]uint32{}}
	}
	clear(spare.spans)
	b.blocks = append(b.blocks, bodyBlock{spare.bytes[:0], spare.spans})
}

func (b *Bodies) find(hash uint64) []byte {
	for _, block := range slices.Backward(b.blocks) {
		if span, ok := block.spans[hash]; ok {
			return block.bytes[span[0]:span[1]]
		}
	}
	return nil
}

var errNoBody = errors.New("a message has not come from its sender")

// fill appends the excerpt that a thin one stands for.
func (b *Bodies) fill(excerpt, thin []byte) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	in := wire.NewReader(frozen(thin))
	for excerpt = append(excerpt, in.Text()...); in.Rest() != "" && !in.Bad(); excerpt = append(excerpt, in.Text()...) {
		body := b.find(wire.ReadWord(&in))
		if body == nil {
			return nil, errNoBody
		}
		excerpt = append(excerpt, body...)
	}
	return excerpt, nil
}

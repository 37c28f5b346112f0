package load

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// A value is the hexadecimal key, writer and stamp of its write, and then
// filler that depends on those and on its length.
const (
	headerSize = 32
	// MinValue and MaxValue bound the size of values.
	MinValue, MaxValue = headerSize, 16 << 20

	fillerStarts = 1 << 16
	maxDoubtful  = 1 << 22
)

// filler is the same in every process, so that each can check the others' values.
var filler = sync.OnceValue(func() []byte {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	b := make([]byte, fillerStarts+MaxValue)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	for i, c := range b {
		b[i] = letters[c%64]
	}
	return b
})

// write identifies one attempt to set a key. Its stamp is when it was sent.
type write struct {
	key   uint32
	stamp time.Duration
}

// checker makes values and judges the ones that come back.
//
// Each key has a floor. When a write is acknowledged, its key's floor rises to
// a time before which every write to that group had already been answered when
// this one was sent. A read sent later cannot return a value stamped below the
// floor, unless the outcome of that value's write was never learnt. No clock is
// compared with another machine's.
type checker struct {
	keyspace
	writer uint32
	filler []byte
	floors []atomic.Int64
	counts func() []counter // by key; made when the first increment is sent

	sightings sightings

	mu       sync.Mutex
	doubtful map[write]struct{} // writes of unknown outcome; any write may be one once it is full
}

func newChecker(space keyspace, keys int, now func() time.Duration) *checker {
	return &checker{keyspace: space, sightings: newSightings(keys, now), writer: rand.Uint32(), filler: filler(), floors: make([]atomic.Int64, keys), doubtful: map[write]struct{}{},
		counts: sync.OnceValue(func() []counter { return make([]counter, keys) })}
}

func (c *checker) fill(w write, size int) []byte {
	start := (uint64(w.stamp) + uint64(w.key)<<24 + uint64(size)) * 0x9e3779b97f4a7c15 >> 48
	return c.filler[start:][:size-headerSize]
}

func (c *checker) appendValue(b []byte, w write, size int) []byte {
	var header [headerSize / 2]byte
	binary.BigEndian.PutUint32(header[:], w.key)
	binary.BigEndian.PutUint32(header[4:], c.writer)
	binary.BigEndian.PutUint64(header[8:], uint64(w.stamp))
	return append(hex.AppendEncode(b, header[:]), c.fill(w, size)...)
}

func (c *checker) floor(key uint32) time.Duration { return time.Duration(c.floors[key].Load()) }

// acknowledged notes that key was set by a write sent when all those stamped before settled had been answered.
func (c *checker) acknowledged(key uint32, settled time.Duration) {
	raise(&c.floors[key], int64(settled))
}

// raise makes x at least least.
func raise(x *atomic.Int64, least int64) {
	for old := x.Load(); old < least && !x.CompareAndSwap(old, least); {
		old = x.Load()
	}
}

// doubt notes that w may take effect at any time, or never.
func (c *checker) doubt(w write) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.doubtful) < maxDoubtful {
		c.doubtful[w] = struct{}{}
	}
}

func (c *checker) doubted(w write) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.doubtful[w]
	return ok || len(c.doubtful) == maxDoubtful
}

// judge says what is wrong with value as the answer to a read of key that was
// sent when its floor was floor. A nil value is an absent key. If shared, other
// generators write the key too.
func (c *checker) judge(key uint32, floor time.Duration, value []byte, shared bool) error {
	if value == nil {
		if floor > 0 {
			return c.wrong(key, "is absent after an acknowledged write")
		}
		return nil
	}
	var header [headerSize / 2]byte
	if len(value) < MinValue || len(value) > MaxValue {
		return c.wrong(key, "has a value of %d bytes, which no load wrote", len(value))
	}
	_, err := hex.Decode(header[:], value[:headerSize])
	w := write{binary.BigEndian.Uint32(header[:]), time.Duration(binary.BigEndian.Uint64(header[8:]))}
	writer := binary.BigEndian.Uint32(header[4:])
	ours := writer == c.writer
	switch {
	case err != nil || !bytes.Equal(value[headerSize:], c.fill(w, len(value))):
		return c.wrong(key, "has a value that no load wrote: %.60q", value)
	case w.key != key:
		return c.wrong(key, "has the value of %s", c.appendKey(nil, w.key))
	case !ours && !shared && floor > 0:
		return c.wrong(key, "has an earlier load's value after an acknowledged write")
	case !ours && shared && c.sightings.note(w, writer) < floor:
		return c.wrong(key, "still has another load's value that was read before an acknowledged write was sent")
	case ours && w.stamp < floor && !c.doubted(w):
		return c.wrong(key, "has the value sent at %v, which an acknowledged write sent after %v replaced", w.stamp, floor)
	}
	return nil
}

func (c *checker) wrong(key uint32, format string, args ...any) error {
	return fmt.Errorf("%s %s", c.appendKey(nil, key), fmt.Sprintf(format, args...))
}

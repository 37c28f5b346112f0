package eval

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// pages holds the entries of a byteTable. It grows by a page at a time, so a large table is never copied to grow.
// An entry is padded to whole words:
//
//	| key's length | value's length | share of the digest | key | value |
//	| 4            | 4              | 8                   |     |       |
type pages struct {
	list [][]byte
	size int // of all the entries, dead ones included
}

const (
	word      = 8
	entryHead = 16
	// An entry's address is 32 bits: the number of its page from 1, and its offset there in words.
	pageBits = 19
	maxPage  = word << pageBits
	maxPages = 1<<(32-pageBits) - 1
	minPage  = 1 << 10
)

// stored is an entry, and whatever follows it in its page.
type stored []byte

func (p *pages) at(address uint32) stored {
	return p.list[address>>pageBits-1][address&(1<<pageBits-1)*word:]
}

func (s stored) parts() (key, v []byte) {
	k := int(binary.LittleEndian.Uint32(s))
	n := int(binary.LittleEndian.Uint32(s[4:]))
	return s[entryHead:][:k], s[entryHead+k:][:n]
}

func (s stored) share() uint64         { return binary.LittleEndian.Uint64(s[word:]) }
func (s stored) setShare(share uint64) { binary.LittleEndian.PutUint64(s[word:], share) }

func entrySize(key, v int) int { return (entryHead + key + v + word - 1) / word * word }

func addressOf(page, offset int) uint32 { return uint32(page+1)<<pageBits | uint32(offset/word) }

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// isFull reports whether the addresses may run out within a batch of puts.
func (p *pages) isFull() bool { return len(p.list)+maxBatch >= maxPages }

// add stores an entry, and gives its address.
func (p *pages) add(key, v string, share uint64) uint32 {
	size := entrySize(len(key), len(v))
	last := len(p.list) - 1
	if last < 0 || len(p.list[last])+size > cap(p.list[last]) || len(p.list[last]) >= maxPage {
		p.list = append(p.list, make([]byte, 0, max(size, min(max(p.size/4, minPage), maxPage))))
		last++
	}
	offset := len(p.list[last])
	p.list[last] = p.list[last][:offset+size]
	p.size += size
	s := stored(p.list[last][offset:])
	binary.LittleEndian.PutUint64(s, uint64(len(key))|uint64(len(v))<<32)
	s.setShare(share)
	copy(s[entryHead:], key)
	copy(s[entryHead+len(key):], v)
	return addressOf(last, offset)
}

func (p *pages) clone() pages {
	c := pages{size: p.size}
	for _, page := range p.list {
		c.list = append(c.list, slices.Clone(page))
	}
	return c
}

// drain visits each entry in order with its address, and lets go of each page that it has finished.
func (p *pages) drain(visit func(address uint32, s stored)) {
	for i, page := range p.list {
		for offset := 0; offset < len(page); {
			s := stored(page[offset:])
			visit(addressOf(i, offset), s)
			key, v := s.parts()
			offset += entrySize(len(key), len(v))
		}
		p.list[i] = nil
	}
}

package eval

import (
	"encoding/binary"
	"unsafe"
)

// pages holds the entries of an entrySet. It grows by a page at a time, so a large table is never copied to grow.
// An entry is padded to whole words:
//
//	| key's length | value's length | a bit for each holder | key | value |
//	| 4            | 4              | 8                     |     |       |
type pages struct {
	list   [][]byte
	size   int              // of all the entries, freed ones included
	unused int              // of the freed ones
	freed  map[int][]uint32 // their addresses, by size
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

func (s stored) parts() (key, v string) {
	k := int(binary.LittleEndian.Uint32(s))
	n := int(binary.LittleEndian.Uint32(s[4:]))
	return view(s[entryHead:][:k]), view(s[entryHead+k:][:n])
}

func (s stored) holders() uint64           { return binary.LittleEndian.Uint64(s[word:]) }
func (s stored) setHolders(holders uint64) { binary.LittleEndian.PutUint64(s[word:], holders) }

func entrySize(key, v string) int { return (entryHead + len(key) + len(v) + word - 1) / word * word }

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// add stores an entry, and gives its address.
func (p *pages) add(key, v string, holders uint64) uint32 {
	address := p.allocate(entrySize(key, v))
	s := p.at(address)
	binary.LittleEndian.PutUint64(s, uint64(len(key))|uint64(len(v))<<32)
	s.setHolders(holders)
	copy(s[entryHead:], key)
	copy(s[entryHead+len(key):], v)
	return address
}

func (p *pages) allocate(size int) uint32 {
	if freed := p.freed[size]; len(freed) > 0 {
		p.freed[size] = freed[:len(freed)-1]
		p.unused -= size
		return freed[len(freed)-1]
	}
	last := len(p.list) - 1
	if last < 0 || len(p.list[last])+size > cap(p.list[last]) || len(p.list[last]) >= maxPage {
		p.list = append(p.list, make([]byte, 0, max(size, min(max(p.size/8, minPage), maxPage))))
		last++
	}
	offset := len(p.list[last])
	p.list[last] = p.list[last][:offset+size]
	p.size += size
	return uint32(last+1)<<pageBits | uint32(offset/word)
}

// free lets another entry of the same size take the place of one that has no holder.
func (p *pages) free(address uint32) {
	if p.freed == nil {
		p.freed = map[int][]uint32{}
	}
	size := entrySize(p.at(address).parts())
	p.freed[size] = append(p.freed[size], address)
	p.unused += size
}

// isWasteful reports whether a third or more is unused.
func (p *pages) isWasteful() bool { return 3*p.unused > p.size+8192 }

// eachEntry visits the entries of a page that have one of some holders.
func eachEntry(page []byte, holders uint64, visit func(s stored)) {
	for len(page) > 0 {
		s := stored(page)
		page = page[entrySize(s.parts()):]
		if s.holders()&holders != 0 {
			visit(s)
		}
	}
}

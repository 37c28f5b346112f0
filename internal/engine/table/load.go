package table

import (
	"math/bits"

	"instep/runtime/digest"
	"instep/runtime/wire"
)

// A restart reads whole tables. See journal/fast-restart.md.
const (
	// A table of at least loadFrom entries is read into pages that are made for it, with at most loadCount in the average one.
	loadFrom, loadCount = 2048, 340
	// Entries are read loadBytes at a time, which is enough to fill many pages.
	loadBytes = 512 << 10
)

// Read reads a count, and as many keys with their values. Any order will do, but that of Scan is the fastest.
func Read(r *wire.Reader) (t Table) {
	left := r.Count()
	if left < loadFrom {
		for ; left > 0 && !r.Bad(); left-- {
			t.Put(r.Text(), r.Text())
		}
		return t
	}
	var batch []put
	scratch := make([]byte, min(r.Left(), loadBytes+maxKey+maxValue))
	for left > 0 && !r.Bad() {
		r.FetchInto(scratch) // the pages have copies of the last batch
		batch = batch[:0]
		bytes := 0
		for ; len(batch) < left && bytes < loadBytes; bytes += batch[len(batch)-1].room() {
			key := r.Text()
			batch = append(batch, put{pair: pair{key, r.Text()}, hash: digest.String(key)})
		}
		if t.state == nil {
			t.state = newSized(left, bytes/len(batch))
		}
		t.putAll(batch)
		left -= len(batch)
	}
	return t
}

func (p *put) room() int { return room(p.key, p.value) }

// newSized makes empty pages that need not split to take count entries of about this many bytes each.
func newSized(count, bytes int) *state {
	most := min(loadCount, splitBytes*3/4/min(bytes, maxValue))
	s := &state{owner: owners.Add(1), depth: uint(bits.Len(uint((count - 1) / most)))}
	s.pages = make([]*page, 1<<s.depth)
	for i := range s.pages {
		s.pages[i] = newPage(s.owner, s.depth, count>>s.depth, 0)
	}
	return s
}

// putAll puts entries, and first makes room for all that go to one page, so that it is moved only once.
func (s *state) putAll(batch []put) {
	needs := map[*page]int{}
	for i := range batch {
		if e := &batch[i]; !isLarge(e.key, e.value) {
			needs[s.pages[s.place(e.hash)]] += e.room()
		}
	}
	for p, need := range needs {
		p.reserve(min(need, splitBytes), len(p.data)/16)
	}
	for i := range batch {
		e := &batch[i]
		s.sweep.noteEdit(e.hash)
		s.put(e.hash, e.key, e.value)
	}
}

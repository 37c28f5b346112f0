package data

// Clear is m := <<>>, for a map that is filled again and again. It keeps the pages, unless most are unused.
func (m *Map[K, V, O]) Clear() {
	if m.size == 0 {
		return
	}
	const keysPerLeaf = pageKeys / 16 // at least, on average
	if m.root.owner.shared || m.root.empty(m.root.owner) > int(m.size)/keysPerLeaf+pageKeys {
		m.root = nil
	}
	m.size = 0
}

// empty removes the entries under p, and gives the number of leaves. Pages that are not o's are replaced.
func (p *page[K, V]) empty(o *owner) (leaves int) {
	p.recent = nil
	p.sum.Store(0)
	if p.kids == nil {
		clear(p.keys)
		clear(p.values)
		p.keys = p.keys[:0]
		p.values = p.values[:0]
		return 1
	}
	for i := range p.kids {
		p.kids[i] = p.kids[i].own(o)
		leaves += p.kids[i].empty(o)
	}
	return leaves
}

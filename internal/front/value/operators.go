package value

// Range makes the set of n integers that starts at from.
func (a *Arena) Range(from int64, n int) Value {
	if from == 1 && n < len(firstRanges) {
		return firstRanges[n]
	}
	return a.newRange(from, n)
}

func (a *Arena) newRange(from int64, n int) Value {
	v, items := a.NewSet(n)
	for i := range items {
		items[i] = Int(from + int64(i))
	}
	return v
}

// Domain is DOMAIN f.
func (a *Arena) Domain(f Value) Value {
	f = f.Plain()
	if f.Kind() == KindSeq {
		return a.Range(1, f.Len())
	}
	return f.domain()
}

// Replace is the Seq or Func f with x as its i-th item, counted from 0.
func (a *Arena) Replace(f Value, i int, x Value) Value {
	old := f.Items()
	if old[i] == x {
		return f
	}
	g, items := a.alloc(f.Kind(), len(old))
	if f.Kind() == KindFunc {
		g.header().p = f.header().p
		g.n |= f.n & flagTempDomain
	}
	copy(items, old)
	items[i] = x
	return g
}

// Append is Append(s, x).
func (a *Arena) Append(s, x Value) Value {
	v, items := a.alloc(KindSeq, s.Len()+1)
	items[copy(items, s.Items())] = x
	return v
}

// Concat is s \o t, for sequences.
func (a *Arena) Concat(s, t Value) Value {
	if s.Len() == 0 {
		return t
	} else if t.Len() == 0 {
		return s
	}
	v, items := a.alloc(KindSeq, s.Len()+t.Len())
	copy(items[copy(items, s.Items()):], t.Items())
	return v
}

// shrink cuts a set that was just made down to its first n items.
func shrink(set Value, n int) Value {
	if n == 0 {
		return EmptySet
	}
	return Value{set.p, set.n&^lenMask | uint64(n)}
}

// Union is s \cup t.
func (a *Arena) Union(s, t Value) Value {
	if s.Len() < t.Len() {
		s, t = t, s
	}
	if t.Len() == 0 {
		return s
	}
	rest := s.Items()
	v, out := a.alloc(KindSet, s.Len()+t.Len())
	n := 0
	for _, x := range t.Items() {
		i, found := search(rest, x)
		n += copy(out[n:], rest[:i])
		rest = rest[i:]
		if !found {
			out[n] = x
			n++
		}
	}
	n += copy(out[n:], rest)
	if n == s.Len() {
		return s
	}
	return shrink(v, n)
}

// Filter is the set of the elements of s that pass.
func (a *Arena) Filter(s Value, pass func(Value) bool) Value {
	v, out := a.NewSet(s.Len())
	n := 0
	for _, x := range s.Items() {
		if pass(x) {
			out[n] = x
			n++
		}
	}
	if n == s.Len() {
		return s
	}
	return shrink(v, n)
}

// Put is (key :> x) @@ f.
func (a *Arena) Put(f, key, x Value) Value {
	f = f.Plain()
	if i := f.Index(key); i >= 0 {
		return a.Replace(f, i, x)
	}
	keys := a.Domain(f).Items()
	at, _ := search(keys, key)
	insert := func(to, from []Value, x Value) {
		copy(to, from[:at])
		to[at] = x
		copy(to[at+1:], from[at:])
	}
	domain, newKeys := a.alloc(KindSet, len(keys)+1)
	insert(newKeys, keys, key)
	g, values := a.NewFunc(domain)
	insert(values, f.Items(), x)
	return g
}

// Merge is f @@ g.
func (a *Arena) Merge(f, g Value) Value {
	if g.Len() == 0 {
		return f
	} else if f.Len() == 0 {
		return g
	}
	f = f.Plain()
	g = g.Plain()
	if f.Len() == 1 {
		return a.Put(g, f.Key(0), f.Items()[0])
	}
	domain := a.Union(a.Domain(f), a.Domain(g))
	h, values := a.NewFunc(domain)
	for i, key := range domain.Items() {
		x, ok := f.Get(key)
		if !ok {
			x, _ = g.Get(key)
		}
		values[i] = x
	}
	return h
}

// Restrict is f on those of its keys that pass.
func (a *Arena) Restrict(f Value, pass func(key Value) bool) Value {
	f = f.Plain()
	domain := a.Filter(a.Domain(f), pass)
	if domain.Len() == f.Len() {
		return f
	}
	g, values := a.NewFunc(domain)
	from := 0
	for i, key := range domain.Items() {
		for f.Key(from) != key {
			from++
		}
		values[i] = f.Items()[from]
	}
	return g
}

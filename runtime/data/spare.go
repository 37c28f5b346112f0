package data

import "sync"

// Memory that serves one batch is given back after it. The next node to take a batch
// then finds it in the cache, and a host needs it once, and not once for each node.

// pools has a *sync.Pool of *T for each type T, by a nil *T.
var pools sync.Map

func poolOf[T any]() *sync.Pool {
	pool, ok := pools.Load((*T)(nil))
	if !ok {
		pool, _ = pools.LoadOrStore((*T)(nil), &sync.Pool{New: func() any { return new(T) }})
	}
	return pool.(*sync.Pool)
}

// takeSpare gives a T that has been given back, or else a zero one.
func takeSpare[T any]() *T { return poolOf[T]().Get().(*T) }

func giveBack[T any](spare *T) { poolOf[T]().Put(spare) }

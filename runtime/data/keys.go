package data

import "strings"

// A search of a page of strings would miss the cache at each key that it compares. In a large map,
// the keys of a page therefore lie side by side in one string, which also leaves the collector less to do.

const (
	largeMap = 4096 // entries
	// maxPacked is the most bytes of keys that are copied when a page gets one more.
	maxPacked = 2048
)

// pack moves a page's keys together, if they are strings.
func (p *page[K, V]) pack() {
	keys, ok := any(&p.keys).(*[]string)
	if !ok {
		return
	}
	size := 0
	for _, key := range *keys {
		size += len(key)
	}
	if size > maxPacked {
		return
	}
	all := strings.Join(*keys, "")
	for i, key := range *keys {
		(*keys)[i] = all[:len(key)]
		all = all[len(key):]
	}
}

// warm reads a byte from each part of a page's keys, if they are strings, so that the misses of a search overlap.
//
//go:noinline
func (p *page[K, V]) warm() (sum byte) {
	keys, ok := any(&p.keys).(*[]string)
	if !ok {
		return 0
	}
	for i := 0; i < len(*keys); i += 2 {
		if key := (*keys)[i]; key != "" {
			sum += key[len(key)-1]
		}
	}
	return sum
}

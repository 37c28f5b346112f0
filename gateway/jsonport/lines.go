package jsonport

import (
	"cmp"
	"slices"
)

// maxRuns bounds a lineIndex. It is above maxOwed, so a client that is answered in order never meets it.
const maxRuns = 4 * maxOwed

// lineIndex gives the line of each request of a connection. The two numbers differ
// by the lines that were no requests, so it keeps only the places where that changes.
type lineIndex []run

// run is requests on consecutive lines, given by the first.
type run struct{ seq, line int64 }

// add notes the line of the next request.
func (x *lineIndex) add(seq, line int64) {
	if x.find(seq) == line {
		return
	}
	if len(*x) == maxRuns {
		*x = (*x)[1:]
	}
	*x = append(*x, run{seq, line})
}

// find gives 0 for a request that is older than any that the index has.
func (x *lineIndex) find(seq int64) int64 {
	i, found := slices.BinarySearchFunc(*x, seq, func(r run, seq int64) int { return cmp.Compare(r.seq, seq) })
	if !found {
		i--
	}
	if i < 0 {
		return 0
	}
	return (*x)[i].line + seq - (*x)[i].seq
}

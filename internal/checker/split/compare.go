package split

import (
	"context"
	"maps"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// The comparison lets clients see each reply of the split model as soon as it arrives, which leaves the unsplit model
// the least room: if it can explain that, it can explain the same replies seen later. Its own replies may take any time.

type bitset []uint64

func newBitset(n int) bitset { return make(bitset, (n+63)/64) }

// add reports whether i is new.
func (b bitset) add(i uint32) bool {
	old := b[i/64]
	b[i/64] |= 1 << (i % 64)
	return b[i/64] != old
}

func (b bitset) has(i uint32) bool { return b[i/64]&(1<<(i%64)) != 0 }

// follower follows histories through the split model.
type follower struct {
	*graph
	events []string // by label
	marked bitset   // all clear between uses
}

// step is an event, and the states that it leads to, sorted.
type step struct {
	label uint32
	to    []uint32
}

// after gives each event that can come next from one of the states. Steps that clients cannot see may go before it,
// and reached has the states that those lead through.
func (f *follower) after(states []uint32) (next map[string]*step, reached []uint32) {
	next = map[string]*step{}
	queue := slices.Clone(states)
	for _, s := range queue {
		f.marked.add(s)
	}
	for i := 0; i < len(queue); i++ {
		for _, e := range f.From(queue[i]) {
			if event := f.events[e.Label]; event != "" {
				if next[event] == nil {
					next[event] = &step{label: e.Label}
				}
				next[event].to = append(next[event].to, e.To)
			} else if f.marked.add(e.To) {
				queue = append(queue, e.To)
			}
		}
	}
	for _, s := range queue {
		f.marked[s/64] = 0
	}
	for _, step := range next {
		step.to = sortedSet(step.to)
	}
	return next, queue
}

func sortedSet[T uint32 | world](items []T) []T {
	slices.Sort(items)
	return slices.Compact(items)
}

func hashOf[T uint32 | world](items []T) xxh3.Uint128 {
	return xxh3.Hash128(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), int(unsafe.Sizeof(T(0)))*len(items)))
}

// mostCandidates is among how many histories one is chosen to be shown.
const mostCandidates = 32

// extraHistory finds a short history that split has and unsplit has not, or nil. It prefers one that ends in a reply,
// as a request can differ only because a client of the model looks at more than its port, and then one whose replies
// the model's clients all take. It follows each history with the set of states that it can lead to in each graph,
// and counts the pairs of sets that it met. lone is the first step on the way that a constraint drops in split alone.
func extraHistory(ctx context.Context, split, unsplit *graph) (extra []string, lone *loneOverrun, classes int) {
	type pair struct {
		history []string
		split   []uint32
		unsplit []world
	}
	f := &follower{graph: split, marked: newBitset(split.States())}
	for label := range split.Labels {
		f.events = append(f.events, split.event(uint32(label)))
	}
	x := newExplainer(unsplit)
	candidates := 0
	seen := map[[2]xxh3.Uint128]bool{}
	for queue := []pair{{nil, split.initial(), x.first()}}; len(queue) > 0 && ctx.Err() == nil; {
		p := queue[0]
		queue[0] = pair{}
		queue = queue[1:]
		has, reached := f.after(p.split)
		options := x.after(p.unsplit)
		if lone == nil {
			lone = findLoneOverrun(p.history, split, reached, unsplit, options.reached)
		}
		for _, event := range slices.Sorted(maps.Keys(has)) {
			history := append(slices.Clip(p.history), event)
			replies := split.replies[has[event].label]
			allowed := options.acts[event]
			if len(replies) > 0 {
				allowed = x.seeing(options, replies)
			} else if restart, isFault := split.restarts[event]; isFault {
				// Clients do not see a fault, so the unsplit model may have it, a milder one or none.
				allowed = sortedSet(slices.Concat(allowed, options.acts[restart], p.unsplit))
			}
			if len(allowed) == 0 {
				if extra == nil || len(replies) > 0 && candidates == 0 {
					extra = history
				}
				if len(replies) == 0 {
					continue
				}
				if _, allTaken := split.pathOf(history); allTaken {
					return history, lone, len(seen) + 1
				} else if candidates++; candidates == mostCandidates {
					return extra, lone, len(seen) + 1
				}
				continue
			}
			if key := [2]xxh3.Uint128{hashOf(has[event].to), hashOf(allowed)}; !seen[key] {
				seen[key] = true
				queue = append(queue, pair{history, has[event].to, allowed})
			}
		}
	}
	return extra, lone, len(seen) + 1
}

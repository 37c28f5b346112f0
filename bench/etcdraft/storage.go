package etcdraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// storage is a group's recent entries. It is raft.MemoryStorage without the lock, and makes snapshots only when asked.
type storage struct {
	entries  []pb.Entry // the first is only the index and term of the last one dropped
	bytes    int
	hard     pb.HardState
	members  pb.ConfState
	snapshot func() pb.Snapshot
	marks    [4]uint64 // the applied index at each of the last beats
}

func (s *storage) base() uint64 { return s.entries[0].Index }

func (s *storage) after(index uint64) []pb.Entry { return s.entries[index+1-s.base():] }

func (s *storage) InitialState() (pb.HardState, pb.ConfState, error) { return s.hard, s.members, nil }
func (s *storage) FirstIndex() (uint64, error)                       { return s.base() + 1, nil }
func (s *storage) LastIndex() (uint64, error)                        { return s.base() + uint64(len(s.entries)) - 1, nil }
func (s *storage) Snapshot() (pb.Snapshot, error)                    { return s.snapshot(), nil }

func (s *storage) Term(i uint64) (uint64, error) {
	if i < s.base() {
		return 0, raft.ErrCompacted
	} else if i-s.base() >= uint64(len(s.entries)) {
		return 0, raft.ErrUnavailable
	}
	return s.entries[i-s.base()].Term, nil
}

func (s *storage) Entries(lo, hi, maxSize uint64) ([]pb.Entry, error) {
	if lo <= s.base() {
		return nil, raft.ErrCompacted
	}
	entries := s.after(lo - 1)[:hi-lo]
	size := uint64(0)
	for i := range entries {
		size += uint64(entries[i].Size())
		if size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (s *storage) append(entries []pb.Entry) {
	if len(entries) == 0 {
		return
	}
	if replaced := s.after(entries[0].Index - 1); len(replaced) > 0 {
		s.bytes -= weigh(replaced)
		s.entries = slices.Clip(s.entries[:len(s.entries)-len(replaced)])
	}
	s.entries, s.bytes = append(s.entries, entries...), s.bytes+weigh(entries)
}

// drop forgets the entries up to index. Raft may still hold slices of the old array.
func (s *storage) drop(index uint64) {
	if index > s.base() {
		kept := append(make([]pb.Entry, 0, len(s.entries)+len(s.entries)/8), s.entries[index-s.base():]...)
		kept[0].Data = nil
		s.entries, s.bytes = kept, weigh(kept)
	}
}

func weigh(entries []pb.Entry) (bytes int) {
	for i := range entries {
		bytes += len(entries[i].Data)
	}
	return bytes
}

package sim

import (
	"slices"
	"syscall"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
)

// buffer is one half of a log's tail, as a process has it.
type buffer struct {
	mount  *Mount
	name   string
	memory []byte
}

// Buffer implements wal.Disk.
func (m *Mount) Buffer(name string) (wal.Buffer, error) {
	return &buffer{mount: m, name: name, memory: slices.Clone(m.Tail[name])}, nil
}

func (b *buffer) Resize(size int) ([]byte, error) {
	m := b.mount
	if m.dead {
		return nil, syscall.EIO
	} else if m.NoMemory && len(b.memory) > 0 && size > len(b.memory) && size > 4*pageSize {
		return nil, syscall.ENOSPC
	}
	resized := make([]byte, size)
	copy(resized, b.memory)
	b.memory = resized
	m.Tail[b.name] = resized
	return resized, nil
}

// Store may end the process, which then leaves any of the bytes unwritten.
func (b *buffer) Store(p []byte, offset int) {
	m := b.mount
	copy(b.memory[offset:], p)
	if m.dead || m.change() == nil {
		return
	}
	if left := m.Tail[b.name]; len(left) >= offset+len(p) && m.world.Rand.IntN(2) == 0 {
		clear(left[offset+m.world.Rand.IntN(len(p)+1) : offset+len(p)])
	}
}

// CopyFlushed is what a copy of the folder would hold if the tail's blocks were in their segments.
func (d *Disk) CopyFlushed() map[string][]byte {
	files := d.Copy()
	folder, err := record.List(d)
	if err != nil || len(folder.Segments) == 0 {
		return files
	}
	in := folder.Read(0)
	defer in.Close()
	for in.Next() {
		if block, err := in.Bytes(); err == nil && block != "" {
			name := record.SegmentName(in.Segment.Number)
			files[name] = change{at: int(in.Start - in.Segment.Start.Position), data: []byte(block)}.apply(files[name])
		}
	}
	return files
}

// CopyTail is what a copy of the tail's files would hold.
func (d *Disk) CopyTail() map[string][]byte {
	files := map[string][]byte{}
	for name, data := range d.Tail {
		files[name] = slices.Clone(data)
	}
	return files
}

package mirror

import (
	"io"
	"io/fs"
	"time"
)

// A file is read ahead in windows that grow from minRead to maxRead bytes.
const minRead, maxRead = 32 << 10, 4 << 20

// openFile is a holder's file, as long as it was when it was listed.
type openFile struct {
	heldFile
	log    LogID
	offset int64 // of the next Read
	window []byte
	start  int64 // of the window
}

// ReadAt implements io.ReaderAt, for one goroutine at a time.
func (f *openFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < f.start || at >= f.start+int64(len(f.window)) {
			size := min(max(len(p)-n, 2*len(f.window), minRead), maxRead)
			f.start = at
			if f.window, err = f.holder.read(fileRange{f.log, f.Name, at, size}); err != nil {
				return n, err
			} else if len(f.window) == 0 {
				return n, io.EOF
			}
		}
		n += copy(p[n:], f.window[at-f.start:])
	}
	return n, nil
}

// Read implements fs.File.
func (f *openFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

// Stat implements fs.File.
func (f *openFile) Stat() (fs.FileInfo, error) { return fileInfo{f.file}, nil }

// Close implements fs.File.
func (f *openFile) Close() error { return nil }

// fileInfo is a file as an fs.FileInfo.
type fileInfo struct{ file file }

func (i fileInfo) Name() string       { return i.file.Name }
func (i fileInfo) Size() int64        { return i.file.Size }
func (i fileInfo) Mode() fs.FileMode  { return 0o400 }
func (i fileInfo) ModTime() time.Time { return time.Unix(0, i.file.Modified) }
func (i fileInfo) IsDir() bool        { return false }
func (i fileInfo) Sys() any           { return nil }

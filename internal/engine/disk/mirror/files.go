package mirror

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/runtime/wire"
)

// A machine's Files are what it has of the recording, as one read-only tree:
//
//	data/3/       host 3's data folder, with its tail
//	witness/3     its witness
//	receipt/3     its receipt
//	copies/       as in the cluster's folder
//	bin/, design/ the same, for a machine that joins
//	tables.json   the same, for an upgrade from another folder

// FilesPath is where FilesHandler is served. Requests are POSTs, so that the clients' password does not open it.
const FilesPath = "/v1/log/files"

// ErrUnavailable is in the error of reading a file on a machine that does not answer.
var ErrUnavailable = errors.New("the machine does not answer")

// DataOf gives a host's data folder in its machine's Files.
func DataOf(files fs.FS, host int) fs.FS { return sub(files, "data/"+strconv.Itoa(host)) }

// WitnessOf reads a host's witness file in its machine's Files.
func WitnessOf(files fs.FS, host int) ([]byte, error) {
	return fs.ReadFile(files, "witness/"+strconv.Itoa(host))
}

// ReceiptOf reads a host's receipt in its machine's Files. It gives nil if there is none that can be read.
func ReceiptOf(files fs.FS, host int) *record.Receipt {
	file, _ := record.ReadFile(files, "receipt/"+strconv.Itoa(host))
	return record.ReadReceipt(file)
}

func sub(files fs.FS, folder string) fs.FS {
	dir, _ := fs.Sub(files, folder) // the name is valid
	return dir
}

// Files gives this machine's Files.
func Files(c *deploy.Cluster) fs.FS { return localFiles{cluster: c} }

// UnwitnessedFiles is Files without what some hosts have in the machine's memory: their witnesses and their tails.
func UnwitnessedFiles(c *deploy.Cluster, hosts []int) fs.FS { return localFiles{c, hosts} }

type localFiles struct {
	cluster     *deploy.Cluster
	unwitnessed []int
}

// Open implements fs.FS.
func (l localFiles) Open(name string) (fs.File, error) {
	top, rest, _ := strings.Cut(name, "/")
	number, file, _ := strings.Cut(rest, "/")
	host, err := strconv.Atoi(number)
	c := l.cluster.Knowing(host)
	isHost := err == nil && host >= 0 && host < len(c.Hosts)
	switch {
	case !fs.ValidPath(name):
	case top == copiesFolder || name == deploy.ShapesFile || slices.Contains(deploy.ProgramFolders, top):
		return os.DirFS(c.Dir).Open(name)
	case top == "data" && slices.Contains(l.unwitnessed, host):
		return os.DirFS(c.DataDir(host)).Open(path.Clean(file))
	case top == "data" && isHost:
		return record.DirFS(c.DataDir(host), c.Witness(host)).Open(path.Clean(file))
	case top == "witness" && isHost && !slices.Contains(l.unwitnessed, host):
		return os.Open(c.Witness(host))
	case top == "receipt" && isHost:
		return os.Open(c.Receipt(host))
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

// fileRequest asks for some bytes of a file, or for a folder's entries. The answer is empty if there is no such
// name. Otherwise it is a String with the JSON of a list of entries, the first being the file's own, and then the bytes.
type fileRequest struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Size   int    `json:"size"`
	// Sequel asks for that instead, as if it were a file.
	Sequel *sequel `json:"sequel,omitempty"`
}

// maxRead bounds one answer, and is how far a checkpoint is read ahead.
const maxRead = 4 << 20

// FilesHandler serves Files. The caller checks the token.
func FilesHandler(files fs.FS) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request fileRequest
		err := json.NewDecoder(r.Body).Decode(&request)
		var answer []byte
		if err == nil {
			answer, err = request.answer(files)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
		_, _ = w.Write(answer) // the caller sees a broken answer
	})
}

func (r fileRequest) answer(files fs.FS) ([]byte, error) {
	if r.Sequel != nil {
		frames, err := r.Sequel.read(files)
		return append(wire.AppendString(nil, "[{}]"), frames...), err
	}
	f, err := files.Open(r.Name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	entries := []entry{entryOf(info)}
	if info.IsDir() {
		children, err := fs.ReadDir(files, r.Name)
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			if info, err := child.Info(); err == nil { // it may have been removed since
				entries = append(entries, entryOf(info))
			}
		}
	}
	text, _ := json.Marshal(entries) // its types cannot fail
	answer := wire.AppendString(nil, string(text))
	size := min(int64(min(r.Size, maxRead)), info.Size()-r.Offset)
	if info.IsDir() || size <= 0 {
		return answer, nil
	}
	head := len(answer)
	answer = append(answer, make([]byte, size)...)
	n, err := f.(io.ReaderAt).ReadAt(answer[head:], r.Offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	return answer[:head+n], nil
}

// Poster sends a request as JSON to FilesPath on one machine, and reads the answer into a buffer.
type Poster func(ctx context.Context, request json.RawMessage, answer *bytes.Buffer) error

// RemoteFiles gives the Files of another machine, until ctx ends.
func RemoteFiles(ctx context.Context, post Poster) fs.FS { return &remoteFiles{ctx, post} }

type remoteFiles struct {
	ctx  context.Context
	post Poster
}

// ask gives data that lies in answer, which it empties first.
func (r *remoteFiles) ask(request fileRequest, answer *bytes.Buffer) (entries []entry, data []byte, err error) {
	text, _ := json.Marshal(request) // its types cannot fail
	answer.Reset()
	answer.Grow(min(request.Size, maxRead) + 2*bytes.MinRead)
	if err := r.post(r.ctx, text, answer); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if answer.Len() == 0 {
		return nil, nil, &fs.PathError{Op: "open", Path: request.Name, Err: fs.ErrNotExist}
	}
	in := wire.NewReader(frozen(answer.Bytes()))
	if err := json.Unmarshal([]byte(in.Text()), &entries); err != nil || len(entries) == 0 {
		return nil, nil, fmt.Errorf("%w: its answer is malformed", ErrUnavailable)
	}
	return entries, answer.Bytes()[in.Offset():], nil
}

// Open implements fs.FS.
func (r *remoteFiles) Open(name string) (fs.File, error) {
	f := &remoteFile{files: r, name: name}
	_, f.isCheckpoint = record.CheckpointOf(path.Base(name))
	if _, err := f.Stat(); err != nil {
		return nil, err
	}
	return f, nil
}

// ReadDir implements fs.ReadDirFS.
func (r *remoteFiles) ReadDir(name string) (list []fs.DirEntry, _ error) {
	entries, _, err := r.ask(fileRequest{Name: name}, new(bytes.Buffer))
	if err != nil {
		return nil, err
	}
	for _, e := range entries[1:] {
		list = append(list, fs.FileInfoToDirEntry(e))
	}
	return list, nil
}

// remoteFile is an open file on another machine, for one goroutine at a time.
type remoteFile struct {
	files        *remoteFiles
	name         string
	isCheckpoint bool  // so it never changes, and can be read ahead
	offset       int64 // of the next Read
	answer       bytes.Buffer
	window       []byte // in that
	start        int64  // of the window
}

// ReadAt implements io.ReaderAt.
func (f *remoteFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if !f.isCheckpoint || at < f.start || at >= f.start+int64(len(f.window)) {
			size := len(p) - n
			if f.isCheckpoint {
				size = max(size, 4*len(f.window))
			}
			f.start = at
			if _, f.window, err = f.files.ask(fileRequest{Name: f.name, Offset: at, Size: size}, &f.answer); err != nil {
				return n, err
			}
			if len(f.window) == 0 {
				return n, io.EOF
			}
		}
		n += copy(p[n:], f.window[at-f.start:])
	}
	return n, nil
}

// Read implements fs.File.
func (f *remoteFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

// Stat implements fs.File.
func (f *remoteFile) Stat() (fs.FileInfo, error) {
	entries, _, err := f.files.ask(fileRequest{Name: f.name}, new(bytes.Buffer))
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// Close implements fs.File.
func (f *remoteFile) Close() error { return nil }

// entry is a file or a folder on another machine. It implements fs.FileInfo.
type entry struct {
	Base   string      `json:"name"`
	Bytes  int64       `json:"size"`
	Access fs.FileMode `json:"mode"`
}

func entryOf(info fs.FileInfo) entry { return entry{info.Name(), info.Size(), info.Mode()} }

func (e entry) Name() string       { return e.Base }
func (e entry) Size() int64        { return e.Bytes }
func (e entry) Mode() fs.FileMode  { return e.Access }
func (e entry) ModTime() time.Time { return time.Time{} }
func (e entry) IsDir() bool        { return e.Access.IsDir() }
func (e entry) Sys() any           { return nil }

package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
)

// holder is one host's files: its own log, and the copies that it keeps.
type holder interface {
	// holdings lists what it has of a host's logs.
	holdings(host int) ([]holding, error)
	// blocks gives what follows a place. It has an error if the holder does not have that log.
	blocks(logPlace) (record.Piece, error)
	// read gives those of some bytes of a file that there are.
	read(fileRange) ([]byte, error)
	// witness gives the holder's own witness file, or nil.
	witness() []byte
}

// holding is a folder with one log.
type holding struct {
	LogID
	// Own says that it is the host's data folder. Its Log is 0 if no segment there has a whole header.
	Own         bool   `json:"own"`
	Damaged     bool   `json:"damaged,omitempty"` // its Log is 0, though it has held a log
	Segments    []file `json:"segments"`
	Checkpoints []file `json:"checkpoints"`
}

type logPlace struct {
	LogID
	At record.Cursor `json:"at"`
	// Limit is about the most bytes to give, if more than pieceSize.
	Limit int `json:"limit,omitempty"`
}

type fileRange struct {
	LogID
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Size   int    `json:"size"`
}

var errNotHeld = errors.New("it does not have that log")

// shelf is a holder on this machine.
type shelf struct {
	cluster *deploy.Cluster
	host    int
}

// folder is where the shelf would have a log.
func (s shelf) folder(id LogID) fs.FS {
	if id.Host == s.host {
		return record.DirFS(s.cluster.DataDir(s.host), s.cluster.Witness(s.host))
	}
	return os.DirFS(filepath.Join(Dir(s.cluster, s.host), id.folder()))
}

func (s shelf) holdings(host int) (held []holding, _ error) {
	if host == s.host {
		own := holding{LogID: LogID{Host: host}, Own: true}
		dir := s.folder(own.LogID)
		own.Segments, own.Checkpoints = listFiles(dir)
		own.Log = ownLog(dir)
		own.Damaged = own.Log == 0 && isDamaged(dir)
		return []holding{own}, nil
	}
	entries, _ := os.ReadDir(Dir(s.cluster, s.host)) // without the folder there is no copy
	for _, e := range entries {
		if id, ok := parseFolder(e.Name()); ok && id.Host == host {
			h := holding{LogID: id}
			h.Segments, h.Checkpoints = listFiles(s.folder(id))
			held = append(held, h)
		}
	}
	return held, nil
}

// witness gives nothing for a folder that has no log, since the witness is then of a lost one, whose copy may be shorter.
func (s shelf) witness() []byte {
	if own := s.folder(LogID{Host: s.host}); ownLog(own) == 0 && !isDamaged(own) {
		return nil
	}
	return s.witnessFile()
}

// ownLog is the Log of a data folder's first whole header, or 0.
func ownLog(dir fs.FS) uint64 {
	entries, _ := fs.ReadDir(dir, ".") // a folder that is gone has no log
	for _, e := range entries {
		if _, ok := record.SegmentNumber(e.Name()); !ok {
			continue
		} else if header := firstHeader(dir, []file{{Name: e.Name()}}); header != nil {
			return header.Log
		}
	}
	return 0
}

// isDamaged tells a data folder that has no whole header from one that is empty, or has only a blank first segment so far.
func isDamaged(dir fs.FS) bool {
	segments, checkpoints := listFiles(dir)
	if len(segments) != 1 || len(checkpoints) > 0 {
		return len(segments) > 0
	}
	data, _ := record.ReadFile(dir, segments[0].Name)
	return slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) && ownLog(dir) == 0
}

func (s shelf) witnessFile() []byte {
	file, _ := os.ReadFile(s.cluster.Witness(s.host)) // a machine that has just booted has none
	return file
}

// witnessed is the end of a log, as the shelf's witness gives it, or else 0.
func (s shelf) witnessed(id LogID) int64 {
	if id.Host != s.host {
		return 0
	} else if w := record.ReadWitness(s.witnessFile()); w != nil && w.Log == id.Log {
		return w.Place.Position
	}
	return 0
}

func (s shelf) blocks(from logPlace) (record.Piece, error) {
	end := s.witnessed(from.LogID)
	if end > 0 && end == from.At.Position {
		return record.Piece{}, nil
	}
	r, err := record.ReadAfter(s.folder(from.LogID), from.At, end)
	if err != nil {
		return record.Piece{}, errNotHeld
	}
	defer r.Close()
	if r.First().Log != from.Log {
		return record.Piece{}, errNotHeld
	}
	piece, _ := r.ReadPiece(min(max(from.Limit, pieceSize), maxRestored)) // the blocks before an error are good
	if len(piece.Blocks) == 0 && end == 0 {
		return piece, errNotHeld // only a witness shows that there is no more elsewhere
	}
	return piece, nil
}

func (s shelf) read(part fileRange) ([]byte, error) {
	_, isSegment := record.SegmentNumber(part.Name)
	_, isCheckpoint := record.CheckpointOf(part.Name)
	if !isSegment && !isCheckpoint || part.Size < 0 || part.Size > maxRead {
		return nil, errors.New("that is no part of a log")
	}
	f, err := s.folder(part.LogID).Open(part.Name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	data := make([]byte, part.Size)
	n, err := f.(io.ReaderAt).ReadAt(data, part.Offset)
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

// probeEvery is the time between tries to reach a holder that has not answered.
const probeEvery = 250 * time.Millisecond

// distant is a holder on another machine. Once it has failed to answer, calls fail at once until a probe gets through.
type distant struct {
	calls   *client
	host    int
	silent  atomic.Bool
	probing atomic.Bool
}

// ErrUnreachable is in the error of reading a file whose holder has stopped answering. Another listing may find the file elsewhere.
var ErrUnreachable = errors.New("the file is out of reach")

var errSilent = errors.New("it does not answer")

// fetch makes a call, unless the holder is silent.
func (d *distant) fetch(path string, argument any) (body []byte, more bool, err error) {
	if d.silent.Load() {
		if d.probing.CompareAndSwap(false, true) {
			go d.probe()
		}
		return nil, false, errSilent
	}
	body, header, err := d.calls.fetch(context.Background(), d.host, path, argument)
	if err != nil && !errors.Is(err, errRefused) {
		d.silent.Store(true)
	}
	return body, header.Get(moreHeader) != "", err
}

func (d *distant) probe() {
	defer d.probing.Store(false)
	if !d.answers(context.Background()) {
		time.Sleep(probeEvery)
	}
}

// answers calls the holder, and notes whether it is silent.
func (d *distant) answers(ctx context.Context) bool {
	_, _, err := d.calls.fetch(ctx, d.host, witnessPath, struct{}{})
	d.silent.Store(err != nil)
	return err == nil
}

func (d *distant) holdings(host int) (held []holding, err error) {
	body, _, err := d.fetch(holdingsPath, host)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(body, &held)
	return held, err
}

func (d *distant) blocks(from logPlace) (record.Piece, error) {
	body, more, err := d.fetch(blocksPath, from)
	return record.Piece{Blocks: body, More: more}, err
}

func (d *distant) read(part fileRange) ([]byte, error) {
	body, _, err := d.fetch(readPath, part)
	if errors.Is(err, errRefused) {
		return nil, errors.Join(fs.ErrNotExist, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: host %d: %w", ErrUnreachable, d.host, err)
	}
	return body, nil
}

func (d *distant) witness() []byte {
	body, _, _ := d.fetch(witnessPath, struct{}{}) // without an answer, nothing vouches for the log
	return body
}

package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"instep/gateway/redis"
	"instep/internal/engine/process/deploy"
)

// reader is a backup file that has been checked from end to end.
type reader struct {
	file *os.File
	size int64
	header
	isGuessed bool // the shapes of its tables are only those of the stock designs
	// keys counts all records, and expiries those of them that only say when a key expires.
	keys, expiries int64
	messageCount   int64
	time           int64 // that of the last frame
	contents       Contents
	// parts has the data frames of each part.
	parts     [][]place
	messages  []place
	slots     [deploy.Slots]slotUse
	checksums []byte
	frame     []byte // the last that was read
}

// place is where a frame is, and what it was when it was checked.
type place struct {
	part     int
	offset   int64
	checksum [frameTail]byte
}

// open checks a file, and counts its bytes in a meter.
func open(ctx context.Context, name string, m *meter) (*reader, error) {
	if info, err := os.Stat(name); name == "-" || err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file; a restore reads its file twice, "+
			"so it takes no pipe and no standard input", name)
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	r := &reader{file: file}
	if err := r.check(ctx, m); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *reader) check(ctx context.Context, m *meter) (err error) {
	r.contents = newContents()
	first := make([]byte, len(magic))
	if _, err := r.file.ReadAt(first, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if string(first) != magic {
		return fmt.Errorf("%s is not a backup that this release reads: it does not begin with %q", r.file.Name(), magic)
	}
	r.size, err = r.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	m.begin("Checking the file", r.size, "bytes")
	for offset := int64(len(magic)); ctx.Err() == nil; offset += int64(len(r.frame)) {
		if err := r.readFrame(offset); err != nil {
			return r.damaged(offset, err)
		} else if err := r.take(offset); err != nil {
			return r.damaged(offset, err)
		} else if r.frame[0] == endFrame {
			if err := r.checkParts(ctx); err != nil {
				return err
			}
			return r.checkExpiries(ctx)
		}
		m.add(int64(len(r.frame)))
	}
	return ctx.Err()
}

func (r *reader) damaged(offset int64, reason error) error {
	return fmt.Errorf("%s is damaged, in the frame at byte %d: %w", r.file.Name(), offset, reason)
}

func (r *reader) readFrame(offset int64) error {
	var head [frameHead]byte
	if _, err := r.file.ReadAt(head[:], offset); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	length := int64(binary.LittleEndian.Uint32(head[1:]))
	size := frameHead + length + frameTail
	if offset+size > r.size {
		return errors.New("the file ends too soon")
	} else if length > maxPayload {
		return fmt.Errorf("its payload has more than %d bytes", maxPayload)
	}
	r.frame = slices.Grow(r.frame[:0], int(size))[:size]
	if _, err := r.file.ReadAt(r.frame, offset); err != nil {
		return err
	} else if !isIntact(r.frame) {
		return errors.New("its checksum is wrong")
	}
	return nil
}

// take checks the frame that was just read against those before it, and notes what it holds.
func (r *reader) take(offset int64) (err error) {
	payload := payloadOf(r.frame)
	switch kind := r.frame[0]; {
	case (kind == headerFrame) != (len(r.checksums) == 0):
		err = errors.New("the first frame, and no other, must be of kind H")
	case kind == headerFrame:
		err = json.Unmarshal(payload, &r.header)
		if err == nil && (r.Mark < 0 || r.Mark > maxMark) {
			err = fmt.Errorf("its mark is not from 0 to %d", maxMark)
		}
	case kind == partFrame:
		r.parts = append(r.parts, nil)
		err = json.Unmarshal(payload, new(part))
	case kind == dataFrame && len(r.parts) > 0:
		last := len(r.parts) - 1
		r.parts[last] = append(r.parts[last], place{last, offset, [frameTail]byte(checksumOf(r.frame))})
		err = r.takeRecords(last, payload)
	case kind == messageFrame:
		r.messages = append(r.messages, place{0, offset, [frameTail]byte(checksumOf(r.frame))})
		err = r.takeMessages(payload)
	case kind == endFrame:
		err = r.checkEnd(offset)
	default:
		err = fmt.Errorf("a frame of kind %q cannot come here", kind)
	}
	r.checksums = append(r.checksums, checksumOf(r.frame)...)
	return err
}

func (r *reader) takeRecords(part int, payload []byte) error {
	var malformed error
	err := eachRecord(payload, func(entry record) {
		r.keys++
		slot := &r.slots[redis.Slot(entry.key())]
		slot.add(part)
		if entry.isExpiry() {
			r.expiries++
			slot.expires = true
		} else if malformed == nil && entry.isMalformed() {
			malformed = fmt.Errorf("the key %.100q has the row %.40q, which is neither an expiry, "+
				"in whole milliseconds such as 4000000000000, nor a row of a table", entry.key(), entry.value())
		}
		if malformed == nil {
			r.contents.addRecord(entry)
		}
	})
	return errors.Join(err, malformed)
}

func (r *reader) takeMessages(payload []byte) error {
	var malformed error
	err := eachRecord(payload, func(entry record) {
		r.messageCount++
		if entry.isMessage() {
			r.contents.addMessage(entry)
		} else if malformed == nil {
			malformed = fmt.Errorf("the key %.100q has the message %.40q, which does not pack an op and that key", entry.key(), entry.value())
		}
	})
	return errors.Join(err, malformed)
}

func (r *reader) checkEnd(offset int64) error {
	var e end
	switch err := json.Unmarshal(payloadOf(r.frame), &e); {
	case err != nil:
		return err
	case e.Keys != r.keys:
		return fmt.Errorf("it counts %d keys, and the file has %d", e.Keys, r.keys)
	case e.Chain != crc32.ChecksumIEEE(r.checksums):
		return errors.New("its chain shows that an earlier frame is missing, repeated or out of place")
	case offset+int64(len(r.frame)) < r.size:
		return errors.New("it is the last, and more bytes follow")
	}
	r.time = e.Time
	return nil
}

// id tells the file from others.
func (r *reader) id() string {
	sum := sha256.Sum256(r.checksums)
	return hex.EncodeToString(sum[:12])
}

// eachFrame visits the payload of each data frame. It takes one from each part in turn, so that a restore keeps all groups busy.
// A resumed restore relies on getting the same order again.
func (r *reader) eachFrame(visit func(part int, payload []byte) error) error {
	return r.eachFrameOf(slices.Clone(r.parts), visit)
}

// eachFrameOf is eachFrame for any lists of frames. It uses up parts.
func (r *reader) eachFrameOf(parts [][]place, visit func(part int, payload []byte) error) error {
	for len(parts) > 0 {
		parts = slices.DeleteFunc(parts, func(frames []place) bool { return len(frames) == 0 })
		for i, frames := range parts {
			parts[i] = frames[1:]
			if err := r.readFrame(frames[0].offset); err != nil {
				return r.damaged(frames[0].offset, err)
			} else if !bytes.Equal(checksumOf(r.frame), frames[0].checksum[:]) {
				return r.damaged(frames[0].offset, errors.New("it has changed since it was checked"))
			} else if err := visit(frames[0].part, payloadOf(r.frame)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Package backup copies a running cluster's keys to a file, and loads such a file into an empty cluster.
// It is an ordinary client of the requests that a design declares in declare.Backup.
//
// A file is the line "instep backup 1\n", and then frames. Integers are unsigned and little-endian.
//
//	frame    kind (1)  length of the payload (4)  payload  CRC-32 of all those (4)
//	kinds    H, then P and any number of D for each part, any number of M, and last E
//	H, P, E  a JSON object: header, part, end
//	D, M     records; in M each is a message between groups
//	record   length of the key (4)  length of the value (4)  key  value
//
// The top bit of the key's length marks a row, of which a key may have many.
// docs/backups.md describes the format for other programs.
package backup

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"instep/gateway/redis"
	"instep/runtime/data"
)

const magic = "instep backup 1\n"

// The kinds of frame.
const (
	headerFrame  = 'H'
	partFrame    = 'P'
	dataFrame    = 'D'
	messageFrame = 'M'
	endFrame     = 'E'
)

const (
	frameHead  = 5
	frameTail  = 4
	recordHead = 8
	maxPayload = 64 << 20
)

// header is the first frame.
type header struct {
	Created time.Time `json:"created,omitzero"`
	// Mark is the greatest number, such as a ticket, that any group had handed out.
	Mark int64 `json:"mark"`
	// OneMoment says that all parts are of one moment.
	OneMoment bool `json:"one_moment,omitempty"`
	// Migrations names those that have rewritten the data. It is nil if that is not known.
	Migrations []string `json:"migrations,omitzero"`
	// Tables gives the shape of each table's rows, as far as that is known.
	Tables map[string]string `json:"tables,omitempty"`
	// Declared names the tables of the cluster's design. Other rows are left over from another. It is nil if that is not known.
	Declared []string `json:"declared,omitzero"`
}

// part begins the records of one group. A restore does not need its fields.
type part struct {
	Group int `json:"group"`
	// Moment is just after the one whose state the part has, by the clock of the tool. With OneMoment, that is Created.
	Moment time.Time `json:"moment,omitzero"`
}

// end is the last frame.
type end struct {
	Keys int64 `json:"keys"`
	// Time is the latest that any group had agreed on once all were read, in Unix milliseconds.
	Time int64 `json:"time,omitempty"`
	// Chain is the CRC-32 of the checksums of all earlier frames. It shows a frame that is missing, repeated or out of place.
	Chain uint32 `json:"chain"`
}

func appendFrame(b []byte, kind byte, payload []byte) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint32(append(b, kind), uint32(len(payload)))
	b = append(b, payload...)
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

func jsonFrame[T header | part | end](kind byte, content T) ([]byte, error) {
	payload, err := json.Marshal(content)
	return appendFrame(nil, kind, payload), err
}

func payloadOf(frame []byte) []byte  { return frame[frameHead : len(frame)-frameTail] }
func checksumOf(frame []byte) []byte { return frame[len(frame)-frameTail:] }

func isIntact(frame []byte) bool {
	return crc32.ChecksumIEEE(frame[:len(frame)-frameTail]) == binary.LittleEndian.Uint32(checksumOf(frame))
}

func appendRecord(b []byte, key, value string) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(key)))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(value)))
	return append(append(b, key...), value...)
}

// record is the bytes of one record.
type record []byte

func (r record) key() []byte   { return r[recordHead:][:r.keyLength()] }
func (r record) value() []byte { return r[recordHead+len(r.key()):] }

func (r record) keyLength() int { return int(binary.LittleEndian.Uint32(r) &^ rowMark) }
func (r record) isRow() bool    { return binary.LittleEndian.Uint32(r)&rowMark != 0 }
func (r record) markRow()       { binary.LittleEndian.PutUint32(r, binary.LittleEndian.Uint32(r)|rowMark) }

const rowMark = 1 << 31

// isExpiry reports whether the record is a row that holds only a number: the time at which its key expires.
func (r record) isExpiry() bool {
	return r.isRow() && data.IsInt(string(r.value()))
}

// isMalformed reports whether the record is a row that would stop the nodes that load it.
// One that is no expiry packs a place and its content, and a place packs a table, the key, and perhaps more. An alarm's has its op.
func (r record) isMalformed() bool {
	if !r.isRow() || r.isExpiry() {
		return false
	}
	row := unpack(r.value())
	if len(row) != 2 {
		return true
	}
	place := unpack(row[0])
	return len(place) < 2 || !bytes.Equal(place[1], r.key()) || string(place[0]) == alarmTable && len(place) < 3
}

// isMessage reports whether the record packs an op, its own key, and perhaps more.
func (r record) isMessage() bool {
	words := unpack(r.value())
	return !r.isRow() && len(words) >= 2 && bytes.Equal(words[1], r.key())
}

// holdsItsKey reports whether the record is a row or a message. Its key only picks its group, and may be as long as a machine has made it.
func (r record) holdsItsKey() bool {
	return r.isRow() && !r.isExpiry() && !r.isMalformed() || r.isMessage()
}

// unpack gives the words that data.Pack has joined, or nil for other bytes.
func unpack(packed []byte) (words [][]byte) {
	for len(packed) > 0 {
		size, n := binary.Uvarint(packed)
		if n <= 0 || n > binary.MaxVarintLen32 || size > uint64(len(packed)-n) {
			return nil
		}
		words, packed = append(words, packed[n:][:size]), packed[n:][size:]
	}
	return words
}

// identity is the same for two records of which the later replaces the earlier. For rows, only equal ones are known to.
func (r record) identity() string {
	if r.isRow() && !r.isExpiry() {
		return string(r)
	}
	return string(r[:recordHead/2]) + string(r.key())
}

// eachRecord visits the records of a payload, until one is not fit to be restored.
func eachRecord(payload []byte, visit func(record)) error {
	for len(payload) > 0 {
		if len(payload) < recordHead {
			return errShortRecord
		}
		key := record(payload).keyLength()
		value := int(binary.LittleEndian.Uint32(payload[4:]))
		size := recordHead + key + value
		if size > len(payload) {
			return errShortRecord
		} else if r := record(payload[:size]); key > redis.MaxKey && !r.holdsItsKey() || value > redis.MaxValue {
			return fmt.Errorf("it has the key %.100q, of %d bytes with a value of %d, and the limits are %d and %d",
				r.key(), key, value, redis.MaxKey, redis.MaxValue)
		}
		visit(payload[:size])
		payload = payload[size:]
	}
	return nil
}

var errShortRecord = errors.New("it ends within a record")

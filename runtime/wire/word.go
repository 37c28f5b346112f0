package wire

import "encoding/binary"

// AppendWord appends eight bytes.
func AppendWord(b []byte, w uint64) []byte { return binary.LittleEndian.AppendUint64(b, w) }

// ReadWord reads what AppendWord wrote.
func ReadWord(r *Reader) uint64 {
	s := r.Take(8)
	if len(s) < 8 {
		return 0
	}
	return binary.LittleEndian.Uint64([]byte(s))
}

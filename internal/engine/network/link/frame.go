package link

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"instep/runtime/wire"
)

// Version is the version of the protocol.
const Version = 2

// The kinds of frame.
const (
	kindHello   = 'H' // a hello as JSON
	kindWelcome = 'W' // a proof, then a hello as JSON
	kindProof   = 'P' // a proof
	kindRefusal = 'R' // the reason, as text
	kindLives   = 'L' // what is known of a host's lives, as JSON: see lives.go
	kindData    = 'D' // Word clock, then messages
	kindBeat    = 'B' // Word clock, then a heartbeat
	kindMark    = 'E' // Word clock, then a Mark
	kindFence   = 'F' // Word clock, then a question, an answer and news: see fence.go
	kindCrowded = 'C' // Word clock, Uint host: see crowding.go
	kindPart    = 'M' // Word clock, Uint size of a message's body, then the message with the next part of that
)

const (
	frameHead = 8 // length and checksum
	dataHead  = frameHead + 1 + 8
	// A frame is ended when it reaches fullFrame, so that it holds up no other stream for long.
	fullFrame    = 48 << 10
	maxHandshake = 4 << 10
	// MaxMessage is the size of the largest message. A larger one is dropped.
	MaxMessage = wire.MaxMessage
	maxFrame   = 2 * fullFrame
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed = errors.New("malformed bytes")
)

// Envelope says what a message is.
type Envelope struct {
	Group, From, To int // From and To are indices in the group
	Resource        int
	Lane            wire.Lane
	// Nonce and Seq are the message's place in its stream.
	Nonce, Seq uint64
	// Ack says that this is no message. From has read, of To's stream, all before Seq.
	Ack bool
}

func appendMessage(b []byte, e *Envelope, body []byte) []byte {
	flags := uint64(e.Resource)<<2 | uint64(e.Lane)<<1
	if e.Ack {
		flags |= 1
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, uint64(e.Group)), uint64(e.From)), uint64(e.To))
	b = wire.AppendUint(wire.AppendWord(wire.AppendUint(b, flags), e.Nonce), e.Seq)
	return append(wire.AppendUint(b, uint64(len(body))), body...)
}

func readMessage(r *wire.Reader, e *Envelope) (body string) {
	const most = 1 << 30
	e.Group = int(min(r.Uint(), most))
	e.From = int(min(r.Uint(), most))
	e.To = int(min(r.Uint(), most))
	flags := min(r.Uint(), most)
	e.Resource = int(flags >> 2)
	e.Lane = wire.Lane(flags >> 1 & 1)
	e.Ack = flags&1 != 0
	e.Nonce = wire.ReadWord(r)
	e.Seq = r.Uint()
	return r.Text()
}

func beginFrame(b []byte, kind byte) []byte { return append(wire.AppendWord(b[:0], 0), kind) }

// beginData begins a frame that has a clock, which is filled in when it is sent.
func beginData(b []byte, kind byte) []byte { return wire.AppendWord(beginFrame(b, kind), 0) }

func sealFrame(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHead))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHead:], castagnoli))
	return frame
}

// nextFrame gives the kind and body of the frame at the start of p, or nil if it is not whole yet.
func nextFrame(p []byte, limit int) ([]byte, error) {
	if len(p) < frameHead {
		return nil, nil
	}
	length := int(binary.LittleEndian.Uint32(p))
	if length == 0 || length > limit {
		return nil, errMalformed
	}
	if len(p) < frameHead+length {
		return nil, nil
	}
	frame := p[frameHead : frameHead+length]
	if crc32.Checksum(frame, castagnoli) != binary.LittleEndian.Uint32(p[4:]) {
		return nil, errMalformed
	}
	return frame, nil
}

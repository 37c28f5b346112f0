// Package nametest gives a test a name server of its own, inside the process.
package nametest

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"testing"
)

// Serve answers every lookup of the process with the IPv4 address that answer gives, until the test ends.
// An invalid address makes the lookup fail. The test must not run in parallel with others.
func Serve(t testing.TB, answer func() netip.Addr) {
	usual := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = usual })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go reply(server, answer)
		return client, nil
	}}
}

// reply answers one query of DNS over a stream.
func reply(conn net.Conn, answer func() netip.Addr) {
	defer func() { _ = conn.Close() }()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	const header, typeA, serverFailure = 12, 1, 2
	end := header
	for query[end] != 0 {
		end += 1 + int(query[end])
	}
	message := append([]byte{query[0], query[1], 0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[header:end+5]...)
	if addr := answer(); !addr.IsValid() {
		message[3] |= serverFailure
	} else if query[end+2] == typeA {
		message[7] = 1
		message = append(append(message, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4), addr.AsSlice()...)
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...)) // the resolver reports a failure
}

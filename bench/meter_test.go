package main

import (
	"io"
	"net"
	"os"
	"testing"
)

func TestSocketsCountWhatTheySend(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	for range 7 {
		_, _ = server.Write(make([]byte, 1001))
		if _, err := io.ReadFull(client, make([]byte, 1001)); err != nil {
			t.Fatal(err)
		}
	}
	sockets, err := tcpSockets()
	if err != nil {
		t.Fatal(err)
	}
	for _, inode := range socketsOf([]int{os.Getpid()}) {
		if info := sockets[inode]; info.Bytes_sent-info.Bytes_retrans == 7007 && info.Segs_out >= 7 && info.local {
			return
		}
	}
	t.Error("no socket of this process has sent the seven packets")
}

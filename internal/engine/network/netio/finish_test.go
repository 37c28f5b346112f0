package netio

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"runtime"
	"testing"
)

func lastWords() []byte {
	data := make([]byte, 20<<20)
	_, _ = rand.Read(data)
	return data
}

// The client goes on sending, which would have the kernel reset a socket that is closed.
func TestAFinishedConnectionDeliversAllItsBytes(t *testing.T) {
	nets(t, func(t *testing.T, n Net) {
		server, client, data := &peer{unit: 1}, &peer{unit: 1}, lastWords()
		c := n.Dial(listen(t, n, server), client)
		c.Write([]byte("?"))
		until(t, n, func() bool { return len(server.got) > 0 })
		server.conn.Write(data)
		done := 0
		Finish(server.conn, func() { done++ })
		until(t, n, func() bool {
			c.Write([]byte("?"))
			return client.closed && done > 0
		})
		if !bytes.Equal(client.got, data) || len(server.got) != 1 || server.closed || done != 1 {
			t.Errorf("the client got %d bytes and the server %d, and done was called %d times", len(client.got), len(server.got), done)
		}
	})
}

func TestAbortCutsAFinishShort(t *testing.T) {
	nets(t, func(t *testing.T, n Net) {
		server := &peer{unit: 1}
		c := n.Dial(listen(t, n, server), &peer{unit: 1})
		c.Write([]byte("?"))
		until(t, n, func() bool { return len(server.got) > 0 })
		c.Pause(true)
		server.conn.Write(lastWords())
		done := false
		Finish(server.conn, func() { done = true })
		if n.Flush(); done || Undelivered(server.conn) <= server.conn.Queued() {
			t.Fatal("the connection ended before its client had read, or the kernel holds nothing")
		}
		if Abort(server.conn); !done || server.conn.Queued() > 0 {
			t.Error("the connection is still held")
		}
	})
}

func TestAnEpollClosesAfterItsFinishedConnections(t *testing.T) {
	e, err := NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	server, data := &peer{unit: 1}, lastWords()
	client, err := net.Dial("tcp", listen(t, e, server))
	if err != nil {
		t.Fatal(err)
	}
	until(t, e, func() bool { return server.conn != nil })
	server.conn.Write(data)
	Finish(server.conn, func() {})
	e.Flush()
	got := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(client)
		_ = client.Close()
		got <- all
	}()
	e.Close()
	if all := <-got; !bytes.Equal(all, data) {
		t.Errorf("the client got %d bytes of %d", len(all), len(data))
	}
}

func TestAFinishEndsOnceItsClientHasGone(t *testing.T) {
	e, server, addr := newEpoll(t), &finisher{peer: peer{unit: 1}}, freeAddr(t)
	if _, err := e.Listen(addr, func(c Conn) Handler { server.conn = c; return server }); err != nil {
		t.Fatal(err)
	}
	client, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	_ = client.Close()
	until(t, e, func() bool { return server.ended })
	server.conn.Write([]byte("first"))
	for e.Flush(); !IsBroken(server.conn); {
		runtime.Gosched()
	}
	server.conn.Write([]byte("last"))
	done := false
	Finish(server.conn, func() { done = true })
	if e.Flush(); !done {
		t.Error("it waits for a client that has reset the stream")
	}
}

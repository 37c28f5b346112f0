package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/porttest"
)

// servePassword is a JSON port that takes one password, and answers each connection's first request with 7.
func servePassword(l net.Listener, password string) {
	for c, err := l.Accept(); err == nil; c, err = l.Accept() {
		in := bufio.NewReader(c)
		given, _ := in.ReadString('\n')
		_, _ = in.ReadString('\n')
		answer := `{"line":1,"error":"the first line must be the password, as a JSON string"}`
		if given == fmt.Sprintf("%q\n", password) {
			answer = `{"line":2,"reply":7}`
		}
		_, _ = fmt.Fprintln(c, answer)
		_ = c.Close()
	}
}

func TestCallTakesEitherPasswordOfARotation(t *testing.T) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout, Port: porttest.Reserve(t), Password: "new"})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir, c.LastPassword = t.TempDir(), "last"
	for password, want := range map[string]string{"new": "7\n", "last": "7\n", "other": ""} {
		l, err := net.Listen("tcp", c.Nodes[0].Client)
		if err := errors.Join(err, c.Save()); err != nil {
			t.Fatal(err)
		}
		go servePassword(l, password)
		var said strings.Builder
		call := callCmd{Request: "1", Timeout: time.Minute}
		call.Dir = c.Dir
		err = call.Run(t.Context(), &Output{Stdout: &said, Stderr: io.Discard})
		if said.String() != want || (err == nil) != (want != "") {
			t.Errorf("at a node that takes %q, it said %q: %v", password, &said, err)
		}
		_ = l.Close()
	}
}

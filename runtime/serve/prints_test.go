package serve

import (
	"bufio"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"instep/runtime/data"
)

func TestAnEmbeddedDesignsPrintDoesNotWaitForStandardError(t *testing.T) {
	unread, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	stderr := os.Stderr
	os.Stderr = pipe
	defer func() { os.Stderr = stderr }()
	design, dir := foundOneNode(t)
	e, err := Embed(design, dir, 0, Program{Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Repeat("x", 1<<20) // more than a pipe holds
	printed := make(chan bool, 1)
	go func() { printed <- data.Print(text, true) }()
	select {
	case <-printed:
	case <-time.After(10 * time.Second):
		t.Error("Print waits for a reader")
	}
	if line, err := bufio.NewReader(unread).ReadString('\n'); err != nil || line != text+"\n" {
		t.Errorf("read %d bytes, and %v", len(line), err)
	}
	if err := e.Stop(); err != nil {
		t.Fatal(err)
	}
}

package admin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
	"instep/internal/engine/process/versions"
)

func TestAnUploadComesInPiecesAndTakesNoMoreMemoryForMoreMachines(t *testing.T) {
	const machines, size = 50, 3 << 20
	var received atomic.Int64
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		if received.Add(n); n > size/2 {
			t.Errorf("a host has to hold a request of %d bytes", n)
		}
		if r.URL.Path == VersionsPath {
			_, _ = w.Write([]byte(`{"takes_pieces": true}`))
		} else {
			_, _ = w.Write([]byte("true"))
		}
	}))
	defer host.Close()
	c, err := NewClient(&deploy.Cluster{Table: placement.Table{Hosts: []deploy.Host{{Admin: host.Listener.Addr().String()}}}})
	if err != nil {
		t.Fatal(err)
	}
	upload := UploadOfTool(&versions.Program{Binary: make([]byte, size)})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	failed := Each(make([]int, machines), func(host int) error { return c.Send(t.Context(), host, upload) })
	runtime.ReadMemStats(&after)
	// The race detector empties pools and copies slices, so what is allocated under it is not the product's.
	build, _ := debug.ReadBuildInfo()
	isPlain := !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	if taken := after.TotalAlloc - before.TotalAlloc; len(failed) > 0 || received.Load() < machines*size || isPlain && taken > 15*size {
		t.Errorf("sending %d bytes allocated %d, and these failed: %v", received.Load(), taken, failed)
	}
}

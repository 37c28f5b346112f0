package proxy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"instep/gateway/redis"
	"instep/gateway/respio"
)

var largest = strings.Repeat("x", respio.MaxValue)

func (w *world) connectSlowly(commands string) *wire {
	c := w.connect("")
	c.isSlow = true
	c.send(commands)
	return c
}

func TestASlowReaderOnlyWaits(t *testing.T) {
	const count = dropUnread/respio.MaxValue + 8
	for _, name := range []string{"get", "take"} {
		w := newWorld(t, "")
		var commands string
		for i := range count {
			w.stores[0].values[fmt.Sprint("{b}", i)] = largest
			commands += fmt.Sprintf("%s {b}%d\n", name, i)
		}
		c, got := w.connectSlowly(commands), 0
		for w.pass(2 * timeout); len(c.out) > 0; w.pass(2 * timeout) {
			if got += len(c.out); len(c.out) > 3*maxUnread {
				t.Errorf("%s: the proxy held %d bytes", name, len(c.out))
			}
			c.out = nil
		}
		if want := count * len(bulk(largest)); got != want {
			t.Errorf("%s: the client got %d bytes, not %d", name, got, want)
		}
	}
}

func TestACrowdedProxyCutsOffOnlySlowClientsThatHaveNotWritten(t *testing.T) {
	w := newWorld(t, "")
	w.stores[0].values["b"], w.stores[0].values["f"] = largest, largest
	reader, writer := w.connectSlowly("get b\n"), w.connectSlowly("take f\n")
	for range maxHeld / respio.MaxValue {
		w.connect(array(bulk(largest))[:20])
	}
	if w.pass(2 * longestPipeline); !reader.closed {
		t.Error("the reader is still connected")
	}
	w.expect(writer, bulk(largest))
}

func TestClientsLeaveDescriptorsForTheCluster(t *testing.T) {
	w := newWorld(t, "")
	w.descriptors = 1024
	open := 0
	for range w.descriptors {
		if c := w.connect(""); !c.closed {
			open++
		} else if string(c.out) != "-"+respio.ErrClients+"\r\n" {
			t.Fatalf("a client got %q", c.out)
		}
	}
	if open < w.descriptors/2 || open > w.descriptors-len(w.groups)*mostApart {
		t.Errorf("the proxy took %d clients", open)
	}
}

func TestStalledTransfersHoldUpNoneToAnotherGroup(t *testing.T) {
	w := newWorld(t, "")
	w.locked = "a"
	for range 3 * mostApart {
		w.connect("fcall give 1 b id 60 a 1\n")
		healthy := w.connect("fcall give 1 b id 60 f 1\n")
		if w.pass(0); string(healthy.out) != "+OK\r\n" {
			t.Fatalf("the healthy transfer got %q", healthy.out)
		}
	}
	if lanes := len(w.groups[0].lanes); lanes > int(apart)+mostApart+len(w.groups) {
		t.Errorf("the group has %d lanes", lanes)
	}
}

func TestWhatTheProxyReadsFromACommand(t *testing.T) {
	w := newWorld(t, "")
	payee := []uint16{uint16(redis.Slot([]byte("a")))}
	for line, want := range map[string]command{
		"fcall give 1 b 0 60 a 1":       {effect: writesOnce, otherSlots: payee},
		"fcall give 2 b a 0 60 1":       {effect: writesOnce, otherSlots: payee},
		"fcall give 2 b a 60 0 60":      {effect: writesUnnumbered, otherSlots: payee},
		"fcall once 2 b a 600 5 add 60": {effect: writesBriefly, otherSlots: payee},
		"signed b add b 1":              {effect: writesUnnumbered},
	} {
		args, _, _ := new(respio.Parser).Next([]byte(line+"\n"), nil, respio.MaxRequest)
		if got, _ := w.declared(args[0], args); got.effect != want.effect || !slices.Equal(got.otherSlots, want.otherSlots) {
			t.Errorf("%s is taken for %+v", line, got)
		}
	}
}

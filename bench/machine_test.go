package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"instep/internal/selftest/porttest"
)

// loopbackKit is a kit of five servers and two loads.
func loopbackKit(t *testing.T, systems ...string) string {
	var addresses []string
	for i := range 7 {
		addresses = append(addresses, fmt.Sprint("127.0.1.", i+1))
	}
	c := kitCmd{Out: filepath.Join(t.TempDir(), "kit"), Servers: addresses[:5], Loads: addresses[5:], Groups: 2,
		Try: systems, Port: porttest.Reserve(t)}
	if err := c.Run(); err != nil {
		t.Fatal(err)
	}
	return c.Out
}

// runMachines runs all seven machines, each as adjust leaves it, and gives their errors.
func runMachines(t *testing.T, kit string, adjust func(*machineCmd)) []error {
	errs := make([]error, 7)
	var all sync.WaitGroup
	for i := range errs {
		c := machineCmd{Kit: kit, Index: i, Dir: t.TempDir(),
			schedule: schedule{Load: []string{"pipeline=2"}, Keys: 200, Connections: 4, Rounds: 2,
				Slice: 500 * time.Millisecond}}
		adjust(&c)
		all.Go(func() { errs[i] = c.Run(t.Context()) })
	}
	all.Wait()
	return errs
}

func TestMachinesTakeTurnsAndAddUpTheirFigures(t *testing.T) {
	file := filepath.Join(t.TempDir(), "figures.json")
	kit := loopbackKit(t, "live --ballast 0", "map --ballast 0")
	for i, err := range runMachines(t, kit, func(c *machineCmd) { c.JSON = file }) {
		if err != nil {
			t.Fatalf("machine %d: %v", i, err)
		}
	}
	var r results
	text, _ := os.ReadFile(file)
	if err := json.Unmarshal(text, &r); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"ops/s", "a server's cores"} {
		i := slices.IndexFunc(r.Figures, func(f *figure) bool { return f.Name == name })
		if i < 0 || len(r.Figures[i].Series) != 2 {
			t.Fatalf("no %q for both systems in\n%v", name, &r)
		}
		for _, s := range r.Figures[i].Series {
			if len(s.Values) != 2 || slices.Max(s.Values) <= 0 {
				t.Errorf("%s of %s: %v", name, s.System, s.Values)
			}
		}
	}
}

func TestAMachineWithOtherFlagsStopsAll(t *testing.T) {
	errs := runMachines(t, loopbackKit(t, "map --ballast 0"), func(c *machineCmd) {
		if c.Index == 2 {
			c.Rounds++
		}
	})
	for i, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "machine 2: it has another kit or other flags") {
			t.Errorf("machine %d: %v", i, err)
		}
	}
}

// A cluster beyond loopback is refused without a password. Making a kit dials nothing.
func TestAKitTakesNames(t *testing.T) {
	c := kitCmd{Out: filepath.Join(t.TempDir(), "kit"), Servers: []string{"a", "b", "c", "d", "e"},
		Loads: []string{"f"}, Try: []string{"live"}, Port: 9000}
	if err := c.Run(); err != nil {
		t.Error(err)
	}
}

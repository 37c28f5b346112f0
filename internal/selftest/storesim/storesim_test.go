package storesim_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"instep/internal/compile/build"
	"instep/internal/model/project"
	"instep/internal/selftest/storeplant"
)

var (
	first = flag.Int("first", 1, "the first seed")
	seeds = flag.Int("seeds", 100, "how many seeds to run for each size of group; 1 shows the hosts' logs")
)

// small has limits so low that a few hundred operations compact the log, send snapshots in pieces and forget request ids.
var small = map[string]string{"BatchBytes": "256", "WindowBytes": "1024", "PieceBytes": "160", "CatchUpBytes": "1280", "KeepBytes": "2048", "AbsentBytes": "4096", "MaxKeepBytes": "16384", "OnceBytes": "4096", "DeadBeats": "4"}

const mainText = `package main

import (
	"instep/internal/selftest/storesim"
	design %q
)

func main() { storesim.Main(design.Design, %q) }
`

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// compile builds the simulator around a copy of the store with this mistake, if any.
func compile(t *testing.T, replicas int, plant storeplant.Plant) (binary string) {
	return compileWith(t, small, replicas, plant)
}

// compileWith is compile with these constants in place of the store's own, and these faults in the runtime.
func compileWith(t *testing.T, constants map[string]string, replicas int, plant storeplant.Plant, faults ...fault) (binary string) {
	dir := t.TempDir()
	source, module := filepath.Join(dir, "kv"), filepath.Join(dir, "module")
	root, err := filepath.Abs("../../..")
	must(t, err)
	p, err := plant.Copy(filepath.Join(root, "designs/kv"), source)
	must(t, err)
	for name, value := range constants {
		p.Constants[name] = value
	}
	p.Constants[p.Replicas] = strconv.Itoa(replicas)
	settings, err := toml.Marshal(p.Settings)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(source, project.FileName), settings, 0o600))
	built, err := build.Source(t.Context(), build.Options{Project: p, Emit: module, Unchecked: true})
	must(t, err)

	// An overlay puts the generated package and a main inside this module, which may import internal packages.
	main := filepath.Join(dir, "main.go")
	must(t, os.WriteFile(main, fmt.Appendf(nil, mainText, "instep/overlay/design", source), 0o600))
	overlay := map[string]string{filepath.Join(root, "overlay/main.go"): main}
	files, err := filepath.Glob(filepath.Join(module, strings.TrimPrefix(built.Package, "instep/"), "*"))
	must(t, err)
	for _, file := range files {
		overlay[filepath.Join(root, "overlay/design", filepath.Base(file))] = file
	}
	for _, f := range faults {
		overlay[filepath.Join(root, f.file)] = f.write(t, root)
	}
	text, err := json.Marshal(map[string]map[string]string{"Replace": overlay})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), text, 0o600))
	binary = filepath.Join(dir, "simulate")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "./overlay")
	cmd.Dir = root
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	return binary
}

func simulate(t *testing.T, binary string, first, seeds int, options ...string) (string, error) {
	said, err := exec.CommandContext(t.Context(), binary, append(options, "-first", strconv.Itoa(first), "-seeds", strconv.Itoa(seeds))...).CombinedOutput()
	return string(said), err
}

func TestStore(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(strconv.Itoa(replicas), func(t *testing.T) {
			binary := compile(t, replicas, storeplant.Plant{})
			said, err := simulate(t, binary, *first, *seeds)
			t.Log("\n" + said)
			must(t, err)
			t.Run("lossless", func(t *testing.T) {
				said, err := simulate(t, binary, *first, *seeds, "-lossless")
				t.Log("\n" + said)
				if must(t, err); !strings.Contains(said, fmt.Sprintf(", %d had to pass, 0 had gaps", *seeds)) {
					t.Error("not every seed was required to pass")
				}
			})
			t.Run("queued", func(t *testing.T) {
				t.Parallel()
				play(t, binary, "queued-faults")
			})
		})
	}
}

func TestOverload(t *testing.T) {
	t.Parallel()
	// The log that is kept is too short for the wiped node to catch up from it.
	binary := compileWith(t, map[string]string{"MaxKeepBytes": "16777216"}, 3, storeplant.Plant{})
	if said, err := exec.CommandContext(t.Context(), binary, "-overload", "-first", strconv.Itoa(*first)).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}

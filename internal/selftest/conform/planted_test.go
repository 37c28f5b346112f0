package conform_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"instep/internal/selftest/conform"
)

// Each plant makes the compiled design differ from its model, as a mistake in the generator or the runtime would.
var plants = []struct {
	name     string
	feature  string // that a design needs
	old, new string // a regular expression, and what replaces it
	found    string // in the first line of a disagreement
}{
	{"a variable is lost at a restart", "durable", `(kept\w = 0; \\\* @status) @durable`, "$1", "cannot follow a boot"},
	{"a variable survives a restart", "durable", `(fuel\w = \d; \\\* @status)`, "$1 @durable", "cannot follow a boot"},
	{"a message leaves before its flush", "Multicast", `via Multicast`, "via EarlyMulticast", "cannot follow a step"},
	{"a reply has the wrong body", "Port", `\* 100 \+`, "* 100 + 1 +", "cannot follow a client"},
	{"a reply is dropped", "Port", `\[conn \|-> (conn\w+),`, "[conn |-> $1 + 64,", "a reply waits"},
	{"a message is changed", "Link", `(\] :=|\|->) 1000 \+`, "$1 1002 +", "cannot follow a step"},
	{"a step that is enabled is not taken", "PortClosed", `(closedfront\w+ :=)`, "await FALSE; $1", "the nodes are idle"},
}

func TestPlantedDifferencesAreFound(t *testing.T) {
	if *designs != defaultDesigns {
		t.Skip("a number of designs was asked for")
	}
	tools, err := newToolchain(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			var seeds []uint64
			for seed := uint64(1); len(seeds) < 20; seed++ {
				if slices.Contains(conform.Draw(seed).Features, p.feature) {
					seeds = append(seeds, seed)
				}
			}
			old := regexp.MustCompile(p.old)
			b := &batch{toolchain: tools, dir: t.TempDir(), plant: func(text string) string { return old.ReplaceAllString(text, p.new) }}
			outcomes, err := b.judge(t.Context(), seeds)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(outcomes, func(o conform.Outcome) bool { return strings.Contains(headline(o.Disagreement), p.found) }) {
				t.Errorf("none of %d designs gave %q", len(seeds), p.found)
			}
		})
	}
}

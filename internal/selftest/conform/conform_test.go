package conform_test

import (
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"instep/internal/selftest/conform"
)

var (
	first   = flag.Uint64("first", 1, "the seed of the first design")
	designs = flag.Int("designs", defaultDesigns, "how many designs to draw; 1 shows the design and its whole run")
	workers = flag.Int("workers", min(8, runtime.GOMAXPROCS(0)), "how many cores to use")
)

const (
	defaultDesigns = 300
	maxBatch       = 100
	// maxRefused is the share of designs that the tool may refuse. A design is drawn with something unfit now and then.
	maxRefused = 0.06
	// maxUndecided is the share for which the search may give up.
	maxUndecided = 0.005
)

// tally sums up outcomes.
type tally struct {
	sync.Mutex
	agreed, refused, undecided, disagreed int
	refusals, events, features            map[string]int
}

var varying = regexp.MustCompile(`\S*/|\d+`)

func (s *tally) add(t *testing.T, o conform.Outcome) {
	s.Lock()
	defer s.Unlock()
	design := conform.Draw(o.Seed)
	if *designs == 1 {
		t.Log("\n", design.Files["D.tla"], design.Files["instep.toml"], o.Refusal, o.Undecided, o.Disagreement)
	}
	switch {
	case o.Disagreement != "":
		s.disagreed++
		t.Errorf("-first %d -designs 1: %s", o.Seed, headline(o.Disagreement))
	case o.Undecided != "":
		s.undecided++
		t.Logf("-first %d -designs 1: %s", o.Seed, headline(o.Undecided))
	case o.Refusal != "":
		s.refused++
		s.refusals[varying.ReplaceAllString(headline(o.Refusal), "")]++
	default:
		s.agreed++
		for kind, count := range o.Events {
			s.events[kind] += count
		}
		for _, feature := range design.Features {
			s.features[feature]++
		}
	}
}

func (s *tally) progress() string {
	s.Lock()
	defer s.Unlock()
	return fmt.Sprintf("%d designs: %d agreed, %d refused, %d undecided, %d disagreed", s.agreed+s.refused+s.undecided+s.disagreed, s.agreed, s.refused, s.undecided, s.disagreed)
}

func headline(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return line
}

func list(counts map[string]int) (text string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("\n%9d %s", counts[name], name)
	}
	return text
}

func TestRandomDesigns(t *testing.T) {
	s := &tally{refusals: map[string]int{}, events: map[string]int{}, features: map[string]int{}}
	size := min(maxBatch, (*designs+*workers-1) / *workers)
	root := t.TempDir()
	tools, err := newToolchain(t.Context(), root)
	if err != nil {
		t.Fatal(err)
	}
	var seeds []uint64
	for i := range uint64(*designs) {
		seeds = append(seeds, *first+i)
	}
	jobs, ctx := errgroup.WithContext(t.Context())
	jobs.SetLimit(*workers)
	for part := range slices.Chunk(seeds, size) {
		jobs.Go(func() error {
			b := &batch{toolchain: tools, dir: fmt.Sprint(root, "/from", part[0])}
			outcomes, err := b.judge(ctx, part)
			for _, o := range outcomes {
				s.add(t, o)
			}
			t.Log(s.progress())
			return err
		})
	}
	if err := jobs.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%s\nrefusals:%s\nevents followed:%s\nfeatures of the designs that agreed:%s", s.progress(), list(s.refusals), list(s.events), list(s.features))
	if *designs > 1 && float64(s.refused) > maxRefused*float64(*designs) {
		t.Errorf("%d of %d designs were refused", s.refused, *designs)
	}
	if float64(s.undecided) > maxUndecided*float64(*designs) {
		t.Errorf("the search gave up on %d of %d designs", s.undecided, *designs)
	}
}

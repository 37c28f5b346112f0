package check

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"instep/internal/checker/explore"
	"instep/internal/checker/stamp"
	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// CacheName is the name of the file, beside a design, that lists the checks it has passed.
const CacheName = "instep.checked.json"

// Cached runs those of p's checks that have not passed with this design, these settings and this tool.
func Cached(ctx context.Context, p *project.Project, opts Options) (*Report, error) {
	path := filepath.Join(p.Dir, CacheName)
	var old cacheFile
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &old) != nil || old.Tool != stamp.Tool() {
		old = cacheFile{}
	}
	known := &cache{old: old.Passed, now: map[string]passed{}}
	report, err := all(ctx, p, Plan(p), opts, known)
	if err != nil || len(known.now) == 0 || maps.Equal(known.old, known.now) {
		return report, err
	}
	text, err := indented(cacheFile{stamp.Tool(), known.now})
	if err == nil {
		err = p.Keep(CacheName, text)
	}
	if err != nil && opts.Progress != nil {
		opts.Progress("the result cannot be remembered: " + err.Error())
	}
	return report, nil
}

type cacheFile struct {
	Tool   string            `json:"tool"`
	Passed map[string]passed `json:"passed"` // by contentKey
}

type passed struct {
	Config    string       `json:"config"`
	Mode      explore.Mode `json:"mode"`
	Distinct  int64        `json:"distinct_states,omitempty"`
	Generated int64        `json:"states_generated"`
	Depth     int          `json:"depth"`
	Walks     int64        `json:"walks,omitempty"`
	Seed      uint64       `json:"seed,omitempty"`
	// Hit has a character for each probe, up to the last that was hit: x if it was, and else a dot.
	Hit string `json:"hit,omitempty"`
}

// cache has what the file held, and what has passed in this run.
type cache struct{ old, now map[string]passed }

func (c *cache) get(key string) *explore.Result {
	p, ok := c.old[key]
	if !ok {
		return nil
	}
	r := &explore.Result{Verdict: explore.OK, Mode: p.Mode, Distinct: p.Distinct, Generated: p.Generated, Depth: p.Depth, Walks: p.Walks, Seed: p.Seed}
	for n, mark := range p.Hit {
		if mark == 'x' {
			r.Hit = append(r.Hit, n)
		}
	}
	return r
}

func (c *cache) put(key string, r Run) {
	if r.Verdict != explore.OK || len(r.Stops) > 0 {
		return
	}
	hit := ""
	for _, n := range r.Hit {
		hit += strings.Repeat(".", n-len(hit)) + "x"
	}
	c.now[key] = passed{
		Config:    filepath.Base(r.Config),
		Mode:      r.Mode,
		Distinct:  r.Distinct,
		Generated: r.Generated,
		Depth:     r.Depth,
		Walks:     r.Walks,
		Seed:      r.Seed,
		Hit:       hit,
	}
}

// contentKey covers all that the result of c, whose model is d, can depend on. It leaves out the other checks, and where the files are.
func contentKey(p *project.Project, c project.Check, d *ir.Design) (key string, err error) {
	var trace []byte
	if c.Replay != "" {
		trace, err = os.ReadFile(c.Replay)
	}
	c.Module = ""
	c.Config = ""
	c.Replay = ""
	settings := p.Settings
	settings.Checks = []project.Check{c}
	return stamp.Of(settings, []*ir.Design{d}, trace), err
}

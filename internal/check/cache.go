package check

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"

	"instep/internal/explore"
	"instep/internal/ir"
	"instep/internal/project"
)

// CacheName is the name of the file, beside a design, that lists the checks it has passed.
const CacheName = "instep.checked.json"

// cacheVersion must change whenever a design that passed before might not pass now.
const cacheVersion = 2

// Cached runs those of p's checks that have not passed with these very sources and settings.
func Cached(ctx context.Context, p *project.Project, opts Options) (*Report, error) {
	path := filepath.Join(p.Dir, CacheName)
	var old cacheFile
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &old) != nil || old.Version != cacheVersion {
		old = cacheFile{}
	}
	known := &cache{old: old.Passed, now: map[string]passed{}}
	report, err := all(ctx, p, Plan(p), opts, known)
	if err != nil || len(known.now) == 0 || maps.Equal(known.old, known.now) {
		return report, err
	}
	if err := writeJSON(path, cacheFile{cacheVersion, known.now}); err != nil && opts.Progress != nil {
		opts.Progress("the result cannot be remembered: " + err.Error())
	}
	return report, nil
}

type cacheFile struct {
	Version int               `json:"version"`
	Passed  map[string]passed `json:"passed"` // by contentKey
}

type passed struct {
	Config    string       `json:"config"`
	Mode      explore.Mode `json:"mode"`
	Distinct  int64        `json:"distinct_states,omitempty"`
	Generated int64        `json:"states_generated"`
	Depth     int          `json:"depth"`
	Walks     int64        `json:"walks,omitempty"`
	Seed      uint64       `json:"seed,omitempty"`
}

// cache has what the file held, and what has passed in this run. The nil cache knows nothing.
type cache struct{ old, now map[string]passed }

func (c *cache) get(key string) *explore.Result {
	if c == nil {
		return nil
	} else if p, ok := c.old[key]; ok {
		return &explore.Result{Verdict: explore.OK, Mode: p.Mode, Distinct: p.Distinct, Generated: p.Generated, Depth: p.Depth, Walks: p.Walks, Seed: p.Seed}
	}
	return nil
}

func (c *cache) put(key string, r Run) {
	if c != nil && r.Verdict == explore.OK {
		c.now[key] = passed{filepath.Base(r.Config), r.Mode, r.Distinct, r.Generated, r.Depth, r.Walks, r.Seed}
	}
}

// contentKey covers all that a check's result depends on, and not where the files are.
func contentKey(p *project.Project, c project.Check, d *ir.Design) (string, error) {
	var texts []string
	for _, s := range d.Sources {
		texts = append(texts, s.Text)
	}
	for _, path := range []*string{&c.Module, &c.Config, &c.Replay} {
		if *path != "" {
			text, err := os.ReadFile(*path)
			if err != nil {
				return "", err
			}
			texts, *path = append(texts, string(text)), ""
		}
	}
	// Production constants and periods play no part in the model.
	settings := p.Settings
	settings.Checks, settings.Constants, settings.Resources = []project.Check{c}, nil, maps.Clone(settings.Resources)
	for name, r := range settings.Resources {
		r.Period, r.Jitter = "", ""
		settings.Resources[name] = r
	}
	text, err := json.Marshal(struct {
		Texts    []string
		Settings project.Settings
	}{texts, settings})
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:16]), err
}

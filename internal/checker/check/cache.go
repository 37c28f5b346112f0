package check

import (
	"context"
	"encoding/json"
	"path/filepath"
	"sync"

	"instep/internal/checker/explore"
	"instep/internal/checker/stamp"
	"instep/internal/front/ir"
	"instep/internal/front/source"
	"instep/internal/model/project"
)

// CacheName is the name of the file, beside a design, that lists the checks it has passed.
const CacheName = "instep.checked.json"

// LibraryCacheName is that of the file for those that use its library's sample.
const LibraryCacheName = "library.checked.json"

// Cached runs those of p's checks that have not passed with this model and this tool. It saves each pass as it comes.
func Cached(ctx context.Context, p *project.Project, opts Options) (*Report, error) {
	return all(ctx, p, Plan(p), opts, &cache{project: p, say: opts.Progress})
}

type passed struct {
	Config    string            `json:"config"`
	Mode      explore.Mode      `json:"mode"`
	Distinct  int64             `json:"distinct_states,omitempty"`
	Generated int64             `json:"states_generated"`
	Depth     int               `json:"depth"`
	Walks     int64             `json:"walks,omitempty"`
	Seed      uint64            `json:"seed,omitempty"`
	Hit       stamp.Hits        `json:"hit,omitempty"`
	Dropped   []explore.Dropped `json:"dropped,omitempty"`
}

// cache remembers the checks that pass. A nil one does nothing.
type cache struct {
	project *project.Project
	passes  map[bool]*stamp.Passes[passed] // by whether a check uses the sample
	say     func(string)
	warned  sync.Once
}

// recall enters the result of each model that has passed before.
func (c *cache) recall(checks []project.Check, models []prepared) {
	if c == nil {
		return
	}
	var keys []string
	for _, m := range models {
		keys = append(keys, m.key)
	}
	c.passes = map[bool]*stamp.Passes[passed]{
		false: stamp.OpenPasses[passed](c.project, CacheName, keys),
		true:  stamp.OpenPasses[passed](c.project, LibraryCacheName, keys),
	}
	for i, key := range keys {
		if p, ok := c.passes[checks[i].Sampled].Get(key); ok {
			models[i].cached = true
			models[i].result = &explore.Result{
				Verdict: explore.OK, Mode: p.Mode, Distinct: p.Distinct, Generated: p.Generated, Depth: p.Depth, Walks: p.Walks, Seed: p.Seed, Hit: p.Hit,
				Dropped: p.Dropped,
			}
		}
	}
}

// keep saves the result of m, if that is a pass.
func (c *cache) keep(check project.Check, m prepared) {
	r := m.result
	if c == nil || r.Verdict != explore.OK {
		return
	}
	if stops, _ := Misses(r.Misses, m.design, c.project.Settings); len(stops) > 0 {
		return
	}
	err := c.passes[check.Sampled].Put(m.key, passed{
		Config: filepath.Base(check.Config), Mode: r.Mode, Distinct: r.Distinct, Generated: r.Generated, Depth: r.Depth, Walks: r.Walks, Seed: r.Seed, Hit: r.Hit,
		Dropped: r.Dropped,
	})
	if err != nil && c.say != nil {
		c.warned.Do(func() { c.say("the result cannot be remembered: " + err.Error()) })
	}
}

// contentKey covers all that the result of c, whose model is d, can depend on. It leaves out where the files are.
func contentKey(p *project.Project, c project.Check, d *ir.Design) (key string, err error) {
	var trace []byte
	if c.Replay != "" {
		trace, err = source.ReadFile(c.Replay)
	}
	c.Module = ""
	c.Config = ""
	c.Replay = ""
	how, _ := json.Marshal(c) // it has only texts and numbers
	return stamp.OfSearch(p.Settings, []*ir.Design{d}, append(how, trace...)), err
}

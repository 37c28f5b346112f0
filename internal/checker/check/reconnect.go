package check

import (
	"context"
	"fmt"
	"slices"

	"instep/internal/checker/coverage"
	"instep/internal/checker/explore"
	"instep/internal/model/project"
)

// reconnect says why c, which has passed though a restart silenced one of its clients, does not pass if they connect again.
// If it does, the result no longer tells of the silence, and is remembered so.
func reconnect(ctx context.Context, p *project.Project, c project.Check, first prepared, opts Options, known *cache) (failure string, err error) {
	if first.result.Verdict != explore.OK || c.Replay != "" || !slices.ContainsFunc(first.result.Hit, first.probes.IsSilenced) {
		return "", nil
	}
	if !coverage.MayReconnect(p.Settings) {
		return "nothing is known", nil
	}
	if opts.Progress != nil {
		opts.Progress("checking " + Name(c) + " with clients that reconnect")
	}
	v := variantOf(p, c, opts.Lib)
	v.reconnects = true
	again := c
	again.Goals = nil
	m := v.prepare(p, again)
	if m.err != nil {
		return "", m.err
	}
	second, err := Explore(ctx, m.design, again, beyond(first.result, opts.Options))
	if err != nil {
		return "", err
	} else if second.Verdict != explore.OK {
		return fmt.Sprint("the check does not pass:\n", second), nil
	}
	if stops, _ := Misses(second.Misses, m.design, p.Settings); len(stops) > 0 {
		return "a node stops:\n" + stops.Error(), nil
	}
	first.result.Hit = slices.DeleteFunc(slices.Clone(first.result.Hit), first.probes.IsSilenced)
	known.keep(c, first)
	return "", nil
}

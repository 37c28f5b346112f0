package freshness

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/freshness/evidence"
)

// A referee that has not answered is asked again after a pause that doubles between these. Earlier questions stay open meanwhile.
const minPause, maxPause = 10 * time.Millisecond, 250 * time.Millisecond

// round gives the referees a Notice until their answers are enough. It gives those that it has with an error too.
func (r *Registry) round(ctx context.Context, add starts, isEnough func(map[int]Extract) bool) (map[int]Extract, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, came := map[int]Extract{}, make(chan answer)
	again := time.After(0)
	for pause := minPause; !isEnough(answers); {
		select {
		case <-ctx.Done():
			return answers, context.Cause(ctx)
		case a := <-came:
			answers[a.referee] = a.Extract
		case <-again:
			client, err := admin.NewClient(r.Machine.Current()) // a referee may have moved meanwhile
			if err != nil {
				return answers, err
			}
			unheard := r.unheard(answers)
			for _, referee := range unheard {
				go func() {
					if e, err := r.notify(ctx, client, referee, add); err == nil {
						select {
						case came <- answer{e, referee}:
						case <-ctx.Done():
						}
					}
				}()
			}
			r.noteMissing(unheard)
			again, pause = time.After(pause), min(2*pause, maxPause)
		}
	}
	return answers, nil
}

type answer struct {
	Extract
	referee int
}

// askOnce gives each referee a Notice, and gives the answers that come.
func (r *Registry) askOnce(ctx context.Context) (map[int]Extract, error) {
	client, err := admin.NewClient(r.Machine.Current())
	if err != nil {
		return nil, err
	}
	answers := map[int]Extract{}
	admin.Each(r.unheard(nil), func(referee int) error {
		e, err := r.notify(ctx, client, referee, nil)
		if err == nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			answers[referee] = e
		}
		return err
	})
	return answers, nil
}

func (r *Registry) notify(ctx context.Context, client *admin.Client, referee int, add starts) (e Extract, err error) {
	r.mu.Lock()
	notice := Notice{peer: peer{r.register.ID, r.isStopping}, Host: r.Host.ID, Add: add}
	if r.isWaiting {
		notice.Life = r.seal.Life
	}
	r.mu.Unlock()
	if err := call(ctx, client, referee, RegisterPath, notice, &e); err != nil && !isOfEarlierRelease(err) {
		return e, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Peers[referee] = e.peer
	if r.IsNew {
		r.add(r.Host.ID, e.Starts[r.Host.ID])
	}
	return e, nil
}

func (r *Registry) unheard(answers map[int]Extract) []int {
	return slices.DeleteFunc(slices.Clone(r.Machine.Current().Peers(r.Host.ID)), func(id int) bool { _, has := answers[id]; return has })
}

func (r *Registry) noteMissing(hosts []int) {
	var names []string
	for _, id := range hosts {
		names = append(names, cmp.Or(r.Machine.Hosts[id].Machine, fmt.Sprint("host ", id)))
	}
	r.missing.Store(strings.Join(slices.Compact(names), ", "))
}

// isQuorum reports whether enough of each group's referees have answered.
func (r *Registry) isQuorum(answers map[int]Extract) bool {
	return !slices.ContainsFunc(groupPanels(r.Machine.Current(), r.Host.ID), func(panel []int) bool { return evidence.Count(panel, answers) < evidence.Quorum(len(panel)) })
}

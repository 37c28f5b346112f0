package freshness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness/evidence"
)

// A host that stops cleanly leaves a seal on its disk, which stands in for the witness after a reboot. A copy of the disk has the
// seal too, so it may count only if the host has not taken part since. Each start that follows a seal or a reboot therefore
// draws a random id, and has no links until enough referees have that in their registers. A seal counts if as many referees
// know of no start that it lacks. Any two such sets share so many referees that not all of those can have gone back as well.
// Package sealmodel has the model, and journal/seals.md the weaker rules that fail.

// RegisterPath is where a Registry answers a Notice with an Extract.
const RegisterPath = "/v1/register"

// maxStarts bounds a register. A full one is replaced by a new one, which vouches for no earlier seal.
const maxStarts = 4096

// starts is a set of a host's starts.
type starts map[uint64]bool

// register is kept beside the witness, and goes into the seal.
type register struct {
	// ID is drawn anew whenever a start may have been forgotten.
	ID     uint64         `json:"id"`
	Starts map[int]starts `json:"starts"` // by host
	Peers  map[int]peer   `json:"peers"`
	// IsRegistered says that enough referees know of a start of this host's that is later than all its seals.
	IsRegistered bool `json:"registered"`
	// IsNew says that the host has yet to learn its earlier starts from the referees. One that it hears of
	// afterwards was on another computer, and is left out, so that no seal of this disk counts.
	IsNew bool `json:"new"`
}

// peer is what a referee last said of itself.
type peer struct {
	Register uint64 `json:"register"` // 0 for an earlier release, which has none
	// IsStopping says that it stops cleanly, and so is expected back.
	IsStopping bool `json:"stopping"`
}

func random() uint64 { return rand.Uint64() | 1 }

func newRegister() register {
	return register{ID: random(), IsNew: true, Starts: map[int]starts{}, Peers: map[int]peer{}}
}

func (r *register) add(host int, more starts) {
	if r.Starts[host] == nil {
		r.Starts[host] = starts{}
	}
	maps.Copy(r.Starts[host], more)
}

func (r *register) noteRegistered() { r.IsRegistered, r.IsNew = true, false }

// trim begins a new register if this one is full.
func (r *register) trim() {
	count := 0
	for _, known := range r.Starts {
		count += len(known)
	}
	if count > maxStarts {
		r.ID = random()
		clear(r.Starts)
	}
}

// Notice is what a host tells its referees as it starts and stops.
type Notice struct {
	peer
	Host int    `json:"host"`
	Add  starts `json:"add,omitempty"`
	// Life is that of the seal which it waits to spend.
	Life string `json:"life,omitempty"`
}

// Extract is a referee's answer to a Notice.
type Extract struct {
	peer
	// Process is drawn at each start.
	Process uint64         `json:"process"`
	Starts  map[int]starts `json:"starts"`
	// HasEnded says that the Notice's life has had a successor.
	HasEnded bool `json:"ended"`
	// Seating is that of the asker's groups, in the referee's cluster file.
	Seating string `json:"seating"`
	// Idle is the referee's Registry.Idle.
	Idle []int `json:"idle,omitempty"`
}

// Registry is a host's part in the rule for seals, for itself and as a referee. Any goroutine may use it.
type Registry struct {
	Host
	// Idle gives the groups that the host holds a node of, and does not serve. It is to be set before the host answers anybody.
	Idle func() []int

	process uint64 // also the id of its start, if that needs one
	// The status reads these two, and must not wait for a flush.
	mayLink atomic.Bool
	missing atomic.Value // a string: what the running round of questions lacks
	lives   *Lives

	mu sync.Mutex
	register
	seal       *seal  // the one on its disk, which then has the register
	isWaiting  bool   // for that seal to count; the register is then nowhere else
	saved      []byte // the register as it was last stored
	isStopping bool
	forgo      context.CancelFunc
}

// UsesSeals reports whether a seal could count while one of a group's hosts is dead.
// Embedded hosts come and go as their programs please, so none may be waited for.
func UsesSeals(c *deploy.Cluster) bool {
	for _, h := range c.Hosts {
		if h.Embedded {
			return false
		}
	}
	for g := range c.Groups {
		hosts := map[int]bool{}
		for _, n := range c.Group(g) {
			hosts[n.Host] = true
		}
		if len(hosts) < c.Replicas {
			return false
		}
	}
	return c.Replicas > 3
}

func (h Host) registerFile() string { return h.inMemory(".register") }

// Registry opens the host's. It must come before any boot, and before the host answers anybody.
// The seal is used only if mayUseSeal is set.
func (h Host) Registry(lives *Lives, mayUseSeal bool) (*Registry, error) {
	r := &Registry{Host: h, Idle: func() []int { return h.Machine.GroupsOn(h.ID) }, process: random(), lives: lives, register: newRegister()}
	kept, err := readIfAny(h.registerFile())
	if err == nil && kept != nil {
		err = json.Unmarshal(kept, &r.register)
	} else if err == nil && mayUseSeal && h.Machine.HasRun(h.ID) {
		r.seal, err = h.readSeal()
	}
	if err != nil {
		return nil, err
	} else if r.seal != nil {
		r.register, r.isWaiting = r.seal.Register, true
		return r, nil
	}
	return r, errors.Join(h.removeSeal(), r.save())
}

// Found spares a new cluster's host the registering, since it can have left no seal. It must follow MayFound.
func (r *Registry) Found() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteRegistered()
	return r.save()
}

// save must be called with the mutex held, before anybody hears of a change.
func (r *Registry) save() error {
	r.trim()
	if r.seal != nil && r.writeSeal() != nil { // a full disk must not keep the others from starting
		r.dropSeal()
		if err := r.removeSeal(); err != nil {
			return err
		}
	}
	text, _ := json.Marshal(r.register) // its types cannot fail
	if r.isWaiting {
		r.saved = text
		return nil
	}
	draft := r.registerFile() + ".draft"
	if err := r.Machine.PrepareWitnesses(); err != nil { // a logout may have taken their folder
		return err
	} else if err := os.WriteFile(draft, text, 0o600); err != nil {
		return err
	} else if err := os.Rename(draft, r.registerFile()); err != nil {
		return err
	}
	r.saved = text
	if r.IsRegistered {
		r.mayLink.Store(true)
	}
	return nil
}

// Answer takes another host's Notice.
func (r *Registry) Answer(_ context.Context, n Notice) (Extract, error) {
	if err := r.requireRefereeOf(n.Host); err != nil {
		return Extract{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Peers[n.Host] = n.peer
	r.add(n.Host, n.Add)
	var err error
	if text, _ := json.Marshal(r.register); !bytes.Equal(text, r.saved) { // a host that waits asks again and again
		err = r.save()
	}
	e := Extract{peer{r.register.ID, r.isStopping}, r.process, map[int]starts{}, r.lives.Ended(n.Host)[n.Life], seating(r.Machine.Current(), n.Host), r.Idle()}
	for host, known := range r.Starts {
		e.Starts[host] = maps.Clone(known)
	}
	return e, err
}

// MayLink reports whether the host may talk to its peers' nodes.
func (r *Registry) MayLink() bool { return r.mayLink.Load() }

// Admit returns once the host, which has booted, may link in a cluster that promises to have no more than some old disks.
// That can be before its start is registered. It leaves no seal until then, since the promise may end.
func (r *Registry) Admit(ctx context.Context, oldDisks int) error {
	err := r.announceTo(ctx, func(answers map[int]Extract) bool {
		return !slices.ContainsFunc(groupPanels(r.Machine.Current(), r.Host.ID), func(panel []int) bool {
			return evidence.Count(panel, answers) < evidence.ToLink(len(panel), oldDisks)
		})
	})
	if err == nil {
		r.mayLink.Store(true)
	}
	return err
}

// Missing names the referees of which Register needs more, or is empty.
func (r *Registry) Missing() string {
	missing, _ := r.missing.Load().(string)
	return missing
}

// Register returns once the host's start is registered.
func (r *Registry) Register(ctx context.Context) error {
	r.mu.Lock()
	isRegistered := r.IsRegistered
	r.mu.Unlock()
	if isRegistered {
		return nil
	}
	if err := r.announceTo(ctx, r.isQuorum); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteRegistered()
	return r.save()
}

// announceTo is announce for a host that has no seal to spend.
func (r *Registry) announceTo(ctx context.Context, isEnough func(map[int]Extract) bool) error {
	ask := func(ctx context.Context, add starts) (map[int]Extract, error) { return r.round(ctx, add, isEnough) }
	_, err := r.announce(ctx, ask, func(_, steady map[int]Extract) bool { return isEnough(steady) })
	return err
}

// announce tells the referees of this start, and gives answers that all held at one moment: each is from a
// process that had answered in an earlier round. Referees that go back one after the other thus count as at once.
// It asks until such steady answers suffice in place of all.
func (r *Registry) announce(ctx context.Context, ask func(context.Context, starts) (map[int]Extract, error),
	suffice func(all, steady map[int]Extract) bool) (map[int]Extract, error) {
	r.mu.Lock()
	r.add(r.Host.ID, starts{r.process: true})
	err := r.save()
	r.mu.Unlock()
	if err != nil {
		return nil, err
	}
	earlier := map[int]Extract{}
	for {
		answers, err := ask(ctx, starts{r.process: true})
		if err != nil {
			return nil, err
		}
		steady := maps.Clone(answers)
		maps.DeleteFunc(steady, func(referee int, e Extract) bool {
			before, has := earlier[referee]
			return !has || before.Process != e.Process
		})
		if suffice(answers, steady) {
			return steady, nil
		}
		maps.Copy(earlier, answers)
	}
}

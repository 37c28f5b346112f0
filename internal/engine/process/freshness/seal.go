package freshness

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness/evidence"
)

// farewell is how long a host that stops waits for a silent referee.
const farewell = 500 * time.Millisecond

// seal is stored as JSON, behind its SHA-256.
type seal struct {
	Witness []byte `json:"witness"`
	// Receipt shows whether any program has booted on the disk since.
	Receipt record.Receipt `json:"receipt"`
	// Earlier is the host's starts before the seal, and Referees has the registers that may vouch for it. Neither ever changes.
	Earlier  starts       `json:"earlier"`
	Referees map[int]peer `json:"referees"`
	Register register     `json:"register"`
	// Life is the host's last, and Seating that of its groups.
	Life    string `json:"life"`
	Seating string `json:"seating"`
}

func (h Host) sealFile() string { return h.onDisk(".sealed") }

func (h Host) receipt() (*record.Receipt, error) {
	content, err := readIfAny(h.Machine.Receipt(h.ID))
	return record.ReadReceipt(content), err
}

// HasReceipt reports whether the folder shows, even without the host's data, that the host has booted.
func (h Host) HasReceipt() bool {
	receipt, _ := h.receipt() // the opening of the log reports that error
	return receipt != nil
}

// readSeal gives nil unless there is a whole seal, and nothing on the disk shows that it is old.
func (h Host) readSeal() (*seal, error) {
	content, err := readIfAny(h.sealFile())
	if len(content) < sha256.Size {
		return nil, err
	}
	s, sum := new(seal), sha256.Sum256(content[sha256.Size:])
	isWhole := bytes.HasPrefix(content, sum[:]) && json.Unmarshal(content[sha256.Size:], s) == nil
	receipt, err := h.receipt()
	if !isWhole || receipt == nil || *receipt != s.Receipt {
		return nil, err
	}
	return s, nil
}

func (r *Registry) writeSeal() error {
	r.seal.Register = r.register
	text, _ := json.Marshal(r.seal) // its types cannot fail
	sum := sha256.Sum256(text)
	return deploy.WriteFile(r.sealFile(), append(sum[:], text...), 0o600)
}

func (h Host) removeSeal() error { return removeDurably(h.sealFile()) }

// dropSeal gives the seal up. A register that came from it may be an old copy, and so becomes a new one.
func (r *Registry) dropSeal() {
	if r.isWaiting {
		r.register.ID, r.IsNew = random(), true
	}
	if r.forgo != nil {
		r.forgo()
	}
	r.seal, r.isWaiting = nil, false
}

// IsSealed reports whether the host has a seal to spend before it boots.
func (r *Registry) IsSealed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isWaiting
}

// Forgo has a host that waits to spend its seal boot without a witness.
func (r *Registry) Forgo(context.Context, bool) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isWaiting {
		return false, nil
	}
	r.dropSeal()
	return true, errors.Join(r.removeSeal(), r.save())
}

// Spend registers the start of a host that IsSealed. It gives the witness if the seal counts, and else nil.
func (r *Registry) Spend(ctx context.Context) (witness []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mu.Lock()
	if r.forgo = cancel; !r.isWaiting {
		cancel()
	}
	r.mu.Unlock()
	// A start that reaches too few referees would use the seal up in vain, so they are first only counted.
	answers, err := r.canvass(ctx, nil)
	if err == nil {
		answers, err = r.announce(ctx, r.canvass, func(all, steady map[int]Extract) bool {
			return r.isQuorum(steady) && r.weigh(steady).Verdict() == r.weigh(all).Verdict()
		})
	}
	counts := r.weigh(answers).Verdict() == evidence.Intact
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isWaiting {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if counts {
		witness, r.isWaiting = r.seal.Witness, false
	}
	// This disk may have gone back while it waited, and have lost starts that it heard of meanwhile.
	for _, e := range answers {
		for _, host := range append(r.unheard(nil), r.Host.ID) {
			r.add(host, e.Starts[host])
		}
	}
	r.dropSeal()
	r.noteRegistered()
	return witness, errors.Join(r.removeSeal(), r.save())
}

// canvass gives the referees a Notice until a quorum has answered, and the others can make no difference to the seal or to the groups.
// If the groups need no such quorum, it forgoes the seal. It gives the silent a moment either way.
func (r *Registry) canvass(ctx context.Context, add starts) (map[int]Extract, error) {
	for patience := glance; ; patience = min(2*patience, callTimeout) {
		asking, cancel := context.WithTimeout(ctx, patience)
		answers, err := r.round(asking, add, func(answers map[int]Extract) bool { return r.weigh(answers).Verdict() != evidence.Undecided })
		cancel()
		switch e := r.weigh(answers); {
		case ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded):
			return answers, err
		case e.IsNeedless() && e.IsQuorum():
			return answers, nil
		case e.IsNeedless():
			_, err := r.Forgo(ctx, true)
			return nil, cmp.Or(err, context.Canceled)
		}
	}
}

func (r *Registry) weigh(answers map[int]Extract) evidence.Seal {
	c := r.Machine.Current()
	e := evidence.Seal{Panels: groupPanels(c, r.Host.ID), Said: map[int]evidence.Ballot{}}
	for _, n := range c.NodesOn(r.Host.ID) {
		e.Groups = append(e.Groups, n.Group)
	}
	if old, isSet := r.Machine.OldDisks.Value(); isSet {
		e.Spared = max((c.Replicas-1)/2-int(old), 0)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for referee, answer := range answers {
		e.Said[referee] = evidence.Ballot{Vouches: r.seal != nil && r.vouches(referee, answer), Refutes: r.seal != nil && r.refutes(answer), Idle: answer.Idle}
	}
	return e
}

// vouches reports whether a referee has forgotten nothing since the seal was made, and knows of no start since then but this one.
// It does not if it would have refused the link of the life that made the seal, or if the host has had other referees since, which may know more.
func (r *Registry) vouches(referee int, e Extract) bool {
	return !r.refutes(e) && e.Register != 0 && e.Register == r.seal.Referees[referee].Register && e.Seating == r.seal.Seating
}

func (r *Registry) refutes(e Extract) bool {
	for start := range e.Starts[r.Host.ID] {
		if start != r.process && !r.seal.Earlier[start] {
			return true
		}
	}
	return e.HasEnded
}

// Seal follows a clean stop. It leaves a seal with the witness, if one is of use.
func (r *Registry) Seal(witness []byte) error {
	r.mu.Lock()
	r.isStopping = true
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	answers, err := r.askOnce(ctx)
	receipt, unread := r.receipt()
	lives, unnamed := readLives(r.inMemory(".lives"))
	unflushed := r.lives.flush() // a host that is sure after a reboot must still know which lives have ended
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := errors.Join(err, unread, unnamed, unflushed); err != nil || receipt == nil || len(lives) == 0 || !r.IsRegistered || !r.isWorthSealing(answers) {
		return err
	}
	r.IsRegistered = false
	if err := r.save(); err != nil {
		return err
	}
	r.seal = &seal{
		Witness: slices.Clone(witness), Receipt: *receipt, Earlier: maps.Clone(r.Starts[r.Host.ID]), Referees: maps.Clone(r.Peers),
		Life: lives[len(lives)-1], Seating: seating(r.Machine.Current(), r.Host.ID),
	}
	return r.writeSeal()
}

// isWorthSealing reports false while a referee has a release that would not spend a seal, and to which this host may thus
// go back. It also does if failures have left a group a bare majority: this host could then not even restart with a seal.
func (r *Registry) isWorthSealing(answers map[int]Extract) bool {
	expected := maps.Clone(answers)
	for referee, p := range r.Peers {
		if _, has := answers[referee]; has && p.Register == 0 {
			return false
		} else if p.IsStopping {
			expected[referee] = Extract{}
		}
	}
	return r.isQuorum(expected)
}

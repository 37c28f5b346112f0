package peer

import "time"

// Unreplicated is an Engine with no replicas and no disk. It shows what the gateway, the sockets and the table cost alone.
type Unreplicated struct {
	proposed []proposal
}

type proposal struct {
	replica *Replica
	entry   []byte
}

// NewUnreplicated makes each group's first node its leader for ever.
func NewUnreplicated(h *Host) *Unreplicated {
	h.Balance = false
	for _, r := range h.Replicas {
		r.Lead(0, 1, r.Index == 0)
	}
	return &Unreplicated{}
}

// Propose implements Engine.
func (u *Unreplicated) Propose(r *Replica, entry []byte) {
	u.proposed = append(u.proposed, proposal{r, entry})
}

// Confirm implements Engine.
func (*Unreplicated) Confirm(r *Replica, round uint64) { r.Confirmed(round, true) }

// Move implements Engine.
func (*Unreplicated) Move(*Replica, int) {}

// Tick implements Engine.
func (*Unreplicated) Tick(time.Duration) {}

// Work implements Engine.
func (u *Unreplicated) Work() error {
	for _, p := range u.proposed {
		p.replica.Apply(p.entry)
	}
	clear(u.proposed)
	u.proposed = u.proposed[:0]
	return nil
}

package serve

import (
	"context"
	"net/http"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/host"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/verdict"
)

// roomEvery is how often the copies that a host keeps are told their part of its disk budget.
const roomEvery = time.Second

// copying is a host's part in getting logs off their machines.
type copying struct {
	keeper   *mirror.Keeper
	sender   *mirror.Sender // nil if the cluster makes no copies
	nextRoom time.Duration
}

// openCopies makes the keeper, which must take copies and give them back while the host is still recovering.
func (s *server) openCopies() (err error) {
	c := s.config.Cluster
	s.config.KeepUnchecked = !c.NoCheck
	s.copies.keeper = mirror.NewKeeper(c, s.config.Host, s.config.Log)
	s.closers = append(s.closers, s.copies.keeper.Stop)
	if c.NoCopy {
		return nil
	} else if s.copies.sender, err = mirror.NewSender(s.copies.keeper, s.config.Log); err != nil {
		return err
	}
	s.config.Copy = s.copies.sender
	s.closers = append(s.closers, s.copies.sender.Close)
	return nil
}

// restoreTail takes back what a power cut took from the log. The host starts without it if need be.
func (s *server) restoreTail() {
	if s.copies.sender == nil {
		return
	}
	if size, err := s.copies.sender.RestoreTail(); err != nil {
		s.config.Log.Warn("cannot take the end of the log back from its copy", "error", err)
	} else if size > 0 {
		s.config.Log.Info("took the end of the log back from its copy", "bytes", size)
	}
}

// settle recovers the host and writes checkpoints. Like any first recovery after a power cut, it is the last chance to take the tail back.
func (s *server) settle() error {
	if err := s.openCopies(); err != nil {
		return err
	}
	s.restoreTail()
	return host.Settle(s.config)
}

func (s *server) startCopying() {
	if s.copies.sender != nil {
		s.copies.sender.Start()
	}
}

// inviteChecks makes the file in which the checker says how far it has come.
func (s *server) inviteChecks() {
	if err := wal.InviteChecks(s.config.Cluster.DataDir(s.config.Host)); err != nil {
		s.config.Log.Warn("cannot be told how far the log has been checked", "error", err)
	}
}

// shareDisk is called after each iteration.
func (s *server) shareDisk() {
	if now := s.config.Net.Now(); now >= s.copies.nextRoom {
		s.copies.nextRoom = now + roomEvery
		s.copies.keeper.SetRoom(s.host.Stats().Log.Spare)
	}
}

// handleChecking adds the paths of keepers and checkers. They are POSTs, so the clients' password does not open them.
func (s *server) handleChecking(mux *http.ServeMux) {
	c := s.machine.Cluster
	mux.Handle("POST "+mirror.Prefix, s.copies.keeper.Handler())
	mux.Handle("POST "+admin.ReportPath, endpoint(func(_ context.Context, r verdict.Report) (bool, error) {
		return true, verdict.Store(c, c.Hosts[s.config.Host].Machine, &r)
	}))
	mux.Handle("POST "+admin.ReportsPath, endpoint(func(_ context.Context, query admin.ReportsQuery) ([]*verdict.Report, error) {
		reports := slices.DeleteFunc(verdict.LoadAll(c), func(r *verdict.Report) bool { return query.Share >= 0 && r.Share != query.Share })
		for _, r := range reports {
			if query.Share < 0 {
				r.Marks = nil
			}
			if !query.Detail {
				r.Detail = nil
			}
		}
		return reports, nil
	}))
}

// checking adds the metrics of the copy, and of the verdict on the groups that have nodes on this host.
func (p *page) checking(s *server) {
	c := s.machine.Cluster
	p.gauge("copy_kept_bytes", "Bytes that the host keeps of other hosts' logs.", float64(s.copies.keeper.Kept()))
	if s.copies.sender != nil && len(mirror.Keepers(c, s.config.Host)) > 0 {
		p.gauge("copy_live", "1 if another host gets each block of the log as it is written.", flag01(s.copies.sender.Live()))
	}
	if c.NoCheck {
		return
	}
	shares := slices.DeleteFunc(verdict.Shares(c), func(share verdict.Share) bool { return !slices.Contains(share.Hosts, s.config.Host) })
	sum := verdict.Summarise(verdict.Latest(shares, verdict.LoadAll(c)))
	if sum.BehindSeconds < 0 {
		sum.BehindSeconds = time.Since(s.started).Seconds()
	}
	p.gauge("verdict_failed", "1 if the checker has found an event that the design does not allow.", flag01(sum.Result == verdict.Fail))
	p.gauge("verdict_gaps", "Parts of the run that could not be checked.", float64(sum.Gaps))
	p.gauge("verdict_lost_tails", "Times that a node's last instant was lost, though no other node had seen it.", float64(sum.LostTails))
	p.gauge("verdict_behind_seconds", "How long ago the run was last judged in full.", sum.BehindSeconds)
	p.gauge("verdict_checked_events", "Events that have been checked.", float64(sum.Events))
}

func flag01(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

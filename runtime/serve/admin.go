package serve

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
	"instep/internal/engine/process/versions"
)

const (
	maxAdminBody   = 128 << 20 // a version of a design, with its binary
	maxAdminHeader = 24 << 10  // the longest password, in base64
)

func (s *server) openAdmin() error {
	c := s.config.Cluster
	addr := c.Hosts[s.config.Host].Admin
	listener, err := kernel.Listen(s.listenAddr(addr))
	if err != nil {
		return err
	}
	listener = mirror.Listener{Listener: listener, Source: s.source, IsSecure: c.TLS.Peers}
	if c.TLS.Peers {
		config, err := c.TLS.Config(addr)
		if err != nil {
			return err
		}
		listener = tls.NewListener(listener, config)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+admin.StatusPath, s.status)
	mux.Handle("POST "+admin.RosterPath, endpoint(s.exchange))
	mux.Handle("POST "+admin.SettingsPath, endpoint(s.changeSettings))
	mux.Handle("POST "+admin.WantedPath, endpoint(s.noteWanted))
	mux.Handle("POST "+admin.OrderPath, endpoint(s.order))
	mux.Handle("POST "+admin.RestartPath, endpoint(s.restart))
	mux.Handle("POST "+admin.TurnPath, endpoint(s.restartInTurn))
	mux.HandleFunc("GET "+admin.PositionsPath, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(s.config.Design.Positions)
	})
	s.handleUpgrades(mux)
	s.handleChecking(mux)
	s.handleFreshness(mux)
	s.handleMoves(mux)
	s.handleSeals(mux)
	if err := s.handleSecret(mux); err != nil {
		return errors.Join(err, listener.Close())
	}
	mux.HandleFunc("GET /metrics", s.metrics)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	conns := &adminConns{places: map[net.Conn]*list.Element{}}
	web := &http.Server{Handler: s.withProbes(guard(c, mux)), ConnState: conns.track, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: maxAdminHeader,
		ErrorLog: slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug)}
	// Another host of the machine may save a new secret that this one is never told.
	tending, stop := context.WithCancel(context.Background())
	go s.machine.Tend(tending, func() { s.streams.review(s.machine.Cluster) })
	var serving sync.WaitGroup // Close leaves the listener open if Serve has yet to begin
	s.closers = append(s.closers, stop, serving.Wait, func() { _ = web.Close() })
	serving.Go(func() {
		if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			s.config.Log.Error("the admin endpoint stopped", "reason", err)
		}
	})
	return nil
}

// guard lets tools do anything. Whoever may use the store may also look: with
// its password as that of basic authentication, if it has one.
func guard(c *deploy.Cluster, next http.Handler) http.Handler {
	return admin.Guard(c, maxAdminBody, func(r *http.Request) bool {
		_, password, _ := r.BasicAuth()
		if r.Method != http.MethodGet {
			return false
		}
		c.ReviewPasswords() // a host without a majority must still be watched
		return c.Accepts(password)
	}, next)
}

// endpoint serves a function whose argument and result are JSON.
func endpoint[In, Out any](f func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		if r.Method == http.MethodPost {
			if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxAdminBody)).Decode(&in); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
		}
		out, err := f(r.Context(), in)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(out) // the caller sees a broken answer
	}
}

// status answers in time, even if the loop or the disk is stuck.
func (s *server) status(w http.ResponseWriter, r *http.Request) {
	endpoint(func(ctx context.Context, _ struct{}) (*admin.Report, error) {
		report := s.report(ctx)
		report.Leaving = s.leaving.Load() > 0
		if r.URL.Query().Has(admin.CheckQuery) {
			if err := s.checkRestart(); err != nil {
				report.Obstacle = err.Error()
			}
		}
		return report, nil
	})(w, r)
}

func (s *server) report(ctx context.Context) *admin.Report {
	report := &admin.Report{Host: s.config.Host, Pid: os.Getpid(), Started: s.started, Design: s.config.Design.Schema.Hash,
		Level: s.config.Design.Schema.Level, Revision: s.machine.Revision, Unproven: !s.health.fit.Load(), Backup: backupPort(s.config.Design)}
	now := s.machine.Current()
	report.Rotation, report.OldestSecret = now.Rotation, now.OldestSecret()
	report.Unlinked = s.whyUnlinked()
	report.State, report.Problem = s.health.state(hungAfter)
	if report.State == "" && s.lock.Leaving() {
		report.State, report.Problem = admin.Stopping, admin.Stranded
	}
	if report.State != "" {
		return report
	}
	ctx, cancel := context.WithTimeout(ctx, admin.AskTimeout*3/4)
	defer cancel()
	full := make(chan *admin.Report, 1)
	go s.fill(ctx, *report, full)
	select {
	case report = <-full:
	case <-ctx.Done():
		report.State, report.Problem = s.health.state(0)
	}
	return report
}

// fill adds to a report what the disk and the loop know, and sends it on.
func (s *server) fill(ctx context.Context, report admin.Report, to chan<- *admin.Report) {
	report.Wanted = versions.Folder{Cluster: s.machine.Cluster}.InForce(s.machine.Wanted())
	report.Checked = wal.Checked(s.config.Disk)
	_ = s.do(ctx, func() { // the caller sees that nothing comes
		report.Revision = s.config.Cluster.Revision
		report.Unlinked = cmp.Or(report.Unlinked, s.whyUntrusted())
		report.Met = s.host.Met()
		report.Connected = s.host.Connected()
		report.Outlived = s.host.Outlived()
		if own := s.lives.Own(); len(own) > 0 {
			report.Life = own[len(own)-1]
		}
		report.Draining = s.drain != nil
		report.Recorded = s.host.Stats().Log.Position
		for _, n := range s.shownNodes() {
			report.Nodes = append(report.Nodes, admin.NodeReport{ID: n.Node.ID, Status: n.Status, Vars: n.Vars, Nonce: n.Nonce, Failure: n.Failure})
		}
		to <- &report
	})
}

// checkRestart reads the cluster file as the next start would.
func (s *server) checkRestart() error {
	if s.callers != nil {
		return errors.New("it is embedded in a program, which alone can start it")
	}
	c, err := deploy.Load(s.machine.Dir)
	if err != nil {
		return err
	}
	return c.TLS.CheckCertificate()
}

// exchange answers only once a newer roster is on disk and in force: the caller relies on that to fence a machine.
func (s *server) exchange(ctx context.Context, offer admin.Offer) (admin.Offer, error) {
	if offer.From != nil {
		err := s.comparison.hear(*offer.From, offer)
		return s.comparison.offer(), err
	}
	if offer.Enrolment != nil {
		if err := s.machine.Enrol(offer.Enrolment); err != nil {
			s.config.Log.Warn("cannot enrol an operator's folder", "reason", err)
		}
	}
	m, err := s.machine.Adopt(offer.Roster)
	if err != nil {
		return admin.Offer{}, err
	}
	var refusal error
	if err := s.doEvenIfWaiting(ctx, func() { refusal = s.reconfigure(m.Cluster) }); err != nil {
		return admin.Offer{}, err
	}
	return admin.Offer{Roster: m.Roster()}, refusal
}

// wouldBeRevived reports whether the host would come back with nothing, in the design that its peers still run.
// The tool refuses that too, but its folder may have missed a change of design. Another design waits for all hosts.
func (s *server) wouldBeRevived() bool {
	id := s.config.Host
	folder := versions.Folder{Cluster: s.machine.Cluster}
	own := s.config.Design.Schema.Hash
	return s.machine.Forgetful(id) && len(s.machine.Peers(id)) > 0 && cmp.Or(folder.Chosen(id).Hash, folder.Installed(), own) == own
}

// answerLinger lets the answer to a restart leave before the process does.
const answerLinger = drainLinger / 10

func (s *server) restart(ctx context.Context, _ bool) (bool, error) {
	return s.restartAfter(ctx, answerLinger)
}

// restartAfter drains the host, for some time at least, and then starts it again.
func (s *server) restartAfter(ctx context.Context, least time.Duration) (bool, error) {
	if err := s.checkRestart(); err != nil {
		return false, err
	}
	select {
	case s.recalls <- struct{}{}:
		return true, nil
	case <-ctx.Done():
		return false, ctx.Err()
	case <-s.tookOver:
	}
	if s.wouldBeRevived() {
		return false, errors.New("it keeps nothing on disk, and would come back in its initial state among nodes that remember it; " +
			"stop all hosts with \"instep down\", and start them again")
	}
	return true, s.do(ctx, func() {
		timeout := restartTimeout
		if s.config.Cluster.Replicas == 1 {
			timeout = stopTimeout
		}
		s.again = s.again || s.drain == nil
		s.startDrain(timeout)
		s.drain.stopAt = max(s.drain.stopAt, s.config.Net.Now()+least)
	})
}

package serve

import (
	"context"
	"fmt"
	"net/http"

	"instep/internal/engine/process/admin"
)

// withProbes adds the paths for supervisors and load balancers. They need no credentials, and tell nothing of the data.
// It also adds those for machines which join, and have only a token, and for folders whose secret has ended.
func (s *server) withProbes(guarded http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", guarded)
	mux.Handle("GET "+admin.HealthPath, probe(s.unhealthy))
	mux.Handle("GET "+admin.ReadyPath, probe(s.unready))
	mux.Handle("POST "+admin.JoinPath, http.MaxBytesHandler(endpoint(s.welcome), maxAdminHeader))
	mux.Handle("POST "+admin.EnrolledPath, http.MaxBytesHandler(endpoint(s.machine.SecretsFor), maxAdminHeader))
	return mux
}

// probe answers 200 if there is no problem, and else 503.
func probe(problem func(context.Context) string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if text := problem(r.Context()); text != "" {
			http.Error(w, text, http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	}
}

// unhealthy says why the process is of no use. One that is recovering is healthy: a restart would only begin that again.
func (s *server) unhealthy(context.Context) string {
	if state, problem := s.health.state(hungAfter); state == admin.Hung {
		return fmt.Sprintf("%s: %s", state, problem)
	}
	return ""
}

// unready says why the host's groups cannot count on it.
func (s *server) unready(ctx context.Context) string {
	report := s.report(ctx)
	if report.State != "" {
		return fmt.Sprintf("%s: %s", report.State, report.Problem)
	}
	draining := false
	if err := s.do(ctx, func() { draining = s.drain != nil }); err != nil || draining {
		return "it is about to stop"
	}
	names := s.config.Design.Declared.Status
	for _, n := range report.Nodes {
		if n.Failure != "" {
			return fmt.Sprintf("a step has stopped node %d", n.ID)
		} else if trouble := troubleOf(n.Status, n.Vars, names); trouble != "" {
			return fmt.Sprintf("node %d %s", n.ID, trouble)
		}
	}
	return ""
}

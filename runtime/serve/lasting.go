package serve

import (
	"context"
	"net/http"
	"sync"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// lasting is the requests that go on for long after they were let in. None may outlive the secret that signed it,
// since a replaced machine has that secret. Any goroutine may use it.
type lasting struct {
	ends sync.Map // from *http.Request to context.CancelFunc
}

// serve gives next a request whose context review can end.
func (l *lasting) serve(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, end := context.WithCancel(r.Context())
		defer end()
		l.ends.Store(r, end)
		defer l.ends.Delete(r)
		next.ServeHTTP(w, r.WithContext(ctx))
	}
}

// review ends the requests whose secret the cluster no longer accepts.
func (l *lasting) review(c *deploy.Cluster) {
	for r, end := range l.ends.Range {
		if !admin.IsSigned(c, r.(*http.Request)) {
			end.(context.CancelFunc)()
		}
	}
}

package serve

import (
	"context"
	"net/http"
	"sync"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// lasting is the streams of the log. None may outlive the secret that signed its request, since a replaced
// machine has that secret, unless its keeper shows a later one. Any goroutine may use it.
type lasting struct {
	ends sync.Map // from *http.Request to logStream
}

type logStream struct {
	*mirror.Renewal
	end context.CancelFunc
}

// serve gives source a request whose context review can end.
func (l *lasting) serve(source *mirror.Source) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, end := context.WithCancel(r.Context())
		defer end()
		renewal := mirror.NewRenewal()
		l.ends.Store(r, logStream{renewal, end})
		defer l.ends.Delete(r)
		source.Serve(w, r.WithContext(ctx), renewal)
	}
}

// review ends the requests whose secret the cluster no longer accepts.
func (l *lasting) review(c *deploy.Cluster) {
	for r, value := range l.ends.Range {
		if stream := value.(logStream); !admin.IsSigned(c, r.(*http.Request)) && !stream.Holds(c) {
			stream.end()
		}
	}
}

package chaos

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"instep/internal/ops/chaos/history"
	"instep/internal/ops/load"
	"instep/internal/ops/resp"
)

// Each write that may turn out to be of unknown outcome can double the cost of
// ordering every later command. So a command on a tag is charged double for each
// open write past cheapOpen, and the tag is retired when it has spent tagLife.
const (
	tagLife   = 400
	cheapOpen = 3
	maxOpen   = 9
)

// tag is a few keys in one hash slot, which several clients use at once.
type tag struct {
	name  string
	group int

	// The rest is guarded by recorder.mu.
	spent int
	open  int    // writes in flight or of unknown outcome
	seen  string // a value that was read lately
}

// recorder hands out tags, and keeps what the clients sent and got.
type recorder struct {
	topology *load.Topology
	password string
	tls      *tls.Config
	prefix   string // of this run's tags and request ids
	start    time.Time

	mu        sync.Mutex
	active    []*tag // the i-th is on group i, and any more go round again
	all       []*tag
	attempts  []history.Attempt
	conns     int
	malformed error
}

func newRecorder(g *load.Generator, start time.Time) *recorder {
	topology := g.Topology
	r := &recorder{topology: topology, password: g.Password, tls: g.TLS, prefix: fmt.Sprintf("chaos:%x:", rand.Uint64()), start: start}
	for i := range max(len(topology.Groups), 6) {
		r.active = append(r.active, r.newTag(i%len(topology.Groups)))
	}
	return r
}

func (r *recorder) newTag(group int) *tag {
	for i := 0; ; i++ {
		if name := fmt.Sprintf("%s%d.%d", r.prefix, len(r.all), i); r.topology.GroupOf([]byte(name)) == group {
			r.all = append(r.all, &tag{name: name, group: group})
			return r.all[len(r.all)-1]
		}
	}
}

// borrow gives a tag on which size more writes may be open, and a value to compare with.
func (r *recorder) borrow(i, size int) (*tag, string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.active[i]
	if t.spent >= tagLife || t.open+size > maxOpen {
		t = r.newTag(t.group)
		r.active[i] = t
	}
	t.spent += size << max(t.open-cheapOpen, 0)
	t.open += size
	return t, t.seen
}

// giveBack ends a borrowing. The writes of unknown outcome stay open.
func (r *recorder) giveBack(t *tag, closed int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.open -= closed
}

func (r *recorder) record(t *tag, attempts []history.Attempt, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.attempts = append(r.attempts, attempts...)
	for _, a := range attempts {
		if a.Reply != nil && strings.HasPrefix(a.Reply.Text, "$") {
			t.seen = a.Reply.Text[1:]
		}
	}
	if errors.Is(err, resp.ErrMalformed) {
		r.malformed = err
	}
}

// count is the number of attempts so far.
func (r *recorder) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.attempts)
}

package e2e

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

// lossyConn breaks when a reply comes, once that has been asked for. A client sees the same if its leader dies after committing.
type lossyConn struct {
	net.Conn
	loses *atomic.Bool
}

func (c lossyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && p[0] == ':' && c.loses.CompareAndSwap(true, false) {
		return 0, io.EOF
	}
	return n, err
}

// The manual advises MaxRedirects: -1. The defaults resend, which shows that the reply was really lost.
func TestAnIncrementWhoseReplyIsLostAppliesOnce(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--unchecked")
	for name, test := range map[string]struct{ maxRedirects, count int }{"defaults": {0, 2}, "no resends": {-1, 1}} {
		t.Run(name, func(t *testing.T) {
			var loses atomic.Bool
			db := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{c.Nodes[0].Client}, MaxRedirects: test.maxRedirects, ReadTimeout: patience,
				Protocol: 2, // or it waits for pushes on a connection that it cannot poll
				Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, network, addr)
					return lossyConn{conn, &loses}, err
				}})
			defer func() { _ = db.Close() }()
			loses.Store(true)
			insist(t, db, func() error {
				if err := db.Incr(t.Context(), name).Err(); loses.Load() {
					return err
				}
				return nil
			})
			var count int
			insist(t, db, func() (err error) {
				count, err = db.Get(t.Context(), name).Int()
				return err
			})
			if count != test.count {
				t.Errorf("one increment gave %d, want %d", count, test.count)
			}
		})
	}
}

package resize_test

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"instep/internal/selftest/porttest"
)

// One that was paused meanwhile knows no more than one that starts with the old address.
func TestAProxyFindsTheClusterByAMachineThatHasLostItsNodes(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup)
	old := f.open("tool").Nodes[0].Client
	f.join("m4")
	f.instep("resize", "--add", "m4", "--remove", "m1").ends(0)

	addr, password := fmt.Sprint("127.0.0.1:", porttest.Reserve(t)), f.open("tool").Password
	db := redis.NewClient(&redis.Options{Addr: addr, Password: password})
	defer func() { _ = db.Close() }()
	var proxy *process
	f.eventually("the proxy serves", func() bool {
		if proxy == nil || proxy.hasEnded() { // the emptied host may not have started yet
			proxy = f.spawn(tool, "proxy", old, "--listen", addr, "--password", password)
		}
		return db.Set(t.Context(), "k", 1, 0).Err() == nil
	})
}

package e2e

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"

	goredis "github.com/redis/go-redis/v9"
)

// oldMap is the masters of a slot map, as a library keeps them until it meets a redirect.
type oldMap []*goredis.Client

func (c *cluster) dialLibrary(addr string) *goredis.Client {
	db := goredis.NewClient(&goredis.Options{Addr: addr, Password: c.Password, ReadTimeout: patience, MaxRetries: -1})
	c.t.Cleanup(func() { _ = db.Close() })
	return db
}

// takeMap asks an address for its map.
func (c *cluster) takeMap(addr string) (m oldMap) {
	ranges, err := c.dialLibrary(addr).ClusterSlots(c.t.Context()).Result() //nolint:staticcheck // libraries route by it
	must(c.t, err)
	for _, r := range ranges {
		if !m.names(r.Nodes[0].Addr) {
			m = append(m, c.dialLibrary(r.Nodes[0].Addr))
		}
	}
	return m
}

func (m oldMap) names(addr string) bool {
	return slices.ContainsFunc(m, func(db *goredis.Client) bool { return db.Options().Addr == addr })
}

// list reports whether both SCAN and DBSIZE were answered by all masters. One that is must give each key once.
func (m oldMap) list(ctx context.Context, t *testing.T, want []string) (answered bool) {
	var keys []string
	var size int64
	var scanErr, sizeErr error
	for _, db := range m {
		for cursor, more := uint64(0), true; more; more = cursor != 0 {
			page, next, err := db.Scan(ctx, cursor, "", 20).Result()
			keys = append(keys, page...)
			scanErr = cmp.Or(scanErr, err)
			cursor = next
		}
		n, err := db.DBSize(ctx).Result()
		size += n
		sizeErr = cmp.Or(sizeErr, err)
	}
	if slices.Sort(keys); scanErr == nil && !slices.Equal(keys, want) || sizeErr == nil && size != int64(len(want)) {
		t.Errorf("of %d keys, SCAN gave %d (%v) and DBSIZE %d (%v)", len(want), len(keys), scanErr, size, sizeErr)
	}
	return scanErr == nil && sizeErr == nil
}

func (c *cluster) fillForScans() (keys []string) {
	db := goredis.NewClusterClient(&goredis.ClusterOptions{Addrs: []string{c.Nodes[0].Client}, Password: c.Password})
	defer func() { _ = db.Close() }()
	for i := range 300 {
		keys = append(keys, fmt.Sprintf("key%03d", i))
		insist(c.t, db, func() error { return db.Set(c.t.Context(), keys[i], i, 0).Err() })
	}
	return keys
}

func TestAnyMapListsEveryKeyOrFails(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := up(t, design(t, "../designs/kv"), "--groups", "6", "--replicas", "3", "--hosts", "3", "--unchecked")
	keys := c.fillForScans()
	seed := c.Hosts[1].Client
	var maps []oldMap
	check := func(when string) {
		eventually(t, "a new map listed the keys "+when, func() bool {
			maps = append(maps, c.takeMap(seed))
			return maps[len(maps)-1].list(ctx, t, keys)
		})
		for _, m := range maps {
			m.list(ctx, t, keys)
		}
	}
	check("at first")
	first := maps[len(maps)-1]
	stop := workers(t, func() { first.list(ctx, t, keys) })
	for group := range 2 { // all that host 0 leads
		c.moveLead(group, 1)
		check("after a move")
		eventually(t, "the first map still listed the keys", func() bool { return first.list(ctx, t, keys) })
	}
	c.kill(0)
	check("with a host down")
	c.restart()
	for group := range c.Groups {
		c.moveLead(group, 0)
	}
	check("with the host back")
	stop()

	c.kill(0)
	c.kill(c.NodesOn(2)[0].ID)
	left := c.dialLibrary(seed)
	for range 2 { // as the lead is lost, and afterwards
		if size, err := left.DBSize(ctx).Result(); err == nil {
			t.Errorf("without a majority, DBSIZE gave %d", size)
		}
		if page, next, err := left.Scan(ctx, 0, "", 1000).Result(); err == nil {
			t.Errorf("without a majority, SCAN gave %d and %v", next, page)
		}
	}
}

func TestAMapDoesNotHideAGroupThatHasNoNodeLeft(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := up(t, design(t, "../designs/kv"), "--groups", "2", "--replicas", "3", "--layout", "node", "--unchecked")
	keys := c.fillForScans()
	for _, n := range c.Group(1) {
		c.kill(n.ID)
	}
	var maps []oldMap
	eventually(t, "the map named only addresses that answer", func() bool {
		maps = nil
		for _, n := range c.Group(0) {
			m := c.takeMap(n.Client)
			if slices.ContainsFunc(m, func(db *goredis.Client) bool { return db.Ping(ctx).Err() != nil }) {
				return false
			}
			maps = append(maps, m)
		}
		return true
	})
	// The lead may move between any two masters of a scan, so the dead group's must fail whoever leads.
	check := func() {
		for index := range c.Replicas {
			c.moveLead(0, index)
			for _, m := range maps {
				m.list(ctx, t, keys)
				if m[1].Scan(ctx, 0, "", 1000).Err() == nil || m[1].DBSize(ctx).Err() == nil {
					t.Errorf("%s answered in place of the dead group", m[1].Options().Addr)
				}
			}
		}
	}
	check()
	c.restart()
	check()
	eventually(t, "a new map listed the keys", func() bool { return c.takeMap(c.Nodes[0].Client).list(ctx, t, keys) })
}

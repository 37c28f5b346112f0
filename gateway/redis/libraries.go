package redis

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"instep/gateway/respio"
)

// Some libraries lose or repeat other callers' writes, or miscount groups, when they are sent elsewhere in the usual
// way. This file tells them apart, by what they say in CLIENT SETINFO, and has what is done for each.

const (
	// greetingHold is how long redis-py's name waits for its reply, to see whether its version comes without that.
	greetingHold = 20 * time.Millisecond
	// mapHold is how long a slot map waits before it goes to a client that then forgets its other masters.
	// By then a leader that the map has replaced has answered or redirected what it had.
	mapHold = 100 * time.Millisecond
)

// library is what is known of a connection's client.
type library struct {
	isLibrary           bool      // it has said which
	mayResend           bool      // and is not known to hand each write of unknown outcome to its caller
	prefix              Prefixing // the proxy says that of each of its own clients
	libName, libVersion string
	// isAsyncPy says that it is the asyncio client of a current redis-py. At CLUSTERDOWN, and at every fifth MOVED, that closes all
	// its connections and resends the writes that were under way. It reloads its map without harm only when a connection
	// breaks. So it gets ASK, and where no leader is, its ASKING ends the connection. That command always comes alone.
	isAsyncPy bool
}

// setInfo takes what a cluster library says of itself. They all follow a map in which one address has many ranges.
func (c *conn) setInfo(attribute []byte, value string) {
	c.isLibrary = true
	switch {
	case respio.Is(attribute, "lib-name"):
		c.libName, c.prefix = value, PrefixingOf(value)
		if c.isOneOf("redis-py") {
			c.holdFor = greetingHold
		}
	case respio.Is(attribute, "lib-ver"):
		c.libVersion = value
		// Both of redis-py's clients give one name, but the other waits for each reply.
		if c.isOneOf("redis-py") && c.owed > 0 && c.entry(c.first).state == held {
			c.isAsyncPy = c.isAtLeast(7, 2) // older ones close all their connections when one breaks, too
			c.entry(c.first).state = answered
			c.release()
		}
	}
	c.mayResend = !c.isOneOf("rueidis") && !c.isNodeRedis()
	c.byHost = !c.needsNodes()
	if c.asksApart() && c.own.first == 1 && c.own.owed == 0 {
		c.hasLanes = true // once it has asked a node for a map, it never connects to that address again
	}
}

func (l *library) isOneOf(names ...string) bool {
	name, _, _ := strings.Cut(strings.ToLower(l.libName), "(") // a framework may add its own
	return slices.Contains(names, name)
}

// TimesPipelinesWhole reports whether the library of this name has one timeout for a pipeline, and then sends all of it again.
func TimesPipelinesWhole(name string) bool { return (&library{libName: name}).isOneOf("go-redis") }

// ResendsOnANewConnection reports whether the library of this name sends all of a pipeline again so, if a timeout that it was given ends.
func ResendsOnANewConnection(name string) bool { return (&library{libName: name}).isOneOf("redis-py") }

func (l *library) isAtLeast(major, minor int) bool {
	var version [2]int
	_, err := fmt.Sscanf(l.libVersion, "%d.%d", &version[0], &version[1])
	return err == nil && slices.Compare(version[:], []int{major, minor}) >= 0
}

func (l *library) isNodeRedis() bool { return strings.HasPrefix(l.libName, "node-redis") }

// asksApart reports whether the client is node-redis 4. That sends other commands between ASKING and the one that it
// resends, but never sends ASKING within a pipeline. It gives the version of its package @redis/client, which is 1.
func (l *library) asksApart() bool { return l.isNodeRedis() && strings.HasPrefix(l.libVersion, "1.") }

// interleaves reports whether the client's callers share a connection, so that a resend may come behind a new command.
func (l *library) interleaves() bool { return l.isOneOf("rueidis", "valkey", "lettuce") }

// hasFewTries reports whether the client is go-redis, which gives a command four, and follows ASK to any address.
func (l *library) hasFewTries() bool { return l.isOneOf("go-redis") }

// resendsOnlyRefused reports whether the client is known to take CLUSTERDOWN for the fate of one command, and not of its pipeline.
func (l *library) resendsOnlyRefused() bool { return l.isOneOf("redis-py", "rueidis") }

// diesAtAskAndClose reports whether the client is ioredis. It sends ASKING on the connection that gave ASK, and nothing
// handles the failure of that command, so a close ends the application's process.
func (l *library) diesAtAskAndClose() bool { return l.isOneOf("ioredis", "iovalkey") }

// needsNodes reports whether the client must be given nodes' addresses only. A host's address enters and leaves the
// map with its last lead, and the addresses of its home groups then change though their leaders do not.
//
// ioredis adds the address in a MOVED to its masters, and would count those groups twice. node-redis would drop writes
// that are under way at the old addresses. The asyncio client needs a node's address for its ASK.
func (l *library) needsNodes() bool {
	return l.isOneOf("ioredis", "iovalkey") || l.isNodeRedis() || l.isAsyncPy
}

// scansByTag reports whether the client sends a scan whose pattern has a tag only to the master of that slot.
func (l *library) scansByTag() bool { return l.isOneOf("go-redis", "jedis") }

// scansAcrossMaps reports whether the client is node-redis from 6.2. Within one scan it goes on to each master of its
// latest map whose address it has not had, so a new leader of a group that it has finished gives those keys again.
func (l *library) scansAcrossMaps() bool { return l.isNodeRedis() && l.isAtLeast(6, 2) }

// forgetsOldMasters reports whether a new map harms the client's requests that are under way at an address which is
// no longer a master. node-redis drops them, and the asyncio client can no longer follow their ASK.
func (l *library) forgetsOldMasters() bool { return l.isNodeRedis() || l.isAsyncPy }

// mayPatchMap reports whether the client may be redis-py or a fork. Before version 5 it gives no name.
func (l *library) mayPatchMap() bool {
	name, _, _ := strings.Cut(l.libName, "(")
	return !l.isLibrary || strings.Contains(name, "-py")
}

// mayMiscount reports whether the client can have two masters of one group, or none, and the cluster does not allow for that.
// After a MOVED ioredis has two until its next map. So may redis-py, which only a strict cluster refuses: its older releases
// give no name, as redis-cli does.
func (c *conn) mayMiscount() bool {
	return c.isOneOf("ioredis", "iovalkey") || c.router.cluster.StrictWrites && c.mayPatchMap() && !c.neverResends
}

// reloadsOnClose reports whether the connection gets neither MOVED nor CLUSTERDOWN; see library.isAsyncPy.
func (c *conn) reloadsOnClose() bool { return c.isAsyncPy && !c.atHost }

// askOn is the way of that client's command to a node. It goes to another group's node only before it has a map, and its
// first one then has the leader. Otherwise its map is out of date, and may lack that.
func (c *conn) askOn(node int) way {
	switch {
	case c.atStandIn:
		return way{"ASK", c.door.standIn.addr}
	case c.router.cluster.Nodes[node].Group != c.g.node.Group:
		return way{"ASK", c.router.front(node, false).addr}
	}
	return c.wayBack()
}

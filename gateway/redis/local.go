package redis

import (
	"fmt"
	"os"

	"instep/internal/engine/process/deploy"
)

// redisVersion is the release whose handshake the gateway follows.
const redisVersion = "7.2.0"

const (
	errNoAuth    = "NOAUTH Authentication required."
	errWrongPass = "WRONGPASS invalid username-password pair or user is disabled."
	maxName      = 256
)

// localCommands are those that the gateway answers by itself.
func localCommands() []*command {
	return []*command{
		{name: "ping", arity: -1, local: (*conn).ping},
		{name: "echo", arity: 2, local: (*conn).ping},
		{name: "hello", arity: -1, local: (*conn).hello, open: true},
		{name: "auth", arity: -2, local: (*conn).auth, open: true},
		{name: "quit", arity: -1, local: (*conn).quit, open: true, endsMulti: true},
		{name: "cluster", arity: -2, local: (*conn).cluster},
		{name: "client", arity: -2, local: (*conn).client},
		{name: "command", arity: -1, local: (*conn).command},
		{name: "config", arity: -3, local: (*conn).config},
		{name: "info", arity: -1, local: (*conn).info},
		{name: "select", arity: 2, local: (*conn).selectDB},
		{name: "asking", arity: 1, local: (*conn).asking},
		{name: "readonly", arity: 1, local: (*conn).agree},
		{name: "readwrite", arity: 1, local: (*conn).agree},
		{name: "multi", arity: 1, local: (*conn).multi},
		{name: "exec", arity: 1, local: (*conn).exec, endsMulti: true},
		{name: "discard", arity: 1, local: (*conn).discard, endsMulti: true},
	}
}

// takes reports whether one of those takes this many args.
func (cmd *command) takes(count int) bool {
	return count == cmd.arity || cmd.arity < 0 && count >= -cmd.arity
}

func errSubcommand(args [][]byte) string {
	return "ERR unknown subcommand or wrong number of arguments for " + quote(args[1])
}

func (c *conn) agree(e *encoder, _ [][]byte) { e.ok() }

func (c *conn) ping(e *encoder, args [][]byte) {
	switch len(args) {
	case 1:
		e.raw("+PONG\r\n")
	case 2:
		e.bulk(view(args[1]))
	default:
		e.error(errArity("ping"))
	}
}

func (c *conn) quit(e *encoder, _ [][]byte) {
	e.ok()
	c.end()
}

func (c *conn) selectDB(e *encoder, args [][]byte) {
	if is(args[1], "0") {
		e.ok()
	} else {
		e.error("ERR SELECT is not allowed in cluster mode")
	}
}

// login checks a user and password, and reports a refusal.
func (c *conn) login(e *encoder, user, password []byte) bool {
	cluster := c.router.cluster
	if c.known && view(user) == deploy.RestoreUser && cluster.AcceptsRestorer(password) {
		c.mayRestore = true
		return true
	}
	if view(user) != "default" || cluster.Password != "" && !cluster.Accepts(view(password)) {
		e.error(errWrongPass)
		return false
	}
	c.known = true
	return true
}

func (c *conn) auth(e *encoder, args [][]byte) {
	switch {
	case len(args) > 3:
		e.error(errSyntax)
	case len(args) == 2 && c.router.cluster.Password == "":
		e.error("ERR AUTH <password> called without any password configured for the default user")
	case len(args) == 2 && c.login(e, []byte("default"), args[1]), len(args) == 3 && c.login(e, args[1], args[2]):
		e.ok()
	}
}

func (c *conn) hello(e *encoder, args [][]byte) {
	if len(args) > 1 && !is(args[1], "2") && !is(args[1], "3") {
		e.error("NOPROTO unsupported protocol version")
		return
	}
	for rest := args[min(2, len(args)):]; len(rest) > 0; {
		switch {
		case is(rest[0], "auth") && len(rest) >= 3:
			if !c.login(e, rest[1], rest[2]) {
				return
			}
			rest = rest[3:]
		case is(rest[0], "setname") && len(rest) >= 2 && len(rest[1]) <= maxName:
			c.name = string(rest[1])
			rest = rest[2:]
		default:
			e.error(errSyntax)
			return
		}
	}
	if !c.known {
		e.error(errNoAuth)
		return
	}
	if len(args) > 1 {
		c.resp3 = is(args[1], "3")
	}
	proto := 2
	e.resp3 = c.resp3
	if c.resp3 {
		proto = 3
	}
	e.pairs(7)
	e.bulks("server", "redis", "version", redisVersion, "proto")
	e.int(proto)
	e.bulk("id")
	e.head(':', c.id)
	e.bulks("mode", "cluster", "role", role(c.isMaster(), "replica"), "modules")
	e.array(0)
}

func (c *conn) isMaster() bool { return c.atHost || c.door.home.leads() }

// role is "master" for a leader. Commands differ in their word for the others.
func role(leads bool, other string) string {
	if leads {
		return "master"
	}
	return other
}

func (c *conn) client(e *encoder, args [][]byte) {
	switch sub := args[1]; {
	case is(sub, "setinfo") && len(args) == 4:
		c.setInfo(args[2], string(args[3][:min(len(args[3]), maxName)]))
		e.ok()
	case is(sub, "setname") && len(args) == 3 && len(args[2]) <= maxName:
		c.name = string(args[2])
		e.ok()
	case is(sub, "getname") && c.name == "":
		e.null()
	case is(sub, "getname"):
		e.bulk(c.name)
	case is(sub, "id"):
		e.head(':', c.id)
	case is(sub, "tracking"):
		e.error("ERR client-side caching is not supported; turn it off in the client")
	default:
		e.error(errSubcommand(args))
	}
}

func (c *conn) command(e *encoder, args [][]byte) {
	switch codec := c.router.codec; {
	case len(args) == 1 || len(args) == 2 && is(args[1], "info"):
		e.array(len(codec.commands))
		for _, cmd := range codec.commands {
			cmd.describe(e)
		}
	case is(args[1], "info"):
		e.array(len(args) - 2)
		for _, name := range args[2:] {
			if cmd := codec.find(name); cmd != nil {
				cmd.describe(e)
			} else {
				e.null()
			}
		}
	case is(args[1], "count"):
		e.int(len(codec.commands))
	default:
		e.error(errSubcommand(args))
	}
}

// config answers the two settings that redis-benchmark prints.
func (c *conn) config(e *encoder, args [][]byte) {
	switch {
	case !is(args[1], "get"):
		e.error(errSubcommand(args))
	case is(args[2], "save"):
		e.pairs(1)
		e.bulks("save", "")
	case is(args[2], "appendonly"):
		e.pairs(1)
		e.bulks("appendonly", "yes")
	default:
		e.pairs(0)
	}
}

func (c *conn) info(e *encoder, _ [][]byte) {
	c.askedInfo = true
	e.bulk(fmt.Sprintf("# Server\r\nredis_version:%s\r\nredis_mode:cluster\r\nserver_name:instep\r\nprocess_id:%d\r\ntcp_port:%d\r\n\r\n"+
		"# Clients\r\nconnected_clients:%d\r\n\r\n# Persistence\r\nloading:0\r\n\r\n# Stats\r\ntotal_commands_processed:%d\r\n\r\n"+
		"# Replication\r\nrole:%s\r\n\r\n# Cluster\r\ncluster_enabled:1\r\n",
		redisVersion, os.Getpid(), c.self().port, len(c.door.conns), c.door.answered(), role(c.isMaster(), "slave")))
}

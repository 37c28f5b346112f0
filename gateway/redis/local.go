package redis

import (
	"fmt"
	"os"

	"instep/gateway/respio"
	"instep/internal/engine/process/deploy"
)

// localCommands are those that the gateway answers by itself.
func localCommands() []*command {
	return []*command{
		{name: "ping", arity: -1, local: (*conn).Ping},
		{name: "echo", arity: 2, local: (*conn).Ping},
		{name: "hello", arity: -1, local: (*conn).hello, open: true},
		{name: "auth", arity: -2, local: (*conn).auth, open: true},
		{name: "quit", arity: -1, local: (*conn).quit, open: true, endsMulti: true},
		{name: "cluster", arity: -2, local: (*conn).cluster},
		{name: "client", arity: -2, local: (*conn).client},
		{name: "command", arity: -1, local: (*conn).command},
		{name: "config", arity: -3, local: (*conn).Config},
		{name: "info", arity: -1, local: (*conn).info},
		{name: "select", arity: 2, local: (*conn).selectDB},
		{name: "asking", arity: 1, local: (*conn).asking},
		{name: "readonly", arity: 1, local: (*conn).agree},
		{name: "readwrite", arity: 1, local: (*conn).agree},
		{name: "multi", arity: 1, local: (*conn).Multi},
		{name: "exec", arity: 1, local: (*conn).Exec, endsMulti: true},
		{name: "discard", arity: 1, local: (*conn).Discard, endsMulti: true},
	}
}

func (c *conn) agree(e *respio.Encoder, _ [][]byte) { e.OK() }

func (c *conn) quit(e *respio.Encoder, _ [][]byte) {
	e.OK()
	c.end()
}

func (c *conn) selectDB(e *respio.Encoder, args [][]byte) {
	if respio.Is(args[1], "0") {
		e.OK()
	} else {
		e.Error("ERR SELECT is not allowed in cluster mode")
	}
}

// login checks a user and password, and reports a refusal.
func (c *conn) login(e *respio.Encoder, user, password []byte) bool {
	cluster := c.router.cluster
	if c.known && view(user) == deploy.RestoreUser && cluster.AcceptsRestorer(password) {
		c.mayRestore = true
		return true
	}
	if !cluster.ReviewPasswords() {
		e.Error("LOADING this host takes no password until it has reached a majority of a group")
		if !c.known {
			c.end() // the commands behind the login would be told that it had no password
		}
		return false
	}
	if view(user) != "default" || cluster.Password != "" && !cluster.Accepts(view(password)) {
		e.Error(respio.ErrWrongPass)
		return false
	}
	c.known = true
	return true
}

func (c *conn) auth(e *respio.Encoder, args [][]byte) {
	switch {
	case len(args) > 3:
		e.Error(respio.ErrSyntax)
	case len(args) == 2 && c.router.cluster.Password == "":
		e.Error("ERR AUTH <password> called without any password configured for the default user")
	case len(args) == 2 && c.login(e, []byte("default"), args[1]), len(args) == 3 && c.login(e, args[1], args[2]):
		e.OK()
	}
}

func (c *conn) hello(e *respio.Encoder, args [][]byte) {
	switch h, refusal := respio.ParseHello(args); {
	case refusal != "":
		e.Error(refusal)
	case h.Login != nil && !c.login(e, h.Login[0], h.Login[1]):
	case !c.known:
		e.Error(respio.ErrNoAuth)
	default:
		c.Greet(e, h, "cluster", role(c.isMaster(), "replica"))
	}
}

func (c *conn) isMaster() bool { return c.atHost || c.door.home.leads() }

// role is "master" for a leader. Commands differ in their word for the others.
func role(leads bool, other string) string {
	if leads {
		return "master"
	}
	return other
}

func (c *conn) client(e *respio.Encoder, args [][]byte) {
	if respio.Is(args[1], "no-resend") && len(args) == 3 {
		c.promise(e, args[2])
		return
	}
	if c.prefix.Take(args) {
		e.OK()
		return
	}
	if respio.Is(args[1], "setinfo") && len(args) == 4 {
		c.setInfo(args[2], string(args[3][:min(len(args[3]), respio.MaxName)]))
	}
	c.Client(e, args)
}

func (c *conn) info(e *respio.Encoder, _ [][]byte) {
	e.Bulk(fmt.Sprintf("# Server\r\nredis_version:%s\r\nredis_mode:cluster\r\nserver_name:instep\r\nprocess_id:%d\r\ntcp_port:%d\r\n\r\n"+
		"# Clients\r\nconnected_clients:%d\r\n\r\n# Persistence\r\nloading:0\r\n\r\n# Stats\r\ntotal_commands_processed:%d\r\n\r\n"+
		"# Replication\r\nrole:%s\r\n\r\n# Cluster\r\ncluster_enabled:1\r\n",
		respio.Version, os.Getpid(), c.self().port, len(c.door.conns), c.door.answered(), role(c.isMaster(), "slave")))
}

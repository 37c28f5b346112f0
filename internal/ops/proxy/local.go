package proxy

import (
	"fmt"
	"os"

	"instep/gateway/respio"
)

// local is a command that the proxy answers by itself.
type local struct {
	arity     int
	run       func(c *client, e *respio.Encoder, args [][]byte)
	isOpen    bool // it is allowed before AUTH
	endsMulti bool // it is allowed after MULTI
}

var locals = map[string]local{
	"ping":      {arity: -1, run: (*client).Ping},
	"echo":      {arity: 2, run: (*client).Ping},
	"hello":     {arity: -1, run: (*client).hello, isOpen: true},
	"auth":      {arity: -2, run: (*client).auth, isOpen: true},
	"quit":      {arity: -1, run: (*client).quit, isOpen: true, endsMulti: true},
	"client":    {arity: -2, run: (*client).client},
	"config":    {arity: -3, run: (*client).Config},
	"info":      {arity: -1, run: (*client).info},
	"select":    {arity: 2, run: (*client).selectDB},
	"multi":     {arity: 1, run: (*client).Multi},
	"exec":      {arity: 1, run: (*client).Exec, endsMulti: true},
	"discard":   {arity: 1, run: (*client).Discard, endsMulti: true},
	"cluster":   {arity: -2, run: (*client).cluster},
	"asking":    {arity: 1, run: (*client).cluster},
	"readonly":  {arity: 1, run: (*client).cluster},
	"readwrite": {arity: 1, run: (*client).cluster},
}

func (*client) cluster(e *respio.Encoder, _ [][]byte) {
	e.Error("ERR This instance has cluster support disabled")
}

func (*client) selectDB(e *respio.Encoder, args [][]byte) {
	if respio.Is(args[1], "0") {
		e.OK()
	} else {
		e.Error("ERR DB index is out of range")
	}
}

func (c *client) quit(e *respio.Encoder, _ [][]byte) {
	e.OK()
	c.isEnding = true
}

func (c *client) auth(e *respio.Encoder, args [][]byte) {
	if c.logsIn(e, args[1:]) {
		e.OK()
	}
}

func (c *client) hello(e *respio.Encoder, args [][]byte) {
	switch h, refusal := respio.ParseHello(args); {
	case refusal != "":
		e.Error(refusal)
	case h.Login != nil && !c.logsIn(e, h.Login):
	case !c.isKnown:
		e.Error(respio.ErrNoAuth)
	default:
		c.Greet(e, h, "standalone", "master")
	}
}

func (c *client) info(e *respio.Encoder, _ [][]byte) {
	p := c.proxy
	e.Bulk(fmt.Sprintf("# Server\r\nredis_version:%s\r\nredis_mode:standalone\r\nserver_name:instep-proxy\r\nprocess_id:%d\r\ntcp_port:%d\r\n\r\n"+
		"# Clients\r\nconnected_clients:%d\r\n\r\n# Persistence\r\nloading:0\r\n\r\n"+
		"# Replication\r\nrole:master\r\n\r\n# Cluster\r\ncluster_enabled:0\r\n",
		respio.Version, os.Getpid(), p.listener.Port(), len(p.clients)))
}

// Package protocol lists the protocols in which clients send a design's declared commands.
// It is all that the compiler and the host know of them.
package protocol

import (
	"instep/gateway/redis"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
	"instep/runtime/schema"
)

// The protocols of a port that has no commands.
const (
	JSON   = declare.ProtocolJSON
	Orders = declare.ProtocolOrders
)

// Protocol compiles a port's declarations. A mistake in one is a *declare.Error.
// Each request in such a protocol gets exactly one reply.
type Protocol func(s *schema.Schema, resource schema.Resource, declared declare.Port) (Compiled, error)

// Compiled makes a host's Router for one port.
type Compiled func(Host) Router

// Host is what a Router needs of its host.
type Host struct {
	Net     netio.Net
	Cluster *deploy.Cluster
	Leaders *hints.Table
	Clients *quota.Clients
	Port    int // which of each node's ports for clients this is
	Status  declare.Status
}

// Router serves one port of all the nodes of a host, and sends each command to the leader of its group.
type Router interface {
	// Open listens for the clients of a node.
	Open(n deploy.Node) (port.Frontend, error)
	// OpenSignpost listens at an address that its nodes have left, only to say where they are.
	OpenSignpost(addr string) error
	// Reconfigure takes the addresses from a newer cluster file.
	Reconfigure(c *deploy.Cluster)
	Stats() port.Stats
}

// ByName has the protocols, by their names in instep.toml.
var ByName = map[string]Protocol{"redis": compileRedis}

func compileRedis(s *schema.Schema, resource schema.Resource, declared declare.Port) (Compiled, error) {
	codec, err := redis.NewCodec(s, resource, declared)
	return func(h Host) Router {
		r := redis.NewRouter(h.Net, h.Cluster, h.Leaders, codec)
		r.Clients = h.Clients
		r.Port = h.Port
		r.NoLeader = h.Status.Leader == ""
		r.NoTerm = h.Status.Term == ""
		return r
	}, err
}

package redis

import (
	"slices"

	"instep/gateway/respio"
	"instep/internal/engine/network/netio"
)

// A signpost stands at an address whose node has moved. It takes a login and gives the reply to CLUSTER SHARDS, which is how the
// proxy begins. At any other command it closes the connection, so a library goes elsewhere, as if nobody had listened.

const (
	maxVisitors = 64 // one more ends the oldest
	maxTries    = 3  // commands: the proxy's two passwords, and its question
)

type signpost struct {
	router   *Router
	visitors []*visitor
}

// visitor is a connection to a signpost.
type visitor struct {
	respio.Parser
	post    *signpost
	stream  netio.Conn
	isKnown bool
	tries   int
}

// OpenSignpost listens at an address that the host's nodes have left.
func (r *Router) OpenSignpost(addr string) error {
	_, err := r.net.Listen(addr, (&signpost{router: r}).accept)
	return err
}

func (s *signpost) accept(stream netio.Conn) netio.Handler {
	if len(s.visitors) == maxVisitors {
		s.visitors[0].close()
	}
	v := &visitor{post: s, stream: stream, isKnown: s.router.cluster.Password == ""}
	s.visitors = append(s.visitors, v)
	return v
}

// Received implements netio.Handler.
func (v *visitor) Received(p []byte) (used int) {
	for used < len(p) {
		args, n, outcome := v.Next(p[used:], nil, respio.MaxAnonymous)
		if used += n; outcome == respio.Incomplete {
			break
		} else if v.tries++; outcome != respio.Complete || v.tries > maxTries || !v.answer(args) {
			v.close()
			return len(p)
		}
	}
	return used
}

// answer reports false for a command that it does not take.
func (v *visitor) answer(args [][]byte) bool {
	r := v.post.router
	e := r.encoder(false)
	switch {
	case len(args) != 2:
		return false
	case respio.Is(args[0], "auth") && r.cluster.Accepts(string(args[1])):
		v.isKnown = true
		e.OK()
	case respio.Is(args[0], "auth"):
		e.Error(respio.ErrWrongPass)
	case v.isKnown && respio.Is(args[0], "cluster") && respio.Is(args[1], "shards"):
		writeShards(e, r.allShards(false, false))
	default:
		return false
	}
	v.stream.Write(e.Buf)
	return true
}

func (v *visitor) close() {
	v.stream.Close()
	v.Closed(nil)
}

// Closed implements netio.Handler.
func (v *visitor) Closed(error) {
	v.post.visitors = slices.DeleteFunc(v.post.visitors, func(other *visitor) bool { return other == v })
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"instep/gateway/jsonport"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

type callCmd struct {
	folderFlag
	Request string        `arg:"" help:"The request's body, as JSON. Put -- before a negative number."`
	Node    int           `placeholder:"N" help:"The node, as status numbers it (default: 0)."`
	Nth     int           `placeholder:"K" help:"Which of the design's ports and channels, counting from 0 in the order of their variables."`
	Timeout time.Duration `default:"10s" help:"How long to wait for the reply."`
}

// called is the result of call.
type called struct {
	Result string          `json:"result"`
	Reply  json.RawMessage `json:"reply"`
}

func (c called) String() string { return string(c.Reply) }

func (c *callCmd) Run(ctx context.Context, out *Output) error {
	cluster, err := deploy.Load(c.Dir)
	if err != nil {
		return err
	} else if c.Node < 0 || c.Node >= len(cluster.Nodes) {
		return fmt.Errorf("--node is from 0 to %d", len(cluster.Nodes)-1)
	} else if ports := max(cluster.Ports, 1); c.Nth < 0 || c.Nth >= ports {
		return fmt.Errorf("--nth is from 0 to %d", ports-1)
	} else if !json.Valid([]byte(c.Request)) {
		return errors.New(`the request is not JSON; a string needs its quotes, as in '"take"'`)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	err = c.call(ctx, cluster, cluster.Password, out)
	if errors.Is(err, jsonport.ErrPassword) && cluster.LastPassword != "" {
		return c.call(ctx, cluster, cluster.LastPassword, out) // the node's machine has missed a rotation
	}
	return err
}

func (c *callCmd) call(ctx context.Context, cluster *deploy.Cluster, password string, out *Output) error {
	conn, err := cluster.DialClient(ctx, cluster.Nodes[c.Node].ClientAddr(c.Nth))
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("nothing listens at %s: node %d is down, or its design has no port\n    hint: \"instep status\" tells which, and %s says why a node stopped",
			cluster.Nodes[c.Node].ClientAddr(c.Nth), c.Node, machine.Machine{Cluster: cluster}.LogFile(cluster.Nodes[c.Node].Host))
	} else if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	result := called{Result: "ok"}
	err = jsonport.NewClient(conn, password).Call(json.RawMessage(c.Request), &result.Reply)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errors.Join(out.Result(notice{"incomplete", "No reply came. The request may still take effect, if this node reads the port."}), Incomplete)
	} else if err != nil {
		return err
	}
	return out.Result(result)
}

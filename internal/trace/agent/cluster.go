package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/trace/verify"
)

// addressOf is where one of a cluster's machines serves.
func addressOf(c *deploy.Cluster, machine string, port int) (string, error) {
	hosts := c.HostsOf(machine)
	if c.Hosts[0].Machine == "" {
		return "", errors.New("this cluster is on one machine: run verify there, without --serve or --remote")
	} else if len(hosts) == 0 {
		return "", fmt.Errorf("the cluster has no machine %q", machine)
	}
	address, _, err := deploy.SplitAddr(c.Hosts[hosts[0]].Admin)
	return net.JoinHostPort(address, strconv.Itoa(port)), err
}

// Machines says how to call each of a cluster's machines on a port.
func Machines(c *deploy.Cluster, port int) (machines []verify.Machine, err error) {
	dialer := &net.Dialer{Timeout: 3 * time.Second, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 5}}
	transport := &http.Transport{DialContext: dialer.DialContext}
	scheme := "http://"
	if c.TLS.Peers {
		scheme = "https://"
		if transport.TLSClientConfig, err = c.TLS.Config(c.Hosts[0].Admin); err != nil {
			return nil, err
		}
	}
	client := &http.Client{Transport: transport, Timeout: 2 * time.Minute}
	for _, h := range c.Hosts {
		hosts := c.HostsOf(h.Machine)
		if hosts[0] != h.ID {
			continue
		}
		address, err := addressOf(c, h.Machine, port)
		if err != nil {
			return nil, err
		}
		machines = append(machines, verify.Machine{Name: h.Machine, Hosts: hosts, Call: Caller(client, scheme+address, admin.Token(c))})
	}
	return machines, nil
}

// Serve answers for one machine until ctx ends. It calls ready with its address once it listens.
func Serve(ctx context.Context, c *deploy.Cluster, machine string, port int, replayer *verify.Replayer, ready func(address string)) error {
	address, err := addressOf(c, machine, port)
	if err != nil {
		return err
	}
	var secure *tls.Config
	if c.TLS.Peers {
		if secure, err = c.TLS.Config(address); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	} else if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	server := &http.Server{Handler: Handler(replayer, admin.Token(c)), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	ready(address)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

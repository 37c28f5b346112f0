package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"instep/internal/verify"
	"instep/runtime/admin"
	"instep/runtime/deploy"
)

// machinesOf lists a cluster's machines. Each one's URL is as yet the address on which it checks its logs.
func machinesOf(c *deploy.Cluster, port int) (machines []verify.Machine, err error) {
	for _, h := range c.Hosts {
		address, _, err := deploy.SplitAddr(h.Admin)
		if err != nil {
			return nil, err
		} else if h.Machine == "" {
			return nil, errors.New("this cluster is on one machine: run verify there, without --serve or --remote")
		}
		i := slices.IndexFunc(machines, func(m verify.Machine) bool { return m.Name == h.Machine })
		if i < 0 {
			i, machines = len(machines), append(machines, verify.Machine{Name: h.Machine, URL: net.JoinHostPort(address, strconv.Itoa(port))})
		}
		machines[i].Hosts = append(machines[i].Hosts, h.ID)
	}
	return machines, nil
}

// remoteOf says how to reach the agents of a cluster's machines.
func remoteOf(c *deploy.Cluster, port int) (remote verify.Remote, err error) {
	dialer := &net.Dialer{Timeout: 3 * time.Second, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 5}}
	transport, scheme := &http.Transport{DialContext: dialer.DialContext}, "http://"
	if c.TLS.Peers {
		scheme = "https://"
		if transport.TLSClientConfig, err = c.TLS.Config(c.Hosts[0].Admin); err != nil {
			return remote, err
		}
	}
	remote = verify.Remote{Client: &http.Client{Transport: transport, Timeout: 2 * time.Minute}, Token: admin.Token(c)}
	remote.Machines, err = machinesOf(c, port)
	for i := range remote.Machines {
		remote.Machines[i].URL = scheme + remote.Machines[i].URL
	}
	return remote, err
}

// serveAgent answers coordinators on one machine's address until ctx ends.
func serveAgent(ctx context.Context, out *Output, c *deploy.Cluster, name string, port int, agent http.Handler) error {
	machines, err := machinesOf(c, port)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(machines, func(m verify.Machine) bool { return m.Name == name })
	if i < 0 {
		return fmt.Errorf("the cluster has no machine %q", name)
	}
	address := machines[i].URL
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
	server := &http.Server{Handler: agent, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	out.Progress("machine %s checks its logs for `instep verify --remote` at %s", name, address)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

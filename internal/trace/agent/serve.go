package agent

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// maxRequest bounds the bytes that are read of a request.
const maxRequest = 64 << 10

var (
	errRefused    = errors.New("it serves another cluster, has another secret, or runs another version of instep")
	errOneMachine = errors.New("this cluster is on one machine: run verify there, without --serve or --remote")
)

// addressOf is where one of a cluster's machines serves.
func addressOf(c *deploy.Cluster, machine string, port int) (string, error) {
	if c.Local() {
		return "", errOneMachine
	}
	hosts := c.HostsOf(machine)
	if len(hosts) == 0 {
		return "", fmt.Errorf("the cluster has no machine %q", machine)
	}
	address, _, err := deploy.SplitAddr(c.Hosts[hosts[0]].Admin)
	return net.JoinHostPort(address, strconv.Itoa(port)), err
}

// handler serves this machine's files and reports as its hosts do, to calls that are signed with the cluster's secret.
func handler(c *deploy.Cluster) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+mirror.FilesPath, mirror.FilesHandler(localFiles(c)))
	mux.HandleFunc("POST "+admin.ReportsPath, func(w http.ResponseWriter, r *http.Request) {
		var query admin.ReportsQuery
		if json.NewDecoder(r.Body).Decode(&query) == nil {
			_ = json.NewEncoder(w).Encode(query.Answer(c)) // the caller sees a broken answer
		}
	})
	return admin.Guard(c, maxRequest, nil, mux)
}

// Serve answers for one machine until ctx ends. It calls ready with its address once it listens.
func Serve(ctx context.Context, c *deploy.Cluster, machine string, port int, ready func(address string)) error {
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
	}
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	server := &http.Server{Handler: handler(c), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	ready(listener.Addr().String())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/internal/ops/proxy"
)

const (
	// leastProxyTimeout leaves a command some time beyond the proxy's own ticks.
	leastProxyTimeout = 100 * time.Millisecond
	// Sends to clients are two thirds of a busy proxy's work, so up to proxySenders threads share them.
	proxySenders = 4
)

type proxyCmd struct {
	Address    []string      `arg:"" help:"Any of the cluster's nodes or hosts, as HOST:PORT."`
	Listen     string        `required:"" placeholder:"HOST:PORT" help:"Where the application connects."`
	Password   string        `env:"INSTEP_PASSWORD" help:"The cluster's password. The proxy's clients must give it too."`
	TLS        bool          `name:"tls" help:"Reach the cluster by TLS, and trust this system's authorities."`
	Cacert     string        `path:"" placeholder:"FILE" help:"Reach it by TLS, and trust the authorities in this file, such as its ca.pem."`
	ServerName string        `placeholder:"NAME" help:"Reach it by TLS, and expect this name in its certificate, in place of each address."`
	Timeout    time.Duration `default:"800ms" help:"The longest wait for a reply. Keep it well below the client library's own timeout."`
}

func (c *proxyCmd) Run(ctx context.Context, out *Output) error {
	if c.Timeout < leastProxyTimeout {
		return fmt.Errorf("--timeout must be at least %v", leastProxyTimeout)
	}
	for _, addr := range append([]string{c.Listen}, c.Address...) {
		if _, _, err := deploy.SplitAddr(addr); err != nil {
			return err
		}
	}
	sockets, err := netio.NewEpoll()
	if err != nil {
		return err
	}
	defer sockets.Close()
	sockets.Senders = min(runtime.GOMAXPROCS(0), proxySenders)
	toCluster, err := c.secure(sockets)
	if err != nil {
		return err
	}
	err = proxy.Run(ctx, sockets, toCluster, proxy.Options{Seeds: c.Address, Listen: c.Listen, Password: c.Password, Timeout: c.Timeout,
		Dir: deploy.MemoryDir, Log: out.Progress})
	if errors.Is(err, proxy.ErrUnreachable) {
		const hint = "\n    hint: check the addresses, and that --cacert or --tls is given if and only if the cluster uses TLS"
		return errors.Join(out.Result(notice{"incomplete", err.Error() + hint}), Incomplete)
	} else if err != nil {
		return err
	}
	return out.Result(notice{"stopped", "The proxy has stopped."})
}

// secure adds TLS, if the flags ask for it.
func (c *proxyCmd) secure(sockets netio.Net) (netio.Net, error) {
	if !c.TLS && c.Cacert == "" && c.ServerName == "" {
		return sockets, nil
	}
	config := &tls.Config{ServerName: c.ServerName, MinVersion: tls.VersionTLS12}
	if c.Cacert != "" {
		text, err := os.ReadFile(c.Cacert)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s has no certificate in PEM", c.Cacert)
		}
	}
	return netio.NewTLS(sockets, config), nil
}

package admin

import (
	"context"
	"net"
	"net/http/httptrace"
	"time"
)

// withAskTimeout gives a context that ends after AskTimeout, not counting the lookup of a name.
// A resolver takes longer than that to pass over one silent server, which is no fault of the host's.
func withAskTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(AskTimeout, func() { cancel(context.DeadlineExceeded) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Stop() },
		DNSDone:  func(httptrace.DNSDoneInfo) { timer.Reset(AskTimeout) },
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// dial gives a host AskTimeout to take a connection.
func dial(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := withAskTimeout(ctx)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil && ctx.Err() != nil {
		return nil, &net.OpError{Op: "dial " + addr, Net: network, Err: context.Cause(ctx)}
	}
	return conn, err
}

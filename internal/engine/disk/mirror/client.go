package mirror

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// Prefix begins the paths that Handler serves. Each takes its arguments as JSON in argumentHeader.
const Prefix = "/v1/log/"

const (
	streamPath   = Prefix + "stream"
	trimPath     = Prefix + "trim"
	statePath    = Prefix + "state"
	releasePath  = Prefix + "release"
	filePath     = Prefix + "file"
	holdingsPath = Prefix + "holdings"
	blocksPath   = Prefix + "blocks"
	readPath     = Prefix + "read"
	witnessPath  = Prefix + "witness"

	argumentHeader = "Instep-Argument"
	// moreHeader is in the answer to blocksPath if the piece has More.
	moreHeader = "Instep-More"

	// answerTimeout is how long a host may take to begin its answer. A busy one may first have to wait for its disk.
	answerTimeout = 4 * time.Second
	// callTimeout bounds a call, unless it carries a file.
	callTimeout = 10 * time.Second
)

// client calls other hosts.
type client struct {
	cluster atomic.Pointer[deploy.Cluster]
	secure  *tls.Config // nil without TLS
	http    http.Client
}

func newClient(c *deploy.Cluster) (_ *client, err error) {
	calls := new(client)
	calls.cluster.Store(c)
	if c.TLS.Peers {
		calls.secure, err = c.TLS.Config(c.Hosts[0].Admin)
	}
	calls.http.Transport = &http.Transport{
		DialContext: (&net.Dialer{Timeout: deadAfter}).DialContext, TLSClientConfig: calls.secure,
		TLSHandshakeTimeout: deadAfter, ResponseHeaderTimeout: answerTimeout, IdleConnTimeout: time.Minute, DisableCompression: true,
	}
	return calls, err
}

func (c *client) request(ctx context.Context, host int, path string, argument any) (*http.Request, error) {
	text, err := json.Marshal(argument)
	if err != nil {
		return nil, err
	}
	cluster := c.cluster.Load()
	scheme := "http://"
	if c.secure != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+cluster.Hosts[host].Admin+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+admin.Token(cluster))
	request.Header.Set(admin.ClusterHeader, cluster.ID)
	request.Header.Set(argumentHeader, string(text))
	// Every call may be repeated, which the transport does if the host had closed an idle connection.
	request.Header["Idempotency-Key"] = nil
	return request, nil
}

// errRefused marks an answer that says no, as against none at all.
var errRefused = errors.New("refused")

// refusal is the error that a response carries, if any.
func refusal(host int, response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	return fmt.Errorf("host %d %w: %s", host, errRefused, bytes.TrimSpace(reason))
}

// do sends a request, and gives the body and the header of its answer.
func (c *client) do(host int, request *http.Request) ([]byte, http.Header, error) {
	response, err := c.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if err := refusal(host, response); err != nil {
		return nil, nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), 2*pieceSize)+bytes.MinRead))
	_, err = body.ReadFrom(response.Body)
	return body.Bytes(), response.Header, err
}

// fetch makes a call whose answer is bytes.
func (c *client) fetch(ctx context.Context, host int, path string, argument any) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := c.request(ctx, host, path, argument)
	if err != nil {
		return nil, nil, err
	}
	return c.do(host, request)
}

// call makes a call whose answer is JSON.
func (c *client) call(ctx context.Context, host int, path string, argument, result any) error {
	body, _, err := c.fetch(ctx, host, path, argument)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, result)
}

// sendFile gives a keeper one of a log's files. The content may go on beyond the file's size.
func (c *client) sendFile(ctx context.Context, keeper int, id LogID, f file, content io.Reader) error {
	request, err := c.request(ctx, keeper, filePath, fileRange{LogID: id, Name: f.Name})
	if err != nil {
		return err
	}
	// The transport may read on after the call has failed, so it gets a pipe, which can be closed under it.
	body, sink := io.Pipe()
	var writing sync.WaitGroup
	writing.Go(func() {
		_, err := io.CopyN(sink, content, f.Size)
		sink.CloseWithError(err)
	})
	defer writing.Wait()
	defer func() { _ = body.Close() }()
	request.Body = body
	request.ContentLength = f.Size
	_, _, err = c.do(keeper, request)
	return err
}

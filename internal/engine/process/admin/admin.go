// Package admin is the HTTP interface through which tools ask a host for its
// state and give it orders. Package serve has the other end.
package admin

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/process/deploy"
)

// The paths. Those that change something are POSTed, and must be signed: see Guard.
const (
	StatusPath  = "/v1/status"
	RosterPath  = "/v1/roster"
	OrderPath   = "/v1/order"
	RestartPath = "/v1/restart"
	// ForgoPath has a Sealed host boot without its seal.
	ForgoPath = "/v1/forgo"
)

// The paths that anybody may ask. They answer 200, or 503 and the reason.
const (
	HealthPath = "/healthz"
	ReadyPath  = "/readyz"
)

// ClusterHeader names the cluster that a tool means to reach.
const ClusterHeader = "Instep-Cluster"

// CheckQuery, added to StatusPath, asks the host also whether it could start again.
const CheckQuery = "check"

// State says why a host runs no steps.
type State string

// The states.
const (
	Starting State = "starting" // it is recovering
	Waiting  State = "waiting"  // for other machines to take a changed design
	Sealed   State = "sealed"   // it waits for referees to vouch for the seal of its last stop
	Arriving State = "arriving" // its nodes' data is on its way from another machine
	Hung     State = "hung"     // its loop or its disk is stuck
	Stopping State = "stopping"
)

// Stranded is the Problem of a host that is Stopping, or about to, because its folder is no longer at its path.
const Stranded = "its folder has been moved or deleted"

// ErrHung says that a host took a connection, and then gave no answer.
var ErrHung = errors.New("it takes connections, and did not answer in " + AskTimeout.String())

// ErrReplaced says that the machine for which a client speaks has been replaced.
var ErrReplaced = errors.New("this machine was replaced")

// ErrRemoved says that it has been taken out of the cluster.
var ErrRemoved = errors.New("this machine was removed")

// Report is a host's state.
type Report struct {
	Host     int       `json:"host"`
	Pid      int       `json:"pid"`
	Started  time.Time `json:"started"`
	Revision int       `json:"revision"`           // of its cluster file
	Rotation int       `json:"rotation,omitempty"` // of its credentials
	Design   string    `json:"design"`             // the schema's hash
	// OldestSecret is the lowest age of the secrets that it takes.
	OldestSecret int `json:"oldest_secret,omitempty"`
	// Level is the highest level of features that the design knows.
	Level int64 `json:"level,omitempty"`
	// State is empty if the host runs steps. Otherwise Problem says more, and there are no Nodes.
	State   State  `json:"state,omitempty"`
	Problem string `json:"problem,omitempty"`
	// Unlinked is why the host, though it runs steps, may not talk to its peers yet.
	Unlinked string `json:"unlinked,omitempty"`
	// Life names the host's time on this computer. Outlived has the last one of each peer's that it has refused, for having had a successor.
	Life     string         `json:"life,omitempty"`
	Outlived map[int]string `json:"outlived,omitempty"`
	// Draining says that the host still runs steps, and has been told to stop or restart.
	Draining bool `json:"draining,omitempty"`
	// Leaving says that the host has been given a Turn, and has not turned that down.
	Leaving bool `json:"leaving,omitempty"`
	// Unproven says that the host does not know yet whether its data is fit for its design.
	Unproven bool `json:"unproven,omitempty"`
	// Obstacle is why the host could not start again, if it was asked with CheckQuery.
	Obstacle string `json:"obstacle,omitempty"`
	// Backup is nil if the design declares none.
	Backup *BackupPort `json:"backup,omitempty"`
	// Met has the generation of each host that has been connected to it since it started.
	Met map[int]int `json:"met,omitempty"`
	// Connected lists the hosts that are connected to it now. Earlier releases give none.
	Connected []int `json:"connected,omitempty"`
	// Wanted is those of its machine's noted changes that are in force there.
	Wanted deploy.Wanted `json:"wanted,omitempty"`
	// Recorded is the end of its log, in bytes, and Checked how far the checker has passed it.
	Recorded int64        `json:"recorded"`
	Checked  int64        `json:"checked"`
	Nodes    []NodeReport `json:"nodes"`
}

// BackupPort says where a design takes the requests of a backup.
type BackupPort struct {
	Port     int  `json:"port"` // among its ports for clients, from 0
	Restores bool `json:"restores"`
	Holds    bool `json:"holds"` // it can fix one moment for all groups
	// ClaimsTime says that a restore's claim may have a time. Release 0.5.0 refuses one.
	ClaimsTime bool `json:"claims_time"`
}

// NodeReport is one node's state.
type NodeReport struct {
	ID     int            `json:"id"`
	Status port.Status    `json:"status"`
	Vars   map[string]any `json:"vars"` // all its @status variables
	// Nonce is that of its boot. Earlier releases give none.
	Nonce uint64 `json:"nonce,omitempty,string"`
	// Failure says which step has stopped the node, and where in the design.
	Failure string `json:"failure,omitempty"`
}

// Order is a request on a node's port for orders. The answer is whether it was accepted.
type Order struct {
	Node int    `json:"node"`
	Op   string `json:"op"`
	N    int64  `json:"n"`
	// Lineage goes with an order to trust: see declare.LineageVar.
	Lineage []string `json:"lineage,omitempty"`
}

// earlierToken is what hosts of earlier releases take in place of a signature. The tool needs it to upgrade them.
func earlierToken(c *deploy.Cluster) string { return hex.EncodeToString(c.Prove([]byte("admin"))) }

// Client reaches the hosts of one cluster.
type Client struct {
	cluster  *deploy.Cluster
	scheme   string
	http     http.Client
	keep     bool      // connections outlast a call
	sender   string    // for senderHeader
	givenUp  *sync.Map // by host
	fetching *fetching
}

const (
	// AskTimeout is how long a host has to take a connection, or to give its status.
	AskTimeout = 2 * time.Second
	// changeTimeout is how long it has to carry out a change.
	changeTimeout = 20 * time.Second
	// streamTimeout is how long it has to begin a stream, for which it may have to wait for its disk.
	streamTimeout = 4 * time.Second
)

// NewClient makes a client.
func NewClient(c *deploy.Cluster) (*Client, error) {
	// A connection is idle only between a challenge and its request.
	transport := &http.Transport{IdleConnTimeout: time.Second, DialContext: dial}
	client := &Client{cluster: c, scheme: "http://", givenUp: new(sync.Map), fetching: new(fetching), http: http.Client{Transport: transport, Timeout: changeTimeout}}
	var err error
	if c.TLS.Peers {
		client.scheme = "https://"
		transport.TLSClientConfig, err = c.TLS.Config(c.Hosts[0].Admin)
	}
	return client, err
}

// KeepConnections is for a client that calls the same hosts every second. It must come before the first call.
func (c *Client) KeepConnections() {
	c.keep = true
	c.http.Transport.(*http.Transport).IdleConnTimeout = time.Minute
}

// Close closes the connections that have been kept.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Generation is that of the machine at which the client reaches a host.
func (c *Client) Generation(host int) int { return c.cluster.Hosts[host].Generation }

// SpeakFor names a host of the caller's machine, so that calls end with ErrReplaced or ErrRemoved once that has left.
func (c *Client) SpeakFor(host, generation int) { c.sender = fmt.Sprint(host, generation) }

// Status asks a host for its state.
func (c *Client) Status(ctx context.Context, host int) (*Report, error) {
	return c.status(ctx, host, StatusPath)
}

// Check is Status, with the report's Obstacle.
func (c *Client) Check(ctx context.Context, host int) (*Report, error) {
	return c.status(ctx, host, StatusPath+"?"+CheckQuery)
}

func (c *Client) status(ctx context.Context, host int, path string) (*Report, error) {
	var connected atomic.Bool
	ask, cancel := withAskTimeout(ctx)
	defer cancel()
	ask = httptrace.WithClientTrace(ask, &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) { connected.Store(err == nil) },
		GotConn:     func(httptrace.GotConnInfo) { connected.Store(true) },
	})
	r := new(Report)
	if err := c.call(ask, host, path, nil, r); err != nil {
		if connected.Load() && ask.Err() != nil && ctx.Err() == nil {
			return nil, ErrHung
		}
		return nil, err
	} else if r.Host != host {
		return nil, fmt.Errorf("host %d answers at the address of host %d", r.Host, host)
	} else if r.State != Hung {
		c.givenUp.Delete(host)
	}
	_ = c.cluster.EndSecretsBelow(r.OldestSecret) // the next report tries again
	return r, nil
}

// Exchange offers a roster to a host, which keeps it if it is newer. The answer is the one that the host then has.
func (c *Client) Exchange(ctx context.Context, host int, offer deploy.Roster) (held deploy.Roster, err error) {
	err = c.call(ctx, host, RosterPath, offer, &held)
	return held, err
}

// Offer is what is sent to RosterPath.
type Offer struct {
	deploy.Roster
	// From is the host that sends it, if that only compares credentials and settings.
	From *int `json:",omitempty"`
	// Wanted is then as in that host's Report.
	Wanted deploy.Wanted `json:",omitempty"`
	// Enrolment is that of the operator's folder which sends it.
	Enrolment []byte `json:",omitempty"`
}

// Compare shows a host the offer of another, for which the client speaks, and gives the host's own.
func (c *Client) Compare(ctx context.Context, host int, offer Offer) (held Offer, err error) {
	ctx, cancel := withAskTimeout(ctx)
	defer cancel()
	offer.Revision, offer.Nodes = 0, nil // so that release 0.4.0 takes nothing of it
	err = c.call(ctx, host, RosterPath, offer, &held)
	return held, err
}

// Order gives a node an order.
func (c *Client) Order(ctx context.Context, o Order) (accepted bool, err error) {
	err = c.call(ctx, c.cluster.Nodes[o.Node].Host, OrderPath, o, &accepted)
	return accepted, err
}

// Restart tells a host to drain, stop and start again. It does not wait for that.
func (c *Client) Restart(ctx context.Context, host int) error {
	return c.call(ctx, host, RestartPath, true, new(bool))
}

// Post sends a request to a path that another package serves, and reads the answer into a buffer.
func (c *Client) Post(ctx context.Context, host int, path string, request json.RawMessage, answer *bytes.Buffer) error {
	return c.call(ctx, host, path, request, answer)
}

// Stream sends a request on a connection of its own, and gives that with the answer's body. The host then takes the
// connection over, and must send nothing more until it has been sent something. The connection closes when ctx ends.
func (c *Client) Stream(ctx context.Context, host int, path string, in json.RawMessage) (net.Conn, []byte, error) {
	asking, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	request, err := c.request(asking, host, path, in)
	if err != nil {
		return nil, nil, err
	}
	transport := c.http.Transport.(*http.Transport)
	tcp, err := transport.DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = tcp.Close() })
	conn := tcp
	if transport.TLSClientConfig != nil {
		conn = tls.Client(tcp, transport.TLSClientConfig)
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(streamTimeout)), request.Write(conn)); err != nil {
		return nil, nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if err := refusal(host, response); err != nil {
		return nil, nil, err
	}
	answer, err := io.ReadAll(response.Body)
	return conn, answer, errors.Join(err, conn.SetDeadline(time.Time{}))
}

// encoded is a request's body, with the digest that is signed.
type encoded struct {
	text   []byte
	digest string
}

func encode(in any) (encoded, error) {
	var text bytes.Buffer
	if body, isEncoded := in.(encoded); isEncoded {
		return body, nil
	} else if in != nil {
		if err := json.NewEncoder(&text).Encode(in); err != nil {
			return body, err
		}
	}
	return encoded{text.Bytes(), digest(text.Bytes())}, nil
}

// request is a GET, or else a POST of in as JSON. It is signed for one use at one host.
func (c *Client) request(ctx context.Context, host int, path string, in any) (*http.Request, error) {
	method := http.MethodGet
	if in != nil {
		method = http.MethodPost
	}
	body, err := encode(in)
	if err != nil {
		return nil, err
	}
	request, err := c.unsigned(ctx, host, method, path, bytes.NewReader(body.text))
	if err != nil {
		return nil, err
	}
	challenge, err := c.challenge(ctx, host)
	if err != nil {
		return nil, err
	} else if challenge == "" {
		request.Header.Set("Authorization", "Bearer "+earlierToken(c.cluster))
	} else {
		sign(c.cluster, request, challenge, body.digest)
	}
	return request, nil
}

func (c *Client) unsigned(ctx context.Context, host int, method, path string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+c.cluster.Knowing(host).Hosts[host].Admin+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(ClusterHeader, c.cluster.ID)
	if c.sender != "" {
		request.Header.Set(senderHeader, c.sender)
	}
	return request, nil
}

// challenge asks a host for one. It is empty if the host is of an earlier release, which has none.
func (c *Client) challenge(ctx context.Context, host int) (string, error) {
	request, err := c.unsigned(ctx, host, http.MethodGet, challengePath, nil)
	if err != nil {
		return "", err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	if err := refusal(host, response); err != nil && response.StatusCode != http.StatusUnauthorized && response.StatusCode != http.StatusNotFound {
		return "", err
	}
	return response.Header.Get(challengeHeader), nil
}

// refusal is the error that a response carries, if any.
func refusal(host int, response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	switch reason := string(bytes.TrimSpace(body)); {
	case response.StatusCode != http.StatusGone || response.Request.URL.Path != challengePath:
		return &Refusal{host, response.StatusCode, reason, secretAgeOf(response)}
	case reason == ErrRemoved.Error():
		return ErrRemoved
	}
	return ErrReplaced
}

func secretAgeOf(response *http.Response) int {
	age, _ := strconv.Atoi(response.Header.Get(secretAgeHeader)) // 0 if there is none
	return age
}

// Refusal is the error of a call that was answered, with another HTTP status than OK.
type Refusal struct {
	Host, Status int
	Reason       string
	// SecretAge is that of the host's secret.
	SecretAge int
}

func (r *Refusal) Error() string { return fmt.Sprintf("host %d: %s", r.Host, r.Reason) }

func (c *Client) call(ctx context.Context, host int, path string, in, out any) error {
	if c.HasGivenUp(host) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, glanceTimeout)
		defer cancel()
	}
	response, err := c.send(ctx, host, path, in)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if err := refusal(host, response); err != nil {
		return err
	}
	if raw, ok := out.(io.ReaderFrom); ok {
		_, err := raw.ReadFrom(response.Body)
		return err
	}
	decoder := json.NewDecoder(response.Body)
	decoder.UseNumber()
	return decoder.Decode(out)
}

// send makes a request, and makes it again if it was turned down for a secret whose successor the folder can fetch.
func (c *Client) send(ctx context.Context, host int, path string, in any) (*http.Response, error) {
	shown, shownAge := c.cluster.Current().Secret, c.cluster.SecretAge()
	request, err := c.request(ctx, host, path, in)
	if err != nil {
		return nil, err
	}
	request.Close = !c.keep
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	// Of two renewals at once, the one that loses leaves its folder with another secret of the same age.
	age, isRefused := secretAgeOf(response), response.StatusCode == http.StatusUnauthorized
	if isBehind := age > shownAge || age == shownAge && age > 0 && isRefused; !isBehind || !c.followSecret(ctx, shown, age) || !isRefused {
		return response, nil
	}
	_ = response.Body.Close() // it has only the refusal
	return c.send(ctx, host, path, in)
}

// Each calls do for many hosts at once, and gives the errors by host.
func Each(hosts []int, do func(host int) error) map[int]error { return EachLimited(256, hosts, do) }

// EachLimited is Each, with at most so many calls at a time.
func EachLimited(limit int, hosts []int, do func(host int) error) map[int]error {
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(limit)
	failed := map[int]error{}
	for _, host := range hosts {
		all.Go(func() error {
			if err := do(host); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed[host] = err
			}
			return nil
		})
	}
	_ = all.Wait() // no call fails
	return failed
}

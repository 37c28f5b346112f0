package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"instep/internal/engine/process/deploy"
)

// The paths of joins and moves.
const (
	// JoinPath takes a deploy.Knock in place of a signature, and gives a sealed Welcome.
	JoinPath = "/v1/join"
	// MobilityPath takes a Scope, and gives a Mobility, or the reason for which the host's machine cannot take part in moves.
	MobilityPath = "/v1/mobility"
	// VotePath takes a deploy.Ballot, and gives a deploy.Vote.
	VotePath = "/v1/vote"
	// ReleasePath takes an Heir, and gives a witness.
	ReleasePath = "/v1/release"
	// ReclaimPath has a host that is Arriving make one attempt to fetch the copy that its parent has kept.
	ReclaimPath = "/v1/reclaim"
)

// Welcome is what a machine needs to join.
type Welcome struct {
	Host        int    `json:"host"` // that has answered
	ClusterFile []byte `json:"cluster_file"`
	// Programs has the SHA-256 of each file in the deploy.ProgramFolders of that host's machine, by name.
	Programs map[string][]byte `json:"programs"`
}

// Knock asks the host at an address for a Welcome.
func Knock(ctx context.Context, address string, token deploy.Token) (w Welcome, err error) {
	url := "http://" + address + JoinPath
	if token.IsSecure {
		url = "https://" + address + JoinPath
	}
	body, _ := json.Marshal(token.Knock()) // its types cannot fail
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return w, err
	}
	request.Close = true
	// The authority is not known yet. The seal shows that the answer is the cluster's.
	transport := &http.Transport{DialContext: dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	response, err := (&http.Client{Transport: transport, Timeout: changeTimeout}).Do(request)
	if err != nil {
		return w, err
	}
	defer func() { _ = response.Body.Close() }()
	if refused, isRefusal := errors.AsType[*Refusal](refusal(0, response)); isRefusal {
		return w, fmt.Errorf("%s refuses: %s", address, refused.Reason)
	}
	if err = json.NewDecoder(response.Body).Decode(&body); err == nil {
		body, err = token.Open(body)
	}
	if err != nil {
		return w, fmt.Errorf("what answers at %s is no host of the token's cluster: %w", address, err)
	}
	return w, json.Unmarshal(body, &w)
}

// Mobility is what a host's design allows.
type Mobility struct {
	// Rebuilds says that a node may start on an empty disk, since it is told so.
	Rebuilds bool `json:"rebuilds"`
	// IsUpgrading says that an upgrade is under way on its machine.
	IsUpgrading bool `json:"upgrading,omitempty"`
}

// Scope says what a command may do.
type Scope bool

// The scopes.
const (
	AnyMove  Scope = true
	OnlyDead Scope = false // during an upgrade, it only removes dead machines
)

// ErrUpgrading is why a host refuses AnyMove during an upgrade.
var ErrUpgrading = errors.New("an upgrade is under way; first run it to its end")

// Mobility asks a host whether its machine can take part in joins and moves.
func (c *Client) Mobility(ctx context.Context, host int, scope Scope) (m Mobility, err error) {
	ctx, cancel := withAskTimeout(ctx)
	defer cancel()
	err = c.call(ctx, host, MobilityPath, scope, &m)
	if refused, isRefusal := errors.AsType[*Refusal](err); isRefusal && refused.Status == http.StatusNotFound {
		refused.Reason = `its release cannot move nodes; run "instep upgrade" first`
	}
	return m, err
}

// Vote gives a host's machine a ballot. One of release 0.5.0 keeps no votes, and so objects to none.
func (c *Client) Vote(ctx context.Context, host int, b deploy.Ballot) (v deploy.Vote, err error) {
	err = c.call(ctx, host, VotePath, b, &v)
	if refused, isRefusal := errors.AsType[*Refusal](err); isRefusal && refused.Status == http.StatusNotFound {
		return deploy.Vote{IsGranted: true}, nil
	}
	return v, err
}

// Reclaim asks for an attempt at ReclaimPath. It does not wait for that.
func (c *Client) Reclaim(ctx context.Context, host int) error {
	return c.call(ctx, host, ReclaimPath, true, new(bool))
}

// Heir names a host that takes over nodes.
type Heir struct {
	Host       int `json:"host"`
	Generation int `json:"generation"`
}

// Release has the parent of a host give up what it has packed for that, and gives the witness, if it still has one.
func (c *Client) Release(ctx context.Context, heir int) (witness []byte, err error) {
	err = c.call(ctx, c.cluster.Hosts[heir].Parent, ReleasePath, Heir{heir, c.Generation(heir)}, &witness)
	return witness, err
}

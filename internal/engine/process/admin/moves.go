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
	// MobilityPath gives a Mobility, or the reason for which the host's machine cannot take part in moves.
	MobilityPath = "/v1/mobility"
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
}

// Mobility asks a host whether its machine can take part in joins and moves.
func (c *Client) Mobility(ctx context.Context, host int) (m Mobility, err error) {
	ctx, cancel := withAskTimeout(ctx)
	defer cancel()
	err = c.call(ctx, host, MobilityPath, true, &m)
	if refused, isRefusal := errors.AsType[*Refusal](err); isRefusal && refused.Status == http.StatusNotFound {
		refused.Reason = `its release cannot move nodes; run "instep upgrade" first`
	}
	return m, err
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

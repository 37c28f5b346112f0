package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"instep/internal/engine/process/deploy"
)

// EnrolledPath takes the Name of a deploy.FolderKey in place of a signature, and gives the secrets, encrypted for that key.
const EnrolledPath = "/v1/secret/enrolled"

// Enrol is Exchange, and also hands over a folder's Enrolment, unless that is nil.
func (c *Client) Enrol(ctx context.Context, host int, offer deploy.Roster, enrolment []byte) (held deploy.Roster, err error) {
	err = c.call(ctx, host, RosterPath, Offer{Roster: offer, Enrolment: enrolment}, &held)
	return held, err
}

// fetching lets one of a client's calls at a time ask for a later secret.
type fetching struct {
	sync.Mutex
	refusedAt time.Time
}

// followSecret has an enrolled folder fetch a secret of some age, in place of one that it has shown. It reports whether the folder has that now.
func (c *Client) followSecret(ctx context.Context, shown string, age int) bool {
	isFetched := func() bool { return age <= c.cluster.SecretAge() && c.cluster.Current().Secret != shown }
	c.fetching.Lock()
	defer c.fetching.Unlock()
	if isFetched() {
		return true
	}
	key, err := c.cluster.FolderKey()
	if err != nil || time.Since(c.fetching.refusedAt) < AskTimeout {
		return false
	}
	asking, cancel := withAskTimeout(ctx)
	defer cancel()
	now := c.cluster.Current()
	Each(now.OnePerMachine(now.HostIDs()), func(host int) error {
		err := c.fetchSecrets(asking, host, key)
		if isFetched() {
			cancel()
		}
		return err
	})
	has := isFetched()
	if !has && ctx.Err() == nil {
		c.fetching.refusedAt = time.Now()
	}
	return has
}

func (c *Client) fetchSecrets(ctx context.Context, host int, key deploy.FolderKey) error {
	body, _ := json.Marshal(key.Name()) // bytes cannot fail
	request, err := c.unsigned(ctx, host, http.MethodPost, EnrolledPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	var sealed []byte
	if err := refusal(host, response); err != nil {
		return err
	} else if err := json.NewDecoder(response.Body).Decode(&sealed); err != nil {
		return err
	}
	return c.cluster.TakeSecrets(key, sealed)
}

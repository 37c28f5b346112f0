package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Tools in different folders know nothing of each other, so the hosts see to it that they restart in turn.
// A host first says in its status that it is Leaving. It then asks the peers that the tool counted on, and goes only if
// each is the process that the tool saw, and is not leaving. Of two hosts that are told at once, at least one sees the other.

// TurnPath is RestartPath for a host that must go alone.
const TurnPath = "/v1/turn"

// Turn is an order to restart, on the condition that some peers stay.
type Turn struct {
	// Staying has, by host, the start of each such peer's process.
	Staying map[int]time.Time `json:"staying"`
}

// Stays reports whether a report is that of the process which started at some time, and that runs on.
func (r *Report) Stays(started time.Time) bool {
	return r.Started.Equal(started) && !r.Leaving && !r.Draining && r.State == ""
}

// ErrOutOfTurn says that a host has not restarted, since a peer might not have stayed. It can be asked again.
var ErrOutOfTurn = errors.New("it is not its turn")

// RestartInTurn is Restart with a condition. A host of an earlier release cannot test that, and just restarts.
func (c *Client) RestartInTurn(ctx context.Context, host int, turn Turn) error {
	var obstacle string
	err := c.call(ctx, host, TurnPath, turn, &obstacle)
	if refused, ok := errors.AsType[*Refusal](err); ok && refused.Status == http.StatusNotFound {
		return c.Restart(ctx, host)
	} else if err == nil && obstacle != "" {
		return fmt.Errorf("host %d did not restart: %w, since %s", host, ErrOutOfTurn, obstacle)
	}
	return err
}

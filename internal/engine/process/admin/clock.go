package admin

import "context"

// ClockPath is where a host gives the clock of its log.
const ClockPath = "/v1/clock"

// Clock asks a host for a reading that is at least that of each event which it has recorded.
func (c *Client) Clock(ctx context.Context, host int) (clock uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, AskTimeout)
	defer cancel()
	err = c.call(ctx, host, ClockPath, struct{}{}, &clock)
	return clock, err
}

package admin

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"instep/runtime/data"
)

// PositionsPath gives the data.Positions of the host's generated code.
const PositionsPath = "/v1/positions"

// Profile samples a host's CPU. It gives the profile in pprof's format, and what maps its lines to the design.
func (c *Client) Profile(ctx context.Context, host int, duration time.Duration) (*data.Positions, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, duration+10*time.Second)
	defer cancel()
	patient := *c
	patient.http.Timeout = 0
	positions := new(data.Positions)
	profile := new(bytes.Buffer)
	if err := c.call(ctx, host, PositionsPath, nil, positions); err != nil {
		return nil, nil, err
	}
	err := patient.call(ctx, host, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()), nil, profile)
	return positions, profile.Bytes(), err
}

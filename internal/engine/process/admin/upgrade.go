package admin

import (
	"context"
	"sync"

	"instep/internal/engine/process/versions"
)

// The paths of an upgrade. All but the first are POSTed, and each does what its namesake in package versions does.
const (
	VersionsPath  = "/v1/versions"
	StorePath     = "/v1/versions/store"
	StoreToolPath = "/v1/versions/tool"
	PiecePath     = "/v1/versions/piece"
	BeginPath     = "/v1/versions/begin"
	ChoosePath    = "/v1/versions/choose"
	FinishPath    = "/v1/versions/finish"
)

// Versions is what a host's folder says of its versions.
type Versions struct {
	Installed string          `json:"installed"`
	Stored    []string        `json:"stored"`
	ToolSum   string          `json:"tool_sum"`
	UnderWay  bool            `json:"under_way"`
	Chosen    versions.Choice `json:"chosen"`
	// Written is the version that wrote the host's data, if that is known.
	Written string `json:"written,omitempty"`
	// Migrations names those of the host's design that rewrite data. It is nil from a host of an earlier release.
	Migrations []string `json:"migrations"`
	// TakesPieces says that the host has the PiecePath.
	TakesPieces bool `json:"takes_pieces"`
}

// Versions asks a host about its folder.
func (c *Client) Versions(ctx context.Context, host int) (v Versions, err error) {
	err = c.call(ctx, host, VersionsPath, nil, &v)
	return v, err
}

// Upload is a program that many machines are sent. It is encoded once, and all the calls share that copy.
type Upload struct {
	path   string
	pieces []func() (encoded, error)
	// rest follows the pieces. whole takes the place of both, for a host of release 0.5.0 or earlier.
	rest, whole func() (encoded, error)
}

func encodedOnce(content any) func() (encoded, error) {
	return sync.OnceValues(func() (encoded, error) { return encode(content) })
}

// newUpload takes the request that has a program.
func newUpload(path string, p versions.Program, request func(versions.Program) any) *Upload {
	pieces, rest := p.InPieces()
	u := &Upload{path: path, rest: encodedOnce(request(rest)), whole: encodedOnce(request(p))}
	for _, piece := range pieces {
		u.pieces = append(u.pieces, encodedOnce(piece))
	}
	return u
}

// UploadOfVersion has a machine store a version.
func UploadOfVersion(b *versions.Bundle) *Upload {
	return newUpload(StorePath, b.Program, func(p versions.Program) any { return versions.Bundle{Schema: b.Schema, Program: p, Design: b.Design} })
}

// UploadOfTool has a machine store a checker.
func UploadOfTool(p *versions.Program) *Upload {
	return newUpload(StoreToolPath, *p, func(p versions.Program) any { return p })
}

// Send gives an upload to a host's machine.
func (c *Client) Send(ctx context.Context, host int, u *Upload) error {
	post := func(path string, content func() (encoded, error)) error {
		body, err := content()
		if err != nil {
			return err
		}
		return c.patient().call(ctx, host, path, body, new(bool))
	}
	if v, err := c.Versions(ctx, host); err != nil {
		return err
	} else if !v.TakesPieces {
		return post(u.path, u.whole)
	}
	for _, piece := range u.pieces {
		if err := post(PiecePath, piece); err != nil {
			return err
		}
	}
	return post(u.path, u.rest)
}

// patient is the client for requests that move a version. A slow network or disk may take long, so the caller sets the limit.
func (c *Client) patient() *Client {
	patient := *c
	patient.http.Timeout = 0
	return &patient
}

// Begin tells a host's machine of an upgrade.
func (c *Client) Begin(ctx context.Context, host int, u versions.Upgrade) error {
	return c.call(ctx, host, BeginPath, u, new(bool))
}

// Choose sets the version that a host runs from its next start.
func (c *Client) Choose(ctx context.Context, choice versions.Choice) error {
	return c.call(ctx, choice.Host, ChoosePath, choice, new(bool))
}

// Finish makes a version the installed one on a host's machine.
func (c *Client) Finish(ctx context.Context, host int, hash string) error {
	return c.patient().call(ctx, host, FinishPath, hash, new(bool))
}

package jsonport

import (
	"encoding/json"
	"errors"
	"net"
)

// Client is the other end of a Port, with one request open at a time.
type Client struct {
	net.Conn
	password string // until it is sent
	in       *json.Decoder
}

// NewClient speaks the protocol on conn. password is empty if the cluster has none.
func NewClient(conn net.Conn, password string) *Client {
	return &Client{Conn: conn, password: password, in: json.NewDecoder(conn)}
}

// Call sends a request, and stores the answer in the value that reply points to.
// After an error of the connection, the request's outcome is unknown and the client is of no use.
func (c *Client) Call(request, reply any) error {
	out := json.NewEncoder(c.Conn)
	if c.password != "" {
		if err := out.Encode(c.password); err != nil {
			return err
		}
		c.password = ""
	}
	if err := out.Encode(request); err != nil {
		return err
	}
	var a answer
	if err := c.in.Decode(&a); err != nil {
		return err
	} else if a.Error != "" {
		return errors.New(a.Error)
	}
	return json.Unmarshal(a.Reply, reply)
}

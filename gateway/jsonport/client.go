package jsonport

import (
	"encoding/json"
	"errors"
	"net"
)

// ErrPassword is a Port's answer to a wrong password. It has then taken no request.
var ErrPassword = errors.New("the first line must be the password, as a JSON string")

// Client is the other end of a Port, with one request open at a time.
type Client struct {
	net.Conn
	password string // until it is sent
	in       *json.Decoder
	line     int64 // the last that was sent
}

// NewClient speaks the protocol on conn. password is empty if the cluster has none.
func NewClient(conn net.Conn, password string) *Client {
	return &Client{Conn: conn, password: password, in: json.NewDecoder(conn)}
}

// Call sends a request, and stores its first answer in the value that reply points to.
// After an error of the connection, the request's outcome is unknown and the client is of no use.
func (c *Client) Call(request, reply any) error {
	out := json.NewEncoder(c.Conn)
	if c.password != "" {
		if err := out.Encode(c.password); err != nil {
			return err
		}
		c.password = ""
		c.line++
	}
	if err := out.Encode(request); err != nil {
		return err
	}
	c.line++
	for {
		var a answer
		if err := c.in.Decode(&a); err != nil {
			return err
		}
		if a.Error == ErrPassword.Error() {
			return ErrPassword
		} else if a.Error != "" {
			return errors.New(a.Error)
		}
		if a.Line == c.line {
			return json.Unmarshal(a.Reply, reply)
		}
	}
}

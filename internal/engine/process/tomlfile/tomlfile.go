// Package tomlfile reads the TOML files that people write, and refuses settings that it does not know.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Error is a mistake at one place in a file.
type Error struct {
	File      string
	Line, Col int
	Msg       string
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d:%d: %s", e.File, e.Line, e.Col, e.Msg) }

// Decode fills the struct that into points to. name is for errors.
func Decode(name string, text []byte, into any) error {
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, col := unknown.Errors[0].Position()
		return &Error{name, line, col, fmt.Sprintf("unknown setting %q", strings.Join(unknown.Errors[0].Key(), "."))}
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, col := bad.Position()
		return &Error{name, line, col, plain(bad)}
	}
	return err
}

// mismatch is the decoder's message for a value of the wrong type. It ends with the Go type that was wanted.
var mismatch = regexp.MustCompile(`^cannot decode TOML (\w+) into .*?(\S+)$`)

var wanted = map[string]string{
	"string":   "text in quotes",
	"int":      "a whole number, without quotes",
	"int64":    "a whole number, without quotes",
	"uint64":   "a whole number, without quotes",
	"[]string": `a list of texts, such as ["a", "b"]`,
}

// plain is the decoder's message, without Go's terms.
func plain(bad error) string {
	text := strings.TrimPrefix(bad.Error(), "toml: ")
	if m := mismatch.FindStringSubmatch(text); m != nil && wanted[m[2]] != "" {
		return fmt.Sprintf("expected %s; found a TOML %s", wanted[m[2]], m[1])
	}
	return text
}

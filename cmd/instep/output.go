package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"instep/internal/front/diag"
)

// Exit is an exit code. A command returns one as its error after it has printed its result.
type Exit int

// The exit codes. Any error that is not an Exit gives BadInput.
const (
	Good Exit = iota
	Violation
	BadInput
	Incomplete
)

func (e Exit) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// Output is where a command's words go.
type Output struct {
	JSON           bool
	Stdout, Stderr io.Writer
	progress       sync.Mutex // searches that run side by side report at once
}

// Result prints a command's one result: as JSON with --json, else as its text.
func (o *Output) Result(result fmt.Stringer) error {
	if o.JSON {
		return json.NewEncoder(o.Stdout).Encode(result)
	}
	_, err := fmt.Fprintln(o.Stdout, result)
	return err
}

// Progress prints a line on standard error.
func (o *Output) Progress(format string, args ...any) {
	o.progress.Lock()
	defer o.progress.Unlock()
	_, _ = fmt.Fprintf(o.Stderr, format+"\n", args...)
}

// say is Progress for a finished line.
func (o *Output) say(line string) { o.Progress("%s", line) }

// notice is a result that is one sentence.
type notice struct {
	Result  string `json:"result"`
	Message string `json:"message"`
}

func (n notice) String() string { return n.Message }

// rejection is the result of a command that was given bad input.
type rejection struct {
	Result string    `json:"result"`
	Errors diag.List `json:"errors"`
}

// finish reports err, unless it is an Exit, and gives the exit code.
func (o *Output) finish(err error) Exit {
	var exit Exit
	if err == nil || errors.As(err, &exit) {
		return exit
	}
	o.Progress("%v", err)
	if o.JSON {
		var list diag.List
		if one := (&diag.Error{Msg: err.Error()}); !errors.As(err, &list) {
			errors.As(err, &one)
			list = diag.List{one}
		}
		_ = json.NewEncoder(o.Stdout).Encode(rejection{Result: "reject", Errors: list})
	}
	return BadInput
}

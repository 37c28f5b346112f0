package respio

import (
	"fmt"
	"strings"
)

// Errors that say that a command did not run.
const (
	ErrSyntax    = "ERR syntax error"
	ErrFunction  = "ERR Function not found"
	ErrCursor    = "ERR invalid cursor"
	ErrProtocol  = "ERR Protocol error: expected an array of bulk strings, of a size that is allowed"
	ErrNoAuth    = "NOAUTH Authentication required."
	ErrWrongPass = "WRONGPASS invalid username-password pair or user is disabled."
	ErrClients   = "ERR max number of clients reached"
	ErrAborted   = "EXECABORT Transaction discarded because transactions are not supported."
)

// Errors for a request that passes a limit.
var (
	ErrValue   = fmt.Sprintf("ERR value is longer than %d bytes", MaxValue)
	ErrRequest = fmt.Sprintf("ERR request is longer than %d bytes or has more than %d arguments", MaxRequest, MaxArgs)
)

// Errors for a read, which may be sent again.
const (
	ErrTimeout     = "ERR the group did not answer the read in time"
	ErrInterrupted = "ERR read interrupted by a change of leader"
	ErrTerm        = "ERR a group's answer is not an integer, so there is no sum"
	ErrSum         = "ERR the sum of the groups' answers would overflow"
)

// Unavailable takes the place of ERR in such an error, for a client of the proxy that might take ERR for a null.
const Unavailable = "UNAVAILABLE "

// Errors for a write that ran, or may have.
const (
	ErrDropped = "ERR the command ran, but its reply was dropped: too many replies are unread"
	ErrOutcome = "ERR outcome unknown: the write may still take effect"
	// ErrEarlier is followed by the refusal of a write with an id.
	ErrEarlier = "ERR outcome unknown: an earlier attempt may have taken effect, and this one was refused: "
)

// ErrUnknown is the error for a command that the server does not have.
func ErrUnknown(name []byte) string { return "ERR unknown command " + Quote(name) }

// ErrArity is the error for a command with too few arguments, or too many.
func ErrArity(name string) string { return "ERR wrong number of arguments for '" + name + "' command" }

// ErrSubcommand is the error for a command whose first argument does not fit.
func ErrSubcommand(args [][]byte) string {
	return "ERR unknown subcommand or wrong number of arguments for " + Quote(args[1])
}

// WithCode begins an error with ERR, unless its first word is in capitals and so is a code.
func WithCode(text string) string {
	if first, _, _ := strings.Cut(text, " "); len(first) < 2 || strings.Trim(first, "ABCDEFGHIJKLMNOPQRSTUVWXYZ_") != "" {
		return "ERR " + text
	}
	return text
}

// LeftOpen turns a refusal into one that denies no earlier attempt.
func LeftOpen(refusal string) string { return ErrEarlier + strings.TrimPrefix(refusal, "ERR ") }

// Refusal is the error for a command that cannot be read.
func (o Outcome) Refusal() string {
	switch o {
	case ValueTooLarge:
		return ErrValue
	case RequestTooLarge:
		return ErrRequest
	}
	return ErrProtocol
}

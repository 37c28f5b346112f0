package respio

import (
	"slices"
	"strings"
)

// resendCodes begin the errors at which some library sends a command again by itself, or its whole pipeline.
var resendCodes = []string{"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "READONLY", "MASTERDOWN", "NOREPLICAS",
	"NOAUTH", "WRONGPASS", ErrClients}

// ErrAnswered is followed by such an error.
const ErrAnswered = "ERR the cluster answered: "

// ProvokesResend reports whether some library would take an error as a call to send its command again.
func ProvokesResend(text string) bool {
	return slices.ContainsFunc(resendCodes, func(code string) bool { return strings.HasPrefix(text, code) })
}

// ForCaller gives an error in a form that every library hands to its caller. It is for a command behind which others may run:
// a resend would pass them, or repeat them.
func ForCaller(text string) string {
	if ProvokesResend(text) {
		return ErrAnswered + text
	}
	return text
}

package resp

import (
	"net"
	"strings"

	"instep/gateway/respio"
)

// Refusal is what an error reply says about its command.
type Refusal int

// The refusals.
const (
	Rejected       Refusal = iota // the command's own error
	NeverApplied                  // it is safe to send again
	OutcomeUnknown                // it may take effect at any time, or never
)

// CodeFailed begins the error of a command that the replication library could not compute, as after an overflow.
const CodeFailed = "ERR the command was not run: its code"

// refusals has the beginnings of the error replies that are not the command's own.
var refusals = map[string]Refusal{
	"TRYAGAIN":                     NeverApplied,
	"CLUSTERDOWN":                  NeverApplied,
	respio.Unavailable:             NeverApplied,
	"OOM":                          NeverApplied,
	"LOADING":                      NeverApplied,
	"ERR the node is overloaded":   NeverApplied,
	"ERR the command was not run":  NeverApplied,
	"ERR outcome unknown":          OutcomeUnknown,
	"ERR read interrupted":         OutcomeUnknown,
	"ERR the group did not answer": OutcomeUnknown,
	"ERR the command ran, but":     OutcomeUnknown,
}

// Classify reads an error reply. For a redirect it also gives the address to try, in the form that Dial takes.
func Classify(text string) (refusal Refusal, addr string) {
	if strings.HasPrefix(text, "MOVED ") || strings.HasPrefix(text, "ASK ") {
		// Redis writes an IPv6 address without brackets.
		addr = text[strings.LastIndexByte(text, ' ')+1:]
		if colon := strings.LastIndexByte(addr, ':'); colon >= 0 {
			addr = net.JoinHostPort(strings.Trim(addr[:colon], "[]"), addr[colon+1:])
		}
		return NeverApplied, addr
	}
	text = strings.TrimPrefix(text, respio.ErrAnswered)
	for start, refusal := range refusals {
		if strings.HasPrefix(text, start) {
			return refusal, ""
		}
	}
	return Rejected, ""
}

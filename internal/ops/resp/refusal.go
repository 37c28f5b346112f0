package resp

import "strings"

// Refusal is what an error reply says about its command.
type Refusal int

// The refusals.
const (
	Rejected       Refusal = iota // the command's own error
	NeverApplied                  // it is safe to send again
	OutcomeUnknown                // it may take effect at any time, or never
)

// refusals has the beginnings of the error replies that are not the command's own.
var refusals = map[string]Refusal{
	"TRYAGAIN":                     NeverApplied,
	"CLUSTERDOWN":                  NeverApplied,
	"OOM":                          NeverApplied,
	"LOADING":                      NeverApplied,
	"ERR the node is overloaded":   NeverApplied,
	"ERR the command was not run":  NeverApplied,
	"ERR outcome unknown":          OutcomeUnknown,
	"ERR read interrupted":         OutcomeUnknown,
	"ERR the group did not answer": OutcomeUnknown,
	"ERR the command ran, but":     OutcomeUnknown,
}

// Classify reads an error reply. For a redirect it also gives the address to try.
func Classify(text string) (refusal Refusal, addr string) {
	if strings.HasPrefix(text, "MOVED ") || strings.HasPrefix(text, "ASK ") {
		return NeverApplied, text[strings.LastIndexByte(text, ' ')+1:]
	}
	for start, refusal := range refusals {
		if strings.HasPrefix(text, start) {
			return refusal, ""
		}
	}
	return Rejected, ""
}

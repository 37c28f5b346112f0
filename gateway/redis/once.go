package redis

import (
	"math"

	"instep/gateway/respio"
	"instep/runtime/declare"
)

// A command that wraps a write, as ONCE does, may be the retry of one that took effect. Only the design can look that
// up. So the gateway says that it did not run only if it would have refused every earlier attempt in the same way.

func (f *form) mayBeRetry() bool { return f.setsID || f.lifetime >= 0 }

// idField is the field of a request by which a design knows a retry, if one of its commands gives that to another.
const idField = "id"

// givesID reports whether a command is such a one. Its mistakes are reported when it is compiled.
func givesID(d declare.Command) bool {
	syntax, err := declare.ParseSyntax(d.Syntax)
	if err != nil || !syntax.Wraps {
		return false
	}
	term, err := declare.ParseTerm(d.Request, syntax)
	if err != nil {
		return false
	}
	_, isGiven := term.Argument(idField)
	return isGiven
}

// denial gives the error for a request that was not run, for a reason that may pass.
func (f *form) denial(refusal string) string {
	if f.mayBeRetry() {
		return respio.LeftOpen(refusal)
	}
	return refusal
}

// isFinal reports whether every version of a design refuses a command so. Another may have more commands,
// more forms of them, and wider ranges. Unless it is nil, wrong is the parameter that the command did not fit.
func isFinal(refusal string, wrong *declare.Param) bool {
	isNoInteger := wrong != nil && wrong.Kind == declare.Int && wrong.Min == math.MinInt64 && wrong.Max == math.MaxInt64
	return isNoInteger || refusal == errKey || refusal == errPrefix || refusal == errCrossSlot
}

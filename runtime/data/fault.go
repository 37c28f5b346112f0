package data

import (
	"fmt"
	"runtime"
	"sort"
	"strings"
)

// Fault is a failed assertion or an undefined operation. It stops the node.
type Fault struct {
	Pos   string // in the design, as file:line:column
	Cause string
}

func (f *Fault) Error() string { return f.Pos + ": " + f.Cause }

// Fail raises a fault.
func Fail(cause string) { panic(Failure(cause)) }

func failf(format string, args ...any) { Fail(fmt.Sprintf(format, args...)) }

// Failure is a fault for generated code to panic with.
func Failure(cause string) *Fault { return &Fault{Cause: cause} }

// Never stands for an expression that has no value.
func Never[T any](cause string) T { panic(Failure(cause)) }

// Assert raises a fault unless ok.
func Assert(ok bool) {
	if !ok {
		panic(Failure("assertion failed"))
	}
}

// Deeper counts one more call of a recursive operator, and raises a fault beyond the limit.
func Deeper(depth, limit int) int {
	if depth >= limit {
		tooDeep(limit)
	}
	return depth + 1
}

func tooDeep(limit int) { failf("recursion is more than %d calls deep", limit) }

// Line says that generated code, from line Go on, comes from Pos in the design.
type Line struct {
	Go  int
	Pos string
}

// Positions maps one generated file to its design.
type Positions struct {
	File  string // the end of the file's path
	Lines []Line // in ascending order
}

// At gives the position in the design that a line of Go comes from, or "".
func (p *Positions) At(file string, line int) string {
	after := sort.Search(len(p.Lines), func(i int) bool { return p.Lines[i].Go > line })
	if after == 0 || !strings.HasSuffix(file, p.File) {
		return ""
	}
	return p.Lines[after-1].Pos
}

// Locate is deferred around generated code. It gives a fault, or an error
// of Go's runtime, the design's position, and lets it go on. Looking at
// the stack only then keeps positions out of the code that runs.
func (p *Positions) Locate() {
	if cause := recover(); cause != nil {
		panic(p.Explain(cause))
	}
}

// Explain is what Locate panics with: a *Fault, or the cause itself if the design is not to blame.
// It must be called while the panic's stack is still there.
func (p *Positions) Explain(cause any) any {
	var fault *Fault
	switch cause := cause.(type) {
	case *Fault:
		fault = cause
	case runtime.Error:
		fault = Failure("the compiled code failed: " + cause.Error())
		if strings.Contains(cause.Error(), "out of range") {
			fault.Cause = "an index is outside the domain"
		}
	default:
		return cause
	}
	stack := make([]uintptr, 64)
	frames := runtime.CallersFrames(stack[:runtime.Callers(2, stack)])
	for more := true; more && fault.Pos == ""; {
		var frame runtime.Frame
		frame, more = frames.Next()
		fault.Pos = p.At(frame.File, frame.Line)
	}
	if fault.Pos == "" {
		return cause
	}
	return fault
}

// Tried is a value that had to be computed before it was known to be needed.
type Tried[T any] struct {
	V     T
	fault *Fault
}

// Try calls compute, which sets V, and keeps a fault for the moment when the value is used.
func (t *Tried[T]) Try(p *Positions, compute func()) {
	done := false
	defer func() {
		if done {
			return
		}
		cause := p.Explain(recover())
		t.fault, _ = cause.(*Fault)
		if t.fault == nil {
			panic(cause)
		}
	}()
	compute()
	done = true
}

// Ok reports whether there is a value.
func (t *Tried[T]) Ok() bool { return t.fault == nil }

// Must gives the place of the value, or raises the fault.
func (t *Tried[T]) Must() *T {
	if t.fault != nil {
		panic(t.fault)
	}
	return &t.V
}

// Opt is a T or, as its zero value, the model value that stands for none.
type Opt[T any] struct {
	V  T
	Ok bool
}

// Some makes an Opt that has a value.
func Some[T any](v T) Opt[T] { return Opt[T]{v, true} }

// Must gives the place of the value, which there must be.
func (o *Opt[T]) Must() *T {
	if !o.Ok {
		panic(Failure("a variable is used before it has a value"))
	}
	return &o.V
}

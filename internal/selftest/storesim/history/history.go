// Package history judges what clients of the account store sent and got: it is
// the Porcupine model of the commands, and the rules for refusals, unknown
// outcomes, pipelines and request ids.
package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"instep/internal/ops/resp"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

// Attempt is one sending of one command. A history lists each connection's attempts in the order sent.
type Attempt struct {
	Conn  int      `json:"conn"`  // a new connection has a new number
	Words []string `json:"words"` // the command, with its name and options in capitals
	// Reply is nil if none came.
	Reply *Reply `json:"reply"`
	// Call is a time before it was sent, and Return one after its reply came, on one clock.
	Call   time.Duration `json:"call_ns"`
	Return time.Duration `json:"return_ns"`
}

// Outcome is what a client can tell about an attempt.
type Outcome int

// The outcomes.
const (
	Answered Outcome = iota
	Refused          // it never takes effect
	Unknown          // it may take effect at any later time, or never
)

// Outcome reads the attempt's reply.
func (a *Attempt) Outcome() Outcome {
	if a.Reply == nil {
		return Unknown
	}
	text, isError := strings.CutPrefix(a.Reply.Text, "-")
	switch refusal, _ := resp.Classify(text); {
	case !isError:
		return Answered
	case refusal == resp.NeverApplied:
		return Refused
	case refusal == resp.OutcomeUnknown || strings.HasPrefix(text, "ERR ticket too old"):
		return Unknown
	}
	return Answered
}

// Verdict is the judgement of a history.
type Verdict struct {
	// Result is "pass", "fail", or "incomplete" if the search ran out of time.
	Result   string `json:"result"`
	Attempts int    `json:"attempts"`
	Answered int    `json:"answered"`
	Refused  int    `json:"refused"`
	Unknown  int    `json:"unknown"`
	// Reason says what is wrong, and Bad has the attempts on the hash tag concerned.
	Reason string    `json:"reason,omitempty"`
	Bad    []Attempt `json:"-"`
}

// Check judges a history, one hash tag at a time, and gives each up to timeout (0 is no limit).
// The keys of one command must have the same tag. A tag's search can grow exponentially with its writes of unknown outcome; about ten are safe.
func Check(attempts []Attempt, timeout time.Duration) Verdict {
	v := Verdict{Result: "pass", Attempts: len(attempts)}
	byTag := map[string][]Attempt{}
	for _, a := range attempts {
		*[]*int{&v.Answered, &v.Refused, &v.Unknown}[a.Outcome()]++
		tag := tagOf(a.Words[1])
		byTag[tag] = append(byTag[tag], a)
	}
	tags := slices.Sorted(maps.Keys(byTag))
	results := make([]porcupine.CheckResult, len(tags))
	reasons := make([]error, len(tags))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, tag := range tags {
		workers.Go(func() error {
			var ops []porcupine.Operation
			ops, reasons[i] = Operations(byTag[tag])
			if reasons[i] != nil {
				results[i] = porcupine.Illegal
			} else {
				results[i] = porcupine.CheckOperationsTimeout(Model, ops, timeout)
			}
			return nil
		})
	}
	_ = workers.Wait()
	if i := slices.Index(results, porcupine.Illegal); i >= 0 {
		v.Result = "fail"
		v.Bad = byTag[tags[i]]
		v.Reason = cmp.Or(reasons[i], fmt.Errorf("no order of the commands on the tag of %s explains their replies", v.Bad[0].Words[1])).Error()
	} else if i := slices.Index(results, porcupine.Unknown); i >= 0 {
		v.Result = "incomplete"
		v.Bad = byTag[tags[i]]
		v.Reason = fmt.Sprintf("the search for an order on the tag of %s took more than %v", v.Bad[0].Words[1], timeout)
	}
	return v
}

// tagOf is a key's hash tag, or the key if it has none.
func tagOf(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, closed := strings.Cut(rest, "}"); closed && tag != "" {
		return tag
	}
	return key
}

// Operations turns attempts into operations of Model. All attempts under one
// request id are one operation, which ends with the first answer. It is an
// error if they were answered differently.
func Operations(attempts []Attempt) ([]porcupine.Operation, error) {
	var ops []porcupine.Operation
	byID := map[string]int{}
	tries := map[string]int{}
	last := map[int]int{}
	for _, a := range attempts {
		if a.Words[0] == "ONCE" {
			tries[a.Words[3]]++
		}
	}
	for _, a := range attempts {
		outcome := a.Outcome()
		if outcome == Refused || outcome == Unknown && IsRead(a.Words) || a.Words[0] == "TICKET" {
			continue
		}
		in := step{words: a.Words}
		op := porcupine.Operation{ClientId: a.Conn, Call: int64(a.Call), Return: math.MaxInt64, Output: (*Reply)(nil)}
		if outcome == Answered {
			op.Return = int64(a.Return)
			op.Output = a.Reply
		}
		chained := outcome == Answered
		if a.Words[0] == "ONCE" {
			id := a.Words[3]
			if i, seen := byID[id]; seen {
				if !fold(&ops[i], op) {
					return nil, fmt.Errorf("request %s was answered both %v and %v", id, ops[i].Output, op.Output)
				}
				continue
			}
			byID[id] = len(ops)
			in.words = a.Words[4:]
			chained = chained && tries[id] == 1
		}
		if i, seen := last[a.Conn]; chained && seen && ops[i].Return >= op.Call {
			before := ops[i].Input.(step)
			before.puts = fmt.Sprintf("\x00after %d", i)
			ops[i].Input = before
			in.takes = before.puts
		}
		if chained {
			last[a.Conn] = len(ops)
		}
		op.Input = in
		ops = append(ops, op)
	}
	return ops, nil
}

// fold adds a further attempt to an operation, and reports whether their answers agree.
func fold(op *porcupine.Operation, again porcupine.Operation) bool {
	op.Call = min(op.Call, again.Call)
	op.Return = min(op.Return, again.Return)
	first := op.Output.(*Reply)
	second := again.Output.(*Reply)
	op.Output = cmp.Or(first, second)
	return first == nil || second == nil || first.Equal(*second)
}

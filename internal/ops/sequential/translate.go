package sequential

import (
	"fmt"
	"strings"

	"instep/gateway/jsonport"
	"instep/gateway/redis"
	"instep/internal/engine/process/deploy"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/ops/resp"
	"instep/internal/ops/workload"
	"instep/internal/trace/verify"
)

// translator turns what clients sent into the specification's values, and its replies into
// what clients would get. Only one goroutine may use it.
type translator struct {
	*Specification
	machine           *eval.Machine
	formulas          map[*ir.Expr]*eval.Formula
	requests, replies verify.Bodies
	codec             *redis.Codec // nil for JSON
}

func (s *Specification) newTranslator() (t *translator, err error) {
	if s.port.Read == nil || s.port.Write == nil {
		return nil, fmt.Errorf("port %s has a specification, but no step both reads and answers it", s.port.Name)
	}
	t = &translator{Specification: s, machine: s.program.Machine(), formulas: map[*ir.Expr]*eval.Formula{},
		requests: verify.NewBodies(s.schema, s.port.Read), replies: verify.NewBodies(s.schema, s.port.Write)}
	if s.port.TakesCommands() {
		t.codec, err = redis.NewCodec(s.schema, s.port.Resource, s.port.Declared)
	}
	return t, err
}

// call evaluates one of the specification's operators.
func (t *translator) call(operator *ir.Expr, first, second value.Value) (value.Value, error) {
	if t.formulas[operator] == nil {
		t.formulas[operator] = t.machine.Formula(eval.Term{Expr: operator})
	}
	return t.formulas[operator].Value(eval.State{first, second}, nil)
}

// request gives what the design read for an attempt, and in which group. It is None if the gateway answered by itself.
func (t *translator) request(a *workload.Attempt, cluster *deploy.Cluster) (request value.Value, group int) {
	if t.codec != nil {
		if body, slot, ok := t.codec.Body(a.Request); ok {
			return t.requests.Value(body), cluster.GroupOf(slot)
		}
	} else if body, err := jsonport.Encode(t.schema, t.port.Read, []byte(a.Request[0])); err == nil {
		return t.requests.Value(body), cluster.Nodes[a.Node].Group
	}
	return value.None, 0
}

// outcome is the attempt's own, unless the specification says that its reply is no result.
func (t *translator) outcome(a *workload.Attempt) (workload.Outcome, error) {
	if a.Outcome != workload.Answered {
		return a.Outcome, nil
	}
	text, isError := strings.CutPrefix(a.Reply, "-")
	reply := value.String(text)
	if t.codec == nil {
		body, err := jsonport.Encode(t.schema, t.port.Write, []byte(a.Reply))
		if err != nil {
			return 0, fmt.Errorf("the reply %s: %w", a.Reply, err)
		}
		reply = t.replies.Value(body)
	} else if !isError {
		return workload.Answered, nil
	}
	for outcome, test := range []*ir.Expr{workload.Refused: t.refused, workload.Unknown: t.unknown} {
		if test == nil {
			continue
		}
		if holds, err := t.call(test, reply, value.None); err != nil || holds == value.True {
			return workload.Outcome(outcome), err
		}
	}
	return workload.Answered, nil
}

// shown is what a client gets if the design gives this reply to its attempt.
func (t *translator) shown(a *workload.Attempt, reply value.Value) string {
	body, fits := t.replies.Body(reply)
	if !fits {
		return reply.Brief(200) + ", which is not of the port's type"
	} else if t.codec == nil {
		return string(jsonport.Decode(t.schema, t.port.Write, body))
	}
	parsed, used, _ := resp.Parse(t.codec.Answer(a.Request, body))
	if used == 0 {
		return "a redirect"
	}
	return parsed.Exact()
}

// Outcomes gives a function that says what an attempt's reply means. Only one goroutine may use it.
func (s *Specification) Outcomes() (func(*workload.Attempt) (workload.Outcome, error), error) {
	t, err := s.newTranslator()
	return func(a *workload.Attempt) (workload.Outcome, error) {
		if a.Port != s.nth {
			return a.Outcome, nil
		}
		return t.outcome(a)
	}, err
}

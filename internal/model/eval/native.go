package eval

import (
	"os"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// unsupportedf makes an Error for legal TLA+ that this evaluator does not implement.
func unsupportedf(e *ir.Expr, format string, args ...any) *Error {
	err := limitf(e.Pos, format, args...)
	err.Unsupported = true
	return err
}

// accelerated compiles a call of a definition for which the evaluator has code of its own.
func (c scope) accelerated(e *ir.Expr) code {
	a := c.m.arena
	switch e.Def.Native {
	case ir.NativeGo:
		arg := c.value(e.Args[0])
		return closure(func() value.Value { return e.Def.Go(arg.get()) })
	case ir.NativeItems:
		set := c.setOperand(e.Args[0])
		return closure(func() value.Value { return a.Seq(set().Items()) })
	}
	in, call, args := c.calling(e.Args[0], 2)
	op := in.value(call)
	base := c.value(e.Args[1])
	s := c.value(e.Args[2])
	return closure(func() value.Value {
		sofar := base.get()
		for _, x := range as(value.KindSeq, e.Args[2], s.get()).Items() {
			args[0], args[1] = sofar, x
			sofar = op.get()
		}
		return sofar
	})
}

// native compiles the operators that have no definition in TLA+.
func (c scope) native(e *ir.Expr) func() value.Value {
	if e.Op != ir.OpNative {
		return nil
	}
	switch e.Str {
	case "IOEnv":
		return environment
	case "atoi":
		return c.onText(e, func(text string) value.Value {
			n, ok := parseInt(text)
			if !ok {
				panic(errorf(e.Pos, "%q is not an integer", text))
			}
			return value.Int(n)
		})
	case "TLCModelValue":
		return c.onText(e, value.Model)
	case "TLCFP":
		v := c.value(e.Args[0])
		return func() value.Value { return value.Int(int64(int32(v.get().Digest()))) }
	case "AssertError":
		// The text of an error is not TLC's, so any error will do.
		run := c.lazily(e.Args[1])
		return func() value.Value {
			var err *Error
			c.m.try(run.get, &err)
			return value.Bool(err != nil)
		}
	case "RandomSubset":
		return c.randomSubset(e)
	case "RandomSetOfSubsets":
		return c.randomSetOfSubsets(e)
	case "ToJson", "ToJsonArray", "ToJsonObject":
		v := c.value(e.Args[0])
		return func() value.Value { return value.String(toJSON(v.get(), e.Str == "ToJsonObject")) }
	case "JsonDeserialize", "ndJsonDeserialize":
		return c.onText(e, func(path string) value.Value { return readJSON(e, path, e.Str == "ndJsonDeserialize") })
	}
	return func() value.Value {
		panic(unsupportedf(e, "`%s` is not supported: a check runs no program, and uses no file but for JSON input", e.Str))
	}
}

// onText compiles an operator whose only argument is a string.
func (c scope) onText(e *ir.Expr, f func(string) value.Value) func() value.Value {
	text := c.value(e.Args[0])
	return func() value.Value { return f(strings.Clone(as(value.KindString, e.Args[0], text.get()).Text())) }
}

// environment is the record of the process's environment variables.
func environment() value.Value {
	fields := map[string]value.Value{}
	for _, entry := range os.Environ() {
		name, text, _ := strings.Cut(entry, "=")
		fields[name] = value.String(text)
	}
	return Record(fields)
}

// Record makes a record.
func Record(fields map[string]value.Value) value.Value {
	var keys, values []value.Value
	for name, v := range fields {
		keys = append(keys, value.Symbol(name))
		values = append(values, v)
	}
	return value.Func(keys, values)
}

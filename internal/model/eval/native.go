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
func (c Compiler) accelerated(e *ir.Expr) Code {
	a := c.m.arena
	switch e.Def.Native {
	case ir.NativeGo:
		arg := c.Value(e.Args[0])
		return Closure(func() value.Value { return e.Def.Go(arg.Get()) })
	case ir.NativeItems:
		set := c.setOperand(e.Args[0])
		return Closure(func() value.Value { return a.Seq(set().Items()) })
	}
	in, call, args := c.calling(e.Args[0], 2)
	op := in.Value(call)
	base := c.Value(e.Args[1])
	s := c.Value(e.Args[2])
	return Closure(func() value.Value {
		sofar := base.Get()
		for _, x := range As(value.KindSeq, e.Args[2], s.Get()).Items() {
			args[0], args[1] = sofar, x
			sofar = op.Get()
		}
		return sofar
	})
}

// native compiles the operators that have no definition in TLA+.
func (c Compiler) native(e *ir.Expr) func() value.Value {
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
				panic(Errorf(e.Pos, "%q is not an integer", text))
			}
			return value.Int(n)
		})
	case "Trace":
		return c.trace(e)
	case "TLCModelValue":
		return c.onText(e, value.Model)
	case "TLCFP":
		v := c.Value(e.Args[0])
		return func() value.Value { return value.Int(int64(int32(v.Get().Digest()))) }
	case "AssertError":
		// The text of an error is not TLC's, so any error will do.
		run := c.lazily(e.Args[1])
		return func() value.Value {
			var err *Error
			c.m.Try(run.Get, &err)
			if err != nil && err.Unsupported {
				panic(err)
			}
			return value.Bool(err != nil)
		}
	case "RandomSubset":
		return c.randomSubset(e)
	case "RandomSetOfSubsets":
		return c.randomSetOfSubsets(e)
	case "ToJson", "ToJsonArray", "ToJsonObject":
		v := c.Value(e.Args[0])
		return func() value.Value { return value.String(toJSON(v.Get(), e.Str == "ToJsonObject")) }
	case "JsonDeserialize", "ndJsonDeserialize":
		return c.onText(e, func(path string) value.Value { return readJSON(e, path, e.Str == "ndJsonDeserialize") })
	}
	return func() value.Value {
		panic(unsupportedf(e, "`%s` is not supported: a check runs no program, and uses no file but for JSON input", e.Str))
	}
}

// onText compiles an operator whose only argument is a string.
func (c Compiler) onText(e *ir.Expr, f func(string) value.Value) func() value.Value {
	text := c.Value(e.Args[0])
	return func() value.Value { return f(strings.Clone(As(value.KindString, e.Args[0], text.Get()).Text())) }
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

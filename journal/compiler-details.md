# Rules of the compiler and the checker that a user need not know

The manual once described these mechanisms. A design's author can do without them, so they are kept here for whoever changes them.

## Random walks

```
instep check DESIGN --simulate [--walks 10000] [--depth 400] [--seed N]
```

A simulation takes about `walks` × `depth` steps, never more than `depth` from an initial state, and checks
everything but liveness. Its `ok` means only that those steps found nothing. The verdict depends on the
seed and not on the number of workers. A counterexample is cut down by leaving out steps, but need not be a
shortest one.

Nothing in it is tuned to one protocol. An *actor* is a process id or, in a hand-written `Next`, a value
that an outer `\E` ranges over.

- Each walk draws its own weights for steps, branches, actors and set elements.
- Steps that are nearly always enabled, such as timeouts, are found by trial and made rare. Each walk also draws
  how rare faults are, and puts off a few steps throughout.
- From time to time a walk draws a new partition of the actors, and new stubborn actors that refuse some steps.
- Most walks are made of short legs. A leg sets out from a state where an actor was seen in a rare situation,
  and takes back steps that lose it. A situation is the actor's flags and set sizes in a few variables, whether its
  counters are behind, and how much it has done since it fell behind.

Legs stay near the initial states unless there are thousands of walks. If a model paces its own timers and faults, and its
mistakes lie far in, give its `[[check]]` the setting `plain = true`. Each walk then goes `depth` steps from an initial state.

## How values are held

| Values | In Go | Cost of an edit |
| --- | --- | --- |
| integers, booleans | `int64`, `bool` | |
| strings that are all literals; model values | `Symbol`, a small integer | |
| other strings | `string` | |
| records | a struct; records that meet share one, with a shape number | |
| tuples of one length | a struct | |
| functions on a constant range of up to 64 integers | an array | constant |
| sequences, logs | `data.Seq`, `data.Log` | constant for `Append`, `Tail` and `s[i] := v`; what is added or dropped for the rest |
| sets of integers known to be in 0..63, such as node ids | `data.Mask` | constant |
| other sets and functions | `data.Set`, `data.Map`: B-trees | logarithmic |
| functions from strings to strings, unless steps copy them as they edit them | `data.Table`, which the garbage collector does not scan | constant; going through its domain sorts it |
| a value or one model value, such as `NULL`; a variable declared without a value | `data.Opt` | |
| values of several kinds, such as an integer or a record | a struct with a tag and a field for each kind | |
| sets mixed with functions, several model values mixed with another kind, or nesting without limit | `data.Value`, boxed | allocates |

## Prefetching

Finding a key in a large table misses the cache, and the misses of several keys can overlap. The compiler arranges that
where a step works through a sequence or a log, and looks up a key that each item holds:

| The step takes | And moves on with |
| --- | --- |
| `Head(queue)` | `queue := Tail(queue)` |
| `LogAt(log, i + 1)` or `s[i]`, for a variable `i` | an assignment to `i` |
| `s[i]`, where `s` is a variable or a `with` name | `for (i \in m..n)` |

The key may be the item or a field in it, and the lookup may be inside operators and macros. A loop lists its keys before it begins, and any other step lists
the next 32. [The lookups](expected-keys.md) then start the loads. If the lookup depends on a field such as `c.op = "get"`, so does the prefetch.

For other cases, `assert Expect(f, k)` is always true and says that `f[k]` will be read soon. The compiler adds nothing for a table that has one.

## Macros and guards

A macro takes its arguments as text. One that reads a variable which the macro writes, or that could fail without being needed,
stays inside the method, and the macro then has several methods. So it does for arguments of different types. A macro with a `goto` has none.

The method `First` repeats the guards at the start of each branch, so a branch that wakes in vain costs a comparison or two.
Begin a branch with its cheapest `await`. Guards move ahead of the assignments that they do not depend on; a step that is abandoned after
a write puts the old value back. A name from `with` or `LET`, or an argument, fails only where it is used.
The exception is an argument of a `RECURSIVE` operator, which is evaluated at the call.

## What build refuses to leave out

| In the design | Why | What to do |
| --- | --- | --- |
| A link that starts with a message | A real link starts empty. | Send it in a node's first step. A [mailbox](../docs/mailboxes.md) may start with messages. |
| A node's variable declared as `x \in S` | Nothing says which value a real node takes. | Choose under `[initial]` in `instep.toml`. |
| A model-only process that writes a variable which compiled code reads | No real node would see the write. | Use a port or a link. If the process stands for a fault and uses no port, list it in `model_only`; it must then not be fair in a check of liveness. |
| A fair plain process that uses a link | It would never run. | Make it an archetype instance, or list it in `model_only`. |
| A `.cfg` line that replaces an operator which compiled code calls | The check would be of other code. | Remove the line, or name the same replacement under `[constants]`. |
| A `.cfg` line that replaces a value which compiled code uses | The same, unless the value is a bound. | State the real value under `[constants]`. A plain number, such as `Limit == 64 * 1024`, gets only a note. |
| An assignment that can only fail, such as `f[k] := v` where `f` is always empty | The model passes over it, and a node stops. | Add a key with `f := (k :> v) @@ f`. |

## What `--explain` says

| `--explain` says | To avoid it |
| --- | --- |
| `x is boxed: Set(Int) meets {...}` | Keep sets and records in different variables or fields. Use only one model value for "none". |
| `x is shared here`, `x is edited in a copy here` | Nothing, unless the step is hot: the edit copies a few pages. |
| `x is written before a guard` | Put the `await`, the read or the reliable send first, so that the old value need not be kept. |
| `a value of type A is copied here, to give it the type B` | Give both places the same `@type`. |

# Refusing what the compiler would leave out

**Problem.** Five designs passed `check` and `build`, and then ran differently: a link's initial message was dropped, a
background process never ran, `keen \in BOOLEAN` was false on every node, a `.cfg` file checked `Good` while `Bump` was
compiled, and `pending[k] := v` on an always empty function changed nothing in the model and stopped the node.

**Where the refusal goes.** `layout` looked natural, but `check` and `verify` lay designs out too, and a recording of 0.2.0 must
still get a verdict. So package `faithful` runs in `build` alone.

**Model-only processes.** A real run is a behaviour of the model in which such a process never steps, so safety survives
unless the process also does what real clients do. The first rule refused every fair one, even when `model_only` listed it. That
refused PGo's `replicated_kv`, which marks everything fair and checks no liveness. Fairness now counts only in a check with a liveness property.

**Initial messages.** A design's own macro can keep a mailbox in any shape, such as `[queue |-> <<>>, enabled |-> TRUE]`, so
"is it empty" cannot be read from the value. The read macro is run on the initial value instead. A read that changes the link,
or that yields an element of a set in it, has found a message. Compiling such messages needs the runtime and `verify` to agree on
who sent them and when they are sent again, and is not done.

**Overrides.** `Limit = 2` for `Limit == 1024` is a bound, and `Quorum = 2` for `Quorum == N \div 2` hides a bug. No rule can tell in general.
A number made of literals counts as a bound, since it is no different from a `CONSTANT`. Anything else must be stated under `[constants]`.

**What an override reaches.** 0.2.0 guessed TLC's rule from examples, and one of its tests asserted an answer that TLC does not give.
The rule is now SANY's: an `INSTANCE` makes a new name unless the definition's module has no parameters and the instance is not `LOCAL`.
All 96 combinations of six ways to import, with and without parameters, four forms of setting and two arities gave TLC's answer.

**The tail call.** Restoring the caller's parameters at every tail call is right, but changes state counts against TLC where the
translator's slip is harmless. They are restored only if the procedure can be entered while a call of it waits.

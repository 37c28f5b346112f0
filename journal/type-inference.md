# Inferring types

**Problem.** TLA+ has no types. `<<>>` is a sequence, a function and a record at once, `f[k]` does not say
what `f` is, and the store wants `"get"` as a small integer but `""` as bytes, and sets of node ids as bit masks.

**Options.** Only the second was built.

| Option | Judgement |
| --- | --- |
| Unification | Flow has no direction, so one boxed field would box every integer that is ever stored in it. Overloaded syntax needs deferred constraints, and "known to be in 0..63" cannot be an equation |
| Forward flow over a lattice, repeated until no type grows | An operator's result follows from its operands, so overloading is a case analysis. The price is a conversion wherever a value meets a wider type |

Conversions turned out to be the safety net. Any type converts to any other, by way of a boxed value if need
be, so an odd operand costs speed and never needs its own operator. To keep them off the request path, a
constructor builds its value in the type that is wanted. The store has no boxed value.

**Rewriting while typing.** The pass gives the generator a small first-order language: operator arguments are
inlined, `EXCEPT` and `@@` become the same edits as assignments, and membership of `Nat` or `[S -> T]` becomes
a test. So there is one piece of code for each edit, whether it changes a variable or a copy.

**Wrong guesses.**
- `EXCEPT` first joined a field's old type with the new one. That refused the natural way to answer a port,
  `[r EXCEPT !.body = reply]`. A record of one shape is now built anew.
- An operator that returns a record was first called in its own type and then converted, on every read of the
  store. It is now compiled again for the wanted type.
- Process ids were first listed by the pass's own constant folding. Compiling the corpus's plain PlusCal
  processes as if they were archetypes showed id sets that it could not list, so the evaluator lists them.

**Not solved.** A link has one type. The corpus's load balancer sends integers to clients and records to servers
on one link, so its messages are boxed.

---- MODULE TLCExt ----
\* AssertError, TLCFP, TLCGetOrDefault and TLCModelValue are built in. Trace can be named, but not evaluated.
LOCAL INSTANCE TLC
AssertEq(a, b) == a = b
TLCNoOp(v) == v
TLCDefer(v) == TRUE
TLCCache(v, key) == v
PickSuccessor(condition) == TRUE
TLCGetAndSet(key, Op(_, _), v, default) ==
    LET old == TLCGetOrDefault(key, default) IN IF old = old /\ TLCSet(key, Op(old, v)) THEN old ELSE old

\* A postcondition is evaluated only after a check that found no violation.
CounterExample == [state |-> {}, action |-> {}]
ToTrace(example) == <<>>
====

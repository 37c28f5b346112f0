---- MODULE TLCExt ----
\* AssertError, TLCFP, TLCGetOrDefault, TLCModelValue and Trace are built in.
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

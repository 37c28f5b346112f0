---- MODULE TLCExt ----
\* The operators of TLCExt whose value does not depend on TLC's own state.
AssertEq(a, b) == a = b
TLCNoOp(v) == v
TLCDefer(v) == TRUE
TLCCache(v, key) == v
====

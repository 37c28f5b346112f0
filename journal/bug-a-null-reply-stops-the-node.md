# A reply of `NULL` on a typed port stopped the node

**Found by** an independent tester (a model). A register that starts as `NULL` passed `check` and `build`, and failed at the first read before a write.

**Cause.** A value that may be absent was taken to fit a declared type, with a test as the node runs.

**Fix.** A declared reply, output or message gains the absent value in each place where a step may put one, as a declared variable does. A JSON client gets `null`.

**Not chosen.** A refusal would hit every design that replies with a variable which starts unset, since the compiler does not follow guards.

**Test.** `TestADeclaredReplyHasRoomForWhatMayHaveNoValue` in `compile/build`.

A second tester found it again where a function becomes a declared record or tuple. Each of its places now gains the absent value.

**Cost.** A byte in each such place.

**Not fixed.** `TestADeclaredReplyHasRoomForANullInABoxedValue` is expected to fail. Boxing every reply that a step makes of a boxed value would change the format of designs that work. A port with declared commands or orders keeps its type as written, so such a reply still fails its step there, as does a `NULL` inside a boxed value.

# A second start on an empty disk forgot that it was lost

**Found by** an independent tester (a model) of the compiler.

**How it showed.** A durable plain voter got an empty disk, and its first start met a busy port, or was killed. At the next start it ran from its initial state with `diskLost=false`, and voted twice.

**Cause.** A design keeps the news of a `blank` boot by a step. The log was begun before that step, so the next boot was `unknown`.

**Fix.** A node that has had a `blank` boot in this log, or no boot yet, is told `blank` again for as long as its stored state is the initial one. To the design that is a second empty disk. A checkpoint notes that boot, and `verify` allows the repetition only in the initial state.

**Not chosen.** Starting `diskLost` as `TRUE` would help only plain designs, and would stop a cluster that is upgraded to `durable`. A file that marks the whole folder would miss one node of a host.

**Test.** `TestANodeIsBlankUntilItHasStoredSomething` in `engine/host`.

**Cost.** An optional field in a checkpoint's header. A host that dies while it is founded, before its first flush, is now `blank` and not `unknown`.

# `load` misses a read that is stale by less than a write's latency

**Found by** a model that [listed the manual's exceptions](../exceptions.md#kept-and-not-tried). It is **open.** `judge` and `chaos` find such a read.

**How it shows.** A key is set twice in turn, and a later read gives the first value. `load` passes that if a write of any key of the group was in flight from before the first until the second was sent.

**Cause.** `load` keeps one time for each key, before which all of its group's writes had been answered. It does not keep when each write was answered, so it takes the two for concurrent.

**Not tried.** Keeping those times. `judge` does, and needs memory for its whole history.

**Test.** `TestAStaleReadIsFoundBesideASlowWrite` in `ops/load` is expected to fail. It gives that history to the checker of values, and runs no cluster.

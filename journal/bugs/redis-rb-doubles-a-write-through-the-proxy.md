# redis-rb applied a write twice through the proxy

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** One `INCRBY` of 100 left 200, while the group stalled for 1.1 s.

**Cause.** redis-rb 5 resends after 1 s, and the proxy's timeout was 1.5 s.

**Fix.** The default is 0.8 s. A link counts as dead after no less than 2 s, since a node can keep a request for 1.2.

**Cost.** A stall of 0.8 to 1.5 s now gives errors.

**Test.** `TestTheProxyAnswersBeforeAnyStockLibraryResends`. The tests of faults give `--timeout 1.5s`, so their timing is as it was.

# A stall of under `--timeout` doubles a write that has already waited

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** An `INCR` of redis-py, with `socket_timeout=1`, waited 0.4 s for paused followers. The proxy was then paused for 0.7 s. The caller got 2, and the key had 2, in 10 of 10 runs. Without the proxy's pause it had 1 in 10 of 10.

**Cause.** `noticeStall` ignores a stall of under `--timeout`. But a library gives up at the sum of the write's wait and the stall, which can be nearly twice that.

**Still open.** Keep the library's timeout above twice the proxy's, or use ids.

**Test.** `TestAShortStallOfTheProxyDoublesNoWrite` is expected to fail.

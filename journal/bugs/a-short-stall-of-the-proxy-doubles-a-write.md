# A stall of under `--timeout` doubles a write that has already waited

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** An `INCR` of redis-py, with `socket_timeout=1`, waited 0.4 s for paused followers. The proxy was then paused for 0.7 s. The caller got 2, and the key had 2, in 10 of 10 runs. Without the proxy's pause it had 1 in 10 of 10.

**Cause.** `noticeStall` ignores a stall of under `--timeout`. But a library gives up at the sum of the write's wait and the stall, which can be nearly twice that.

**Fix.** The proxy notes each client whose oldest command passed its deadline during a stall of 60 ms or more. If that client hangs up within `--timeout`, its own last writes are suspect for 15 s.

**Not chosen.** A lower threshold in `noticeStall`. Each hiccup of a busy machine would then refuse all clients' writes for `--timeout`.

**Tests.** `TestAShortStallOfTheProxyDoublesNoWrite` and `TestAShortStallDoublesNoWriteOfAClientThatHasTooManyToRemember`. Against needless refusals: `TestNoWriteIsSuspectUnlessItsClientHangsUpAtALateReply`.

**Cost.** A client that takes such a late reply and then closes looks the same, so repeats of its writes are refused for 15 s, whoever sends them.

**Limits,** by reading. The hang-up must be read before the resend. A library closes first, but a resend on a connection that is already open could be read first in the turn after the stall.
A proxy that is stopping does not tell its successor of these suspects before it ends.

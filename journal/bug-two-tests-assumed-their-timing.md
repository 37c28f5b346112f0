# Two tests failed now and then, by what they assumed

**Found by** CI, in one run on an idle machine.

**`TestFiveArchetypesMakeANode`** kills a leader that beats every 20 ms, and required `verify` to pass. The kill came 3 ms after a beat was sent, and the follower next read a client's note.
The design's own macro `Fifo` has one order for all senders, which a real link does not give, so the `fail` was right.
The test now requires a pass without the macros, and with them allows only this failure, for a beat of the killed node.

**`TestAReplayThatLosesItsPlaceDoesNotGoBackToOldForks`** cuts each host's copy at 60% of its blocks, and waited for a check to reach 59% of host 0's. In that recording, host 1's copy ended about 30 ms before host 0's, and no check goes beyond the shortest.
Its set-up now waits for the earliest of the three. What it asserts is unchanged.

**Also seen.** In three runs before that one, which ran at a raised priority beside other work, 11, 1 and 1 tests failed, mostly with "outcome unknown". In the run at the usual priority, a probe saw no flush of over 0.3 s, and no test failed so.
The cause of those stalls was not traced.

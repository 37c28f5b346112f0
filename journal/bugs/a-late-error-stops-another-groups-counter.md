# While a group is down, a stall of 60 ms stops a counter of another group

**Found by** an independent tester (a model), in [the guard against short stalls](a-short-stall-of-the-proxy-doubles-a-write.md). No release has it.

**How it showed.** One group of three was paused. Each of some `redis-cli` incremented a counter of another group, read a key of the paused one, took its error and left.
Once a second the proxy was stopped for 60 ms. In three runs of four, another client's increments of that counter got `outcome unknown` from the second second until 12 to 14 s after the group was back.
On a busy machine that also happened in one run of three in which nobody stopped the proxy. Before the guard, none was refused in any run. With all groups up, none is.

**Cause.** While a group is down, some command is always near its deadline, so nearly any stall makes a reply late. A client that takes it and leaves looks like one that gave up.
`suspectIfLate` then suspects all its recent writes, in any group and whoever repeats them. All suspects share one end, which each such client moves to 15 s later.

**Tried.** Counting a reply as late only 80 ms past its deadline. The same case still showed it in one run of two.

**Still open.** Give such writes ids, or keep connections open.

**Test.** `TestAGroupThatIsDownStopsNoCounterOfAnother` is expected to fail.

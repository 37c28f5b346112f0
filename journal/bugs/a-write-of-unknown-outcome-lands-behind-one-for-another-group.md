# A write of unknown outcome could land behind its client's command for another group

**Found by** a reading of the documents (by a model). The manual of 0.5.0 said that such a write takes effect before any later command through the proxy, or never.

**How it shows.** A client gets `outcome unknown` for a write, and then writes a key of another group. Someone who does not use that proxy sees the second, and only later the first.
Through the same proxy nobody can: whatever touches the first key waits.

**Cause.** Only commands for the same group waited until that had settled the write's number. And the `SESSION.SETTLE` went behind the write, which could be waiting behind a locked key while the group served others.

**Fix.** The `SESSION.SETTLE` now also goes on a connection of its own, so a group that serves ends the write within a flush. The client's commands for all groups wait for that, for up to half of `--timeout`.

**What failed.** Waiting without a bound was built too, and closes the hole for one connection. On a real cluster of two groups, of which one was paused, redis-py then sent increments for the other for 5 s.
All 7 failed. With the bound, the first took 0.39 s, and all 3,922 succeeded. ioredis has one connection for all its callers, so one dead group would stop a whole application for good. And a pool's next command comes on another connection, so every client would have to wait.

**Still open** if the group does not answer the proxy in that time. Take a proxy that is cut off from one group, while its write is still on the way there. That group must serve others, and cannot tell the late write from a timely one.
The other group must serve too. Only a deadline in the write, by clocks that agree, could stop it, and every read would then have to wait for the writes that are not yet committed.

**Tests.** `TestAWriteThatWasGivenUpDoesNotLandBehindItsClientsCommandForAnotherGroup` and `TestAWriteToASilentGroupHoldsItsClientsOtherCommandsOnlyForAMoment`.
`TestAWriteToASilentGroupDoesNotLandBehindItsClientsCommandForAnother` is expected to fail.

**Cost.** After such an error, that connection's next commands wait for up to 0.4 s with the default timeout.

# The models of `split` and `upgrade` broke no connection

**Found by** a reading of what [the fix for `check`](a-connection-breaks-without-a-restart.md) left. Both false passes were shown with the real checkers, and not on running nodes.

| Command | What passed |
| --- | --- |
| `upgrade` | A lock is marked as orphaned when its holder's connection ends, and a migration frees such a lock. The model's holder closes only when it is done. After a break, two clients hold the lock. |
| `split` | A connection that ends after the third request raises a durable alarm, which an early reply shows. The design's client never closes, and the one that does sends only three requests. |

**Cause.** Only `check` asked for the step `Break`.

**Fix.** A mixed model has the breaks of the check that it is made from. The kill that it adds to a check without faults brings none, unless only the old version can tell a break, so that no check of the new one need have any.
`split` has them if a node reads `PortClosed`. A break is part of a history, or the unsplit model could explain a wrong reply by a break that never happened.

**Test.** `TestConnectionsBreakInAMixedModel` and `TestASplitIsJudgedWithBrokenConnections`.

**What failed.** Breaks in `split` for each design whose clients ask `PortIsOpen`. The test of random designs had not ended after four minutes. Such nodes cannot see a break: to them it is a client that goes on elsewhere.

**Cost.** The split model of the test design `seat` has 42,354 states, and had 4,356. The store's splits are as before, since none of their configurations has breaks. Its mixed models of `levels.cfg` and `moment.cfg` have them.
Old nodes of 262fd4c and 277547b0 then show [a bug of their own](a-backup-begins-for-a-closed-connection.md), so one clause of `PortsAreInOrder` holds only outside mixed models.

**A second fix.** A configuration with `Urgent` or `MayFail` has breaks only if it sets `MaxBreaks`, and `split` passed though none had any. It also passed, with a note, when its own client made a model too large.
Both now give exit code 3 unless they are waived. The test is `TestWhatWasLeftOutNeedsAWaiver`.

- The store now breaks connections in `tour-lone.cfg`, whose split model grew from 249,804 states to 1,442,329.
- `reclaim.cfg` would have been cheaper, at 54,385, but is refused with a break: a read overtakes a claim that was never answered. That history is legal. `Urgent` [kept the unsplit model from it](urgent-makes-split-refuse-a-legal-history.md).
- All eleven of the store's configurations are too large for that client, but for `reclaim.cfg` with two requests. They have waivers, so that gap is now stated, and not closed.
- `--renew` at first added these waivers by itself where the digests were those of 0.4.0, so that one command brought a copy of that store forward.
  An independent test (by a model) gave `testdata/drops`, which is unsafe, `MaxBreaks = 0` and an unrelated waiver of 0.4.0. `split` exited with 3, `--renew` with 0, and later runs said nothing of connections.
  So it adds none, and a pass names a waived port. Users of such a copy paste the waivers once. `TestRenewingAnEarlierReleasesWaiversAddsNone` has that design.

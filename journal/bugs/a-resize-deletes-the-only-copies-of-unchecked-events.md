# A resize deleted the only copies of unchecked events

**Found by** an independent tester (a model) of the checker.

**How it showed.** With `no_check`, one disk was replaced, and `verify` passed. After a resize onto three new machines it gave a gap, for good.

**Cause.** The shares went to new checkers in one change. A new keeper asks only the share's present checkers for what a host has lost, and the former ones deleted their copies at once.

**Fix.** Unless the checkers have judged the whole run, a leaving one that has sealed copies stays in the share's list, after the new ones. `resize` drops it once each new keeper has asked the others. If that takes too long, it exits with 3 and deletes nothing.

**Cost.** One more restart of those checkers, only in such a resize. Copies that were deleted before the fix are gone, and `gaps` is the right verdict there.

**What is left.** A leaving checker that does not answer hands nothing over.

**Test.** `TestNewCheckersTakeTheOnlyCopiesOfALostLog`.

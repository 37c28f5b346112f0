# Removing a dead machine left a gap for good

**Found by** an independent tester (a model) of the checker.

**How it showed.** A machine that had once got a new disk died, and was removed. The verdict then said that the invariants were not evaluated for a time.

**Cause.** The marks named a stream of the node's earlier life. `hasSentBefore` went by the clock of the part being read, which is 0 in the new, empty log. So the node's former state could not stand in.

**Fix.** It also counts the clock of the parts that the check has left.

**Test.** `TestAnEmptyLogDoesNotTakeBackWhatAnEarlierLifeSent`. The tester's script, on real processes, passed once with the fix and failed once without.

# `Urgent` made `split` refuse a legal history

**Found by** a model that gave the store's `reclaim.cfg` [a broken connection](split-and-upgrade-break-no-connection.md).

**How it showed.** `split` refused a read that overtook a claim which was never answered.

**Cause.** `Urgent` leaves out orders of steps, and the unsplit model needed one of those to explain the history.

**Fix.** Before it refuses, `split` explores the unsplit model without `Urgent`. With a break, that of `reclaim.cfg` has 297,157 states, and explains every history.

**Test.** `TestUrgentDoesNotMakeALegalHistoryWrong`.

**Left.** If that model has over 500,000 states, the refusal stands, and says that `Urgent` may be its cause.

**Cost.** That search, before each refusal of a configuration with `Urgent`. A pass costs nothing more.

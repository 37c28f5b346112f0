# `check` refuses some right clients that number their requests

**Open.** `TestANumberedClientMayTidyUpAfterADrop` is expected to fail. No fix has been tried yet.

**Found by** an independent tester (a model) of [the new search for late messages](../late-messages.md). It refused 7 of the tester's 34 right clients. Release 0.5.0 passes the six of those that it was given.

**How it shows.** The client tests a dropped message again in a later step, compares by `m.id > id - 1` or `m.id \in 1..id-1`, or files answers by their numbers.

**Cause.** Only `#`, `<` and `\notin` are known as a drop, and any later test of a dropped message misleads again.

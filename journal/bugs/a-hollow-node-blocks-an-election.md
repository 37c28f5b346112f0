# A node whose snapshot was given up kept its group from electing

Found by a long search of `trust.cfg`, and then shown on real nodes: `trust` timed out.

**Cause.** A hollow node voted as if it had the whole snapshot, so it refused every log that was left.

**Fix.** It votes for any log. A node becomes hollow only if it lacks a committed entry, so a majority without it has all that it had. `CommittedEntriesAreKept` has always counted it as holding nothing.

**Tests.** `TestANodeWhoseSnapshotIsGivenUpStillVotes` in `cluster`. The lulls of `trust.cfg` no longer avoid that state.

**Dropped.** Doing so only across eras, which the argument does not need.

**If all are hollow.** None can run then, and `trust` timed out, after it had made them sure in an era that shuts out an absent node with the data. It now refuses before any order, and says what to do.
Only an empty group could be opened with them, and that still takes an emptied disk. Having the order empty a hollow node would change the design, and was not tried.
`TestAGroupWhoseNodesAreAllHollowCanBeOpened` has the refusal and the way out, on real nodes.
It makes the two hollow in turn. With both at once the leader resigns within about a second, which on a busy machine can be before the second has its pieces.

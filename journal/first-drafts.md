# What first drafts cost

## The problem

Five designs that were written without a thought for the compiler showed three faults: a book of holds that expire, and two drafts each of a ledger on Viewstamped Replication and of shards with two-phase commit.

- A linear filter ran in quadratic time.
- `build` missed scans, and reported some that were none.
- A write cost up to 4 times the store's, where the aim is 3.

All times are from a 32-core machine with a load average of 100 to 200.

## The quadratic filter

The rewriting looks through `live == Expire(s)`, and leaves `[h \in {x \in DOMAIN due : ...} |-> ...][h]` inside the loop that reads `live`. Each application tested `h` against the filter, and built the filter for that.

| Change | CPU of a request with 100, 200, 400 and 800 holds, ms | CPU of `verify` on that run, s |
| --- | --- | --- |
| None | 1.4, 6.5, 17, 101 | 5.5 |
| Typing names each invariant loop inside a loop (`types/hoist.go`) | 0.05, 0.12, 0.18, 0.36 | 4.9 |
| The rewriting also names such a domain, since replay does not use typed code | 0.08, 0.15, 0.34, 0.60; the node's work should be the same, so this is probably noise | 0.10 |

A name is computed where it is first needed, so a loop of no rounds raises no new fault. The first change also serves loops that the design itself nests, but only in the node: replay still repeats those.

**Tried and taken back:** testing `x \in {y \in S : P}` as `x \in S /\ P`. It gave 0.41 ms at 800, which is no better. And the evaluator builds a finite filter, so it
fails if `P` fails for any member, while the node would have gone on.

## The warnings

The analysis knew only which *variable* a value was as large as, and took the result of any filter to be small. It now follows each container by its path, through records, calls and constructors.

| Line | Before | Now |
| --- | --- | --- |
| A scan of a function that was built from a filter of another, as in the ledger's `Available` | Missed | Named, as `ledger.holds` |
| A `for` over all of a sequence, or a recursion that counts through one | Missed | Named |
| Sending `running[tx].parts`, where only `running[tx].yes` grows | "sends all of it" | Silent |
| Giving a record with a log in it another shape | "copies all of it", and the send was missed | The send is named |

Two guesses remain. A filter by an equality of open values is taken to keep few members, and any other to keep many. A container that arrives in a message is taken to be small.

## The cost of a write

The steps of the ledgers and of `raftbank` spent most of their time in maps with string keys. A search missed the cache at each key that it compared, and each insertion copied all its page's keys to keep them together.

A page of a large map now has the prefix that its keys share and four more bytes of each, and is one allocation. Keys are moved together only when a page splits.
These are medians of five runs side by side, in µs, which scatter by a third:

| | Before | Four bytes of each key | And one allocation for a page |
| --- | --- | --- | --- |
| Read and edit one of a million keys | 4.7 | 4.2 | 3.3 |
| Add a key | 3.7 | 2.5 | 3.1 |
| Add a key to a map that has been shared | 11.9 | 12.8 | 12.3 |

The runs cannot tell the last two columns apart. The last was kept because it leaves the collector a quarter of the objects for each page. An added key allocates 135 bytes where it took 595, as measured for the middle column.
The price is 160 bytes for each page of up to 32 keys. In clusters that ran side by side, this change alone took the first ledger from 13.3 to 11.8 µs, the second from 15.0 to 13.7, and `raftbank` from 11.2 to 9.4.

A loop over a set of one member no longer builds it. Dropping a key from a function allocates 144 bytes where it took 288. That is too little for a cluster's run to show.

The table has the CPU of the busiest node for a write, in µs: the median of three runs of 8 s, with a million keys and 16 connections. The store took 3.8 in the same runs.
*Before* is the commit before these changes, so it also lacks others that were made to the runtime meanwhile.

| Design | Before | After | Times the store's | What remains |
| --- | --- | --- | --- | --- |
| `raftbank` | 9.9 | 7.8 | 2.1 | |
| The first ledger | 11.0 | 9.5 | 2.5 | It goes through all holds, which `build` names. This load's cost does not show that. |
| The first shards | 11.4 | 11.3 | 3.0 | Likewise for all balances |
| The second shards | 11.1 | 11.4 | 3.0 | The kernel has 42%, and the steps 22%. The load is redirected 1.5 times for each write. |
| The second ledger | 13.3 | 12.4 | 3.3 | See below |
| `chain` | 62 | 64 | 17 | Half of all nodes' CPU is the filter that `build` names. |

**The second ledger misses the aim, and no warning names the cause.** Its `Expire` is a recursion that the rewriting does not see through, so each write copies a path of each map that it changes, and digests those pages again.
That is logarithmic, and the copies and digests were a fifth of the leader's CPU. Unrolling such a recursion once would make the usual case an edit in place. It was not built: it changes the edits that a step
records, so replay would need the old rules for the recordings of release 0.3.0.

## Later: digests by difference, and a warning

A copied map's digest now starts from its original's, and hashes only the entries that differ. In the second ledger's profile that took digests from 17.7% to 6.0%, and no digest changed.
Copying pages is still a fifth, so `build` now names the line: `copies the parts that it changes, since Expire is recursive`.

Two other ways were left on paper. Editing in place without the rewriting would save the copies, but lose the original that makes the digest cheap.
Pages that share their keys would copy less, but each would keep an old subtree alive.

The store got faster too, so the ratios did not fall. These are µs of the busiest node for a write, in runs of 5 s that took turns on a busy machine. The last three came after a change to [the collapser](expected-keys.md#huge-pages).

| Design | Three runs | Three more | Times the store's, by medians | `build` names a line |
| --- | --- | --- | --- | --- |
| The store | 2.6, 4.0, 3.8 | 3.6, 3.6, 4.2 | | |
| `raftbank` | 6.3, 8.5, 7.4 | | 2.0 | No |
| The second shards | 10.1, 10.5, 9.6 | | 2.7 | Yes |
| The first shards | 10.1, 10.4, 10.9 | | 2.8 | Yes |
| The first ledger | 10.9, 12.8, 14.9 | 12.0, 11.7, 13.6 | 3.4; 3.3 | Yes, but its scans are only about a tenth under this load |
| The second ledger | 11.3, 13.2, 14.4 | 11.8, 12.5, 13.8 | 3.5; 3.5 | Yes, the copy |
| `chain` | 54 | | 21, in one run | Yes |

Both ledgers keep every request's id and entry for ever. Searching a tree of random ids takes 12 to 14%, and the page faults of a growing heap 11% in the second.

A search of a large map now also prefetches each page whole. In three pairs of runs side by side, adding a key took 1.2 to 1.3 µs against 1.5 to 1.7, and editing one 1.5 to 1.7 against 1.5 to 2.2.
Clusters could not resolve that. In three more runs the medians were 2.1 times the store's for `raftbank`, 3.1 for both shards, and 3.9 and 3.4 for the ledgers. One of those runs took the store twice as long as the others.

The filter is linear: a request took 0.08, 0.13, 0.18, 0.40, 0.88 and 1.9 ms with 100 to 3,200 holds.

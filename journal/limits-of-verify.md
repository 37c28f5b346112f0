# A limit of the trace checker is a gap

**Problem.** The usual recursive sum over 25,000 accounts made `verify` say `fail` of a true invariant, after 11.7 s and 4.8 GB. Only a limit in a replayed step was a gap.

| Where the limit is reached | Was | Is |
| --- | --- | --- |
| An invariant | `fail` | A gap. The steps and the other invariants are still checked, and this one is tried again at twice the count of cuts. |
| An overflow or an infinite set in an invariant | `fail` | The same. In a step an overflow is still a failure, since the node must stop there too. |
| An initial value | Bad input | A gap |
| The search that judges an idle or a stopped node | Passed | A gap |
| The audit of a step whose recursion became a loop | Mostly not run | The audit is skipped, and the loop is replayed. |

**Memory.** Each call held its own copy of `D \ {x}`. Invariants now share structure as steps do, and the sum reaches the limit in 0.4 s and 160 MB.
A spelling with a filter still copies, so the large collections that the calls in progress have built are counted, up to 16 million items: 287 MB in the test.
Counting all that a recursion allocates was simpler, but would refuse a shallow one that makes much garbage. The count does include the garbage of calls that have not returned.

A deeper limit was not tried. It would pass this sum and stop at a larger one, and a fold has no limit.

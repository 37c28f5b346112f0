# What happens after a digest: late outputs and stored values

**Problem.** Two mistakes that were planted in the runtime passed. One damaged a run of replies after its step had digested them. The other packed a value of
16,384 bytes with a wrong length; nobody read it, and a quiet cluster writes no checkpoint until it stops. Times are from a busy machine.

## Outputs

The sum of what has left a node reused the digests of early outputs, so it could not differ from them.

| Option | Judgement |
| --- | --- |
| Digest only as an output leaves | Free, but the chain would no longer name the step with the wrong reply. |
| Hash a whole run at the step and again as it leaves, and compare in the node | Perhaps half the cost for runs, and no gain for single replies. Not tried. |
| Digest each output again as it leaves | Chosen. Held outputs already were, and the format stays as it is. |

In profiles of five nodes in memory, with no network or disk, the second digest took about 2% of the time with 21% writes, or 9 ns a request, and about 6% with reads only, or 15 ns.
Eight alternating runs were too noisy to confirm that. Their best times were 351 and 422 ns a request, and 148 and 164; their worst were 597 and 606, and 271 and 295.

## Stored values

| Option | Judgement |
| --- | --- |
| The table reads each entry back as it stores it | Finds this mistake, but not an entry that a rebuilt page loses. It would also stop all replicas at once. |
| The table keeps a sum of digests as read back, for the checker | Hashes the old and the new value in each write, on each replica. |
| Checkpoints by the clock | Covers every container, but a quiet cluster would write and flush for ever. |
| Record the digest of a bucket now and then | Chosen. A put costs one more store. |

With its other notes, a node samples the bucket of its latest edit, and the next bucket of a round. A bucket has 32 KiB at most on average, so the round covers about 100 KiB a second,
and ends once it has passed everything since the latest edit. Under load, checkpoints come sooner than the round does. Only tables are sampled, since no other container packs its values.
The running checker named the planted value among 200,000 keys.

The checker must now keep each table's tags in order, as it did only after a snapshot. For a preload of 400,000 keys and 10 s of load on five nodes, on two recordings that differ by 3% in events:

| `verify` | User CPU, s |
| --- | --- |
| Without samples | 4.4 to 4.6 |
| With samples, and 16 slots to a bin of tags | 5.4 to 5.9 |
| With 128 slots to a bin | 4.9 to 5.7 |

The likely cost is that of adding new keys to the bins, which an overwrite does not pay; it was not profiled.

**A wrong guess.** Pipelined reads of large values were to make runs of replies for the test. On one connection they never did, so its mistake is planted on small ones.

## Six more mistakes, planted again

They were planted one at a time on a store of three nodes. The running checker and `verify` failed each run, and passed one with no plant.

| Mistake | Load | The first bad event |
| --- | --- | --- |
| A table's deferred puts lose their chain | A preload, and pipelines of 16 | An `Apply` |
| A run of replies goes on across connections | The same | An `Apply` |
| A growing hash index drops an entry | 400 keys, each set twice in one pipeline | A `Take` |
| A long value that was read is overwritten in place | `ONCE ... GETSET` over 20,000 bytes | That `Apply` |
| A checkpoint leaves out deferred puts | A stop under load, and a start | The recovery |
| A bucket leaves out its last page | 100,000 keys, and an emptied follower | The leader's `CatchUp` |

Two passed at first, under other loads. A quiet table's sample makes its deferred puts, so one `SET` and a stop leave none to lose. And an index is pooled and
grows only a few times, so random keys seldom come back to the entry that it dropped.

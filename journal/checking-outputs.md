# Checking what left, and when a node sat idle

**Problem.** Generated code digested the value that it meant to send, and then encoded and addressed it. A wrong encoder, a wrong
`conn` or the wrong lane came after the digest, so `verify` passed them. It also passed a node that did nothing.

## Outputs

| Option | Judgement |
| --- | --- |
| Record the bytes | Doubles the log for a leader. |
| A digest for each turn, in an event of its own | Costs bytes, and names a turn where a step is to blame. |
| Keep the digest of the value, and add one of the bytes | Hashes every output twice. |
| The runtime folds bytes, address and lane into the step's chain, in place of the value | Chosen. No new bytes, the first bad event is the step, and a multicast is hashed once. |

That digest is taken as the step commits, so it does not see the queue of held outputs. The node therefore also sums what it hands to
its host, and records the sum four times a second. Held outputs are hashed a second time for that; early ones are not.

A value now has one encoding when it is sent. Sets and maps were already in order. Tables were not, so a table that is sent is sorted.
Checkpoints are not. The receiver's side of the check became a hash of the bytes that it read.

The machine had a load average near 90 on 32 cores, so these show only that there is no large change. Runs were interleaved.

| | Before | After |
| --- | --- | --- |
| Five nodes in memory, 0% writes, ns a request, six runs | 193 to 233 | 190 to 391 |
| 21% writes | 467 to 670 | 455 to 756 |
| 100% writes | 1,193 to 2,290 | 1,212 to 2,321 |
| `verify`, user CPU for each event, five runs on a recording of each | 0.69 to 0.80 µs | 0.67 to 0.82 µs |

I expected a gain from one flat hash in place of a digest of each field, and none showed.

## Idle nodes

A recording has only the inputs that were read, so it cannot show that one was waiting. Recording every arrival would cost bytes for each message,
and trying all steps at the end of each turn would cost about as much as the replay. Instead an idle node lists its waiting inputs four times a second,
if anything has changed. A stall that lasts is certain to be sampled, and a short one is not.

The evaluator then searches one step, which is the only search in the checker. Assignments on a way are postponed until something reads them,
since most ways block first and an edit that may be taken back must copy its variable.

**What went wrong.**

- I first numbered these notes as events. They come by the clock, so the tutorial's "event 2" became 2 or 3. They now have no number.
- Giving up at every read of a clock or a nonce missed three planted bugs, because the stalled step read both in its last line.
  A way now counts if it has had an effect before such a read, and nothing after it can block.
- A request that wakes no step was not caught in the test design, where another variable woke the same branch every 7 ms. That limit remains.

The same search judges a failed step: some way through it must fail in the evaluator too, or the generator is to blame.

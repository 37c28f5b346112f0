# A lost machine at the peak leaves a gap

Found in [the run of the target](../figures-0.5.0.md#losing-two-machines), on 40 machines at 1,140,000 operations a second. No answer was wrong, and the keys read back. **It is open,** though one way to it is fixed.

One machine was destroyed, and another of its cell 10 s later. Neither was a checker of that cell. `verify` exited with 3: three of the first machine's 15 nodes each have a gap of two messages, over 13 ms.
The three are in groups 45 to 47, which have one checker. The other 27 nodes have only lost tails. The loss of any one machine is meant to pass.

## Cause

A host *writes* a block to its checker before the messages that it caused. Nothing makes it *arrive* first. `streammodel/lazy` takes those for one step, and `streamsim` gave all links one latency.

1. **The block waits in the kernel or a tunnel,** and dies with the machine, while its message gets through. A [lazy standby](../lazy-standby.md) lacks it too, for up to a tick of 20 ms. Open.
2. **The host holds it back,** since the stream [yields](../yielding-the-network.md) or the socket is full. The standby turned eager only at the next tick. Fixed: it now gets the block in the same turn, for one more write. If both streams are held, that does not help.
3. **The standby has it, but the checker does not ask** until the host or its successor grants a stream. After a minute of silence it reports the gap. Open.

`instep_copy_live` is 1 in all three. The run's 13 ms and single checker fit the first and the second. Which it was is unknown, since the machine's metrics were lost with it.

## Measured

Three simulated hosts ran three groups of `verify`'s design `lab`, with the real sources, copiers and judge. Messages took about 2 ms, and streams no time, but for one host's. That was then destroyed, with all that had not arrived.
The table counts `gaps` in 20 seeds; the rest passed. The first had three gaps of six messages, over 16 ms. The driver is not in the suite.

| The host's stream to its checker | Standby | The host returns blank | It stays away | It stays away, and the checker asks the standby |
| --- | --- | --- | --- | --- |
| On time | Either | 0 | 0 | 0 |
| 13 or 50 ms late | Lazy | **15** | 20 | 15 |
| | Eager | 0 | 20 | 0 |
| 13 ms late, as is the standby's | Either | 20 | 20 | 20 |
| Held for the last 13 ms | Lazy, before the fix | **10** | 20 | 10 |
| | Lazy, with the fix; or eager | **0** | 20 | 0 |
| Held for the last 50 ms | Either | 0 | 20 | 0 |

## Options

| Option | Closes | Cost |
| --- | --- | --- |
| `eager_copies = true` | 1, if only one path is late and the host returns | Twice checking's packets, and 6% of read p50 [on loopback](../lazy-standby.md) |
| The checker tops its copy up from the standby's after a second of silence | 3 | A few lines, but not safe as it stands. Its part would stay `WasLive` with the end of one that may not have been. `lacks` would then pass that one over, so an unbounded loss could become a lost tail. `streammodel` should have the rule first. |
| Hold a message until a keeper has acknowledged its block | 1 and 2 | A round trip on the way to each commit, and a slow checker slows the group |
| The reader holds it until the keeper has the block | 1 and 2 | One more hop and packet, and the same dependence |
| Each message carries its group's blocks that no keeper has acknowledged, and the reader keeps them | 1 and 2, with no wait | A new wire format, and a way to collect them. [Carrying all unflushed blocks](../copying-logs.md#two-ways) left 0.73 of the pipelined rate. This carries less, on top of the stream. It was not measured. |
| Call a short gap at a lost machine a lost tail | Nothing | A pass for steps that nobody has judged |

Only carrying keeps the promise without putting the checker on the way to a reply.

## Tests

`TestAHostMayBeLostWhileItsMessagesOutrunItsStream` in `streamsim` shows the first, and is expected to fail. Its design reads no messages, so it looks for the unjudged event.
`TestAHostMayBeLostAsItsStreamBeginsToYield` there, and `TestAStandbyGetsAtOnceWhatTheCheckersConnectionHoldsBack` in `mirror`, fail without the fix of the second. The third has no test in the suite.

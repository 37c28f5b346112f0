# What became of the disagreements and weakened promises of 0.5.0

A model that wrote none of the product listed 20 places where the documents of 0.5.0 disagreed, and 23 promises that had been weakened or dropped since 0.4.0. Another settled each by reading the code and its tests, and ran no cluster for it.
Where the product breaks a promise, the promise stays, and the fault is *listed* in [known issues](../docs/known-issues.md) or [faults without a test](../docs/unexplained.md). Numbers are those of [the audit's promises](../audit/PROMISES.md).

## Disagreements

| Subject | What became of it |
| --- | --- |
| The third verdict | It stays, since missing evidence is neither a pass nor a failure. Each way to a gap by a minority's faults is listed. |
| A split may remove no history | The manual has the argument. No tool checks it, as 94 says. |
| Speed | The goal is to match the peer. The README and the figures now say so, and the miss is listed. |
| Old disks vote | The README was too strong. Such nodes do vote when all of a group are present, or it could never open after a power cut. The README now names that exception, **so its words promise less**. 40 is unchanged. |
| Ids and clocks | [Fixed](bugs/a-slow-follower-and-a-paused-one-end-ids-early.md) for a clock that is behind while nodes are down. The two tolerances of 500 ms remain, and are listed; 17 is marked. |
| One lost machine | The false failure is [fixed](bugs/a-removed-machines-letter-is-called-unsent.md). The gap is listed, and 89 is marked. |
| Partitions | Listed, and 85 is marked. |
| Exit code 0 of `upgrade` and `set` | `upgrade`'s page and `set`'s help were out of date. Settings on which safety rests now give 3 while a machine is absent. |
| Reversal | The page on upgrades now has the two exceptions. |
| A backup's pause | The help was out of date: later tries hold for up to 1.3 s. 73 now says when a backup begins again, as the manual did. |
| A backup's requests | The page now names the six that any client may send, by `IsRestoreStep`. |
| `set repair_after` | It restarts no host. The help was wrong. |
| Clean reboots | Seals are for groups of four or more. The limits, the page on sizing, the changelog and 44 now agree. |
| Three of five | Listed, and 12 is marked. |
| Time to answer | The gateway's bound is 30 s, and the manual has it again. That it is over 2 s is listed, and 13 is marked. |
| The proxy's isolation | The delay by a locked payer is listed, and 26 is marked. |
| The authority's key | `resize` and repair use it too. The page on security was wrong. |
| `load` | The help claimed too much. What it misses is listed. |
| Invariants | Only a replay judges every step. The changelog now says so, and what sampling misses is listed. |
| A plain durable node's empty disk | Both pages were right, for different nodes: a plain one reads `Boot`. The page on the runtime now says so. |

## Weakened promises

| Subject | What became of it |
| --- | --- |
| Order, "but for transfers" | Restored by fixes. The manual, 6 and 24 have it. |
| Old disks, with seals | Restored, for [peers with full disks](bugs/peers-with-full-disks-forget-a-computer.md) and [old seals after `trust`](bugs/two-old-seals-undo-a-trust.md). 45 to 47 have it. |
| A silent machine's copy | `reclaim` brings it back. |
| A restart after a clean stop; founding with a majority | Not restored. Both are listed. |
| Two lost machines | Not restored, but for `eager_copies`. Listed. |
| Gaps and false failures | As for one lost machine, above. |
| The checked upgrade from the last release | [Restored](bugs/the-checked-upgrade-from-0-4-0-is-refused.md). So is [the way back to 0.4.0](bugs/the-way-back-to-0-4-0-is-refused.md). |
| Edits that are accepted by name | Kept: [the former rule passed unsafe ones](accepting-edits.md). |
| The check of the way back; `OnceBytes` | Both held, and are in the manual again. An accepted edit now gets past the second. |
| Exit code 0 with an absent machine | As above. |
| A backup's cost; the checker's share; reads with deadlines; the length of a recovery; `propose` | Kept. Each describes a chosen change, and no failing run is known to have led to it. |
| Unknown outcomes | The bound of 30 s held, and is in the manual again. |
| Memory in an upgrade; leaders that idle clients cannot reach | Listed, and 54 and 62 are marked. |
| Splits by size of group | It held, and is in the manual again. Waivers still outlast a change of size. |
| Lower targets | As for speed, above. |
| Eight that had left the manual | All are back: a group's nodes on different machines, evidence without credentials, SIGTERM's 4 s, no moves under an even load, static binaries, the lock on `rotate`, shortened logs, and SIGHUP. |
| Seven that had moved to [the exact rules](exact-rules.md) | All are back: a backup's owner, overheard orders, rival restores, a redirect's bar, `moved` in a pipeline, cursors, and statements that were never compared. |

One more was narrowed after 0.5.0, by 0046a99b. The proxy's write of unknown outcome came before "any later command", and now before any that touches its key. 35 follows the manual, and the rest is listed.

## Bugs that were called limits

These moved from [the limits](../docs/limits.md) to the lists of faults: snapshots of a lone machine, a copy of an earlier release's folder, sampled invariants and other orders of events, a checker that stays behind, flushes that jump, and libraries that resend.
Four stay there, since no bounded check is free of them: a case of `split` that another hides, a constraint that hides a fault, own macros that get only trials, and the assumptions of the rule for full boxes.

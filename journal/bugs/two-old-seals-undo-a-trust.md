# Two old seals undo a `trust`

**Open.** No rule can close it and keep what [seals](../seals.md) and `trust` are for.

**Found by** reading [the rule for seals](../seals.md), and then shown on five hosts.

**How it shows.** All five stop cleanly. Three return, are trusted, and confirm writes. Those three die, and two of them come back on snapshots of their disks from before the `trust`.
With the two that were away, they make a group that serves, without those writes. The file that lets a host go on without its referees does the same, and so does `old_disks = 0`, which promises that no disk goes back.

**Cause.** A start is safe from two old disks only if three referees know of it, and a waiver makes do with two. To the four that return, it all looks like one clean reboot.

**Why no rule closes it.** Hosts A to E stop cleanly, and the disks of A and B are copied. Compare two runs.

1. C dies. A, B, D and E reboot and start.
2. D and E stay off. A, B and C are trusted, and confirm a write. C dies, and A and B get their copies back. A, B, D and E reboot and start.

In the second run only A, B and C ran, so only their disks and memories can have changed, and all that is gone. The four thus start with the same bits in both runs. Their clocks agree too, if the first run waits as long.
So any rule does the same in both. Either the four do not serve in the first, or the three confirm nothing in the second, or the write is lost.
It is the same if D and E never stop, and are only cut off meanwhile. So their memories are no better evidence than their seals.

| Way out | Cost |
| --- | --- |
| The four do not serve. | A seal would need all four referees, and five nodes are a quorum without any. With one machine dead, two planned reboots would again stop the groups until an operator acts, where they now [take 0.9 s](../seals.md#figures). |
| The three confirm nothing. | `trust` would need a fourth host, so a group that has only three machines left could not be opened. An operator can choose this today: start a fourth, if only on an empty disk, before clients return. |
| D or E returns only on an empty disk. | Too few then vouch for a seal. But only the operator can see to that, since the two know nothing of the `trust`. |
| Evidence outside the five disks, such as a counter in hardware or the folder that ran `trust` | Each start with a seal would depend on that. The folder is often on one of those disks. |

**Rules that were tried on paper.** That `trust` deletes the seals, draws new registers, or changes the seating or the secret: the copies bring the old ones back, and D and E never heard of the new.
That seals expire: the second run can be as short as a reboot. That one referee's objection outweighs three that vouch: only C could object, and it is dead.

**What was narrowed.** A waiver used to need no referee, so that only a race kept a single old seal from counting. It now needs two. A group of five cannot serve with fewer anyway.

**What to do.** Start the absent machines soon after a `trust`. The window ends once a third referee has heard of each start. Until then, empty a disk and do not restore a snapshot of it.
`trust` says so, and `status` repeats it while a host that answers is in that state.
A waiver is only in memory, so a power cut of the three ends the caution, and not the window. A reviewer (a model) saw that in a run, and found the argument above sound.

**Tests.** `TestTwoOldSealsDoNotUndoATrust` in the audit is expected to fail. `TestAWaiverStillNeedsTwoRefereesOfFour` in `freshness` shows the narrowing, and `TestTrustOpensAGroupThatWaitsForReferees` the caution and its end.
`TestOneOldSealDoesNotUndoATrust` passed before that too, since the audit cannot delay a notice and let a link through.
